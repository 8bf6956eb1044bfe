package transport

import (
	"runtime"
	"sync/atomic"
	"time"
)

const (
	// A probe is a timer of probeDuration. It fires within probeTimeout unless the machine's CPUs are all busy.
	probeDuration = time.Millisecond
	probeTimeout  = 2 * probeDuration
	// A turnstile stays closed for pauseFactor times the lateness of a probe, and at most for maxPause.
	pauseFactor = 2
	maxPause    = 50 * time.Millisecond
	// idlePassCount is more units of work than one CPU completes in probeDuration.
	idlePassCount = 8
)

// turnstile keeps work from saturating the machine, although goroutines have no priorities, and much of
// that work is the kernel's. Goroutines pass it in order of arrival, while a probe runs beside their work. If the probe
// is late, a heartbeat or a stop would be too, so the turnstile closes, and then admits one goroutine for each CPU until
// a probe is on time again. Nothing is held during the work, so that may block.
type turnstile struct {
	waitingCount atomic.Int32
	// passage guards the following fields.
	passage        chan struct{}
	remainingCount int // passes until the next probe
	probeStartTime time.Time
	probeEndTime   chan time.Time // nil before the first probe
}

// Handshakes and dials have their own turnstiles, so that a burst of them does not stall the transfers in progress.
var (
	transferTurnstile  = &turnstile{passage: make(chan struct{}, 1)}
	dialTurnstile      = &turnstile{passage: make(chan struct{}, 1)}
	handshakeTurnstile = &turnstile{passage: make(chan struct{}, 1)}
)

func (t *turnstile) waitForTurn() {
	t.waitingCount.Add(1)
	t.passage <- struct{}{}
	if t.remainingCount == 0 || time.Since(t.probeStartTime) > probeTimeout {
		t.restartProbe()
	}
	t.remainingCount--
	<-t.passage
	t.waitingCount.Add(-1)
}

// restartProbe first waits for the previous probe, and for the pause that its lateness requires.
func (t *turnstile) restartProbe() {
	t.remainingCount = idlePassCount * runtime.NumCPU()
	if t.probeEndTime == nil {
		t.probeEndTime = make(chan time.Time, 1)
	} else if endTime := <-t.probeEndTime; endTime.Sub(t.probeStartTime) > probeTimeout {
		pause := min(pauseFactor*(endTime.Sub(t.probeStartTime)-probeTimeout), maxPause)
		time.Sleep(pause - time.Since(endTime))
		t.remainingCount = runtime.NumCPU()
	}
	t.probeStartTime = time.Now()
	time.AfterFunc(probeDuration, func() { t.probeEndTime <- time.Now() })
}

// YieldToControl precedes each unit of bulk work, such as hashing or encrypting one chunk of an artifact.
func YieldToControl() { transferTurnstile.waitForTurn() }

// hasHandshakeBacklog reports whether connections arrive faster than the process can accept them.
func hasHandshakeBacklog() bool { return handshakeTurnstile.waitingCount.Load() > maxDialCount }
