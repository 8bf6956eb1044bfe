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
	// A throttle pauses for pauseFactor times the lateness of a probe, and at most for maxPause.
	pauseFactor = 2
	maxPause    = 50 * time.Millisecond
	// idleAdmissionCount is more units of work than one CPU completes in probeDuration.
	idleAdmissionCount = 8
)

// throttle keeps bulk work from saturating the CPUs. Priorities cannot do that: goroutines have none, and much of
// the work runs in the kernel. The throttle admits goroutines in FIFO order, and runs a probe concurrently with their work.
// If the probe is late, a heartbeat or a stop would be late too. The throttle then pauses, and admits one goroutine
// for each CPU until a probe is on time again. An admitted goroutine holds no lock, so its work may block.
type throttle struct {
	waitingCount atomic.Int32
	// semaphore guards the following fields.
	semaphore      chan struct{}
	remainingCount int // admissions until the next probe
	probeStartTime time.Time
	probeEndTime   chan time.Time // nil before the first probe
}

// Handshakes and dials have their own throttles, so that a burst of them does not stall the transfers in progress.
var (
	transferThrottle  = &throttle{semaphore: make(chan struct{}, 1)}
	dialThrottle      = &throttle{semaphore: make(chan struct{}, 1)}
	handshakeThrottle = &throttle{semaphore: make(chan struct{}, 1)}
)

func (t *throttle) waitForAdmission() {
	t.waitingCount.Add(1)
	t.semaphore <- struct{}{}
	if t.remainingCount == 0 || time.Since(t.probeStartTime) > probeTimeout {
		t.restartProbe()
	}
	t.remainingCount--
	<-t.semaphore
	t.waitingCount.Add(-1)
}

// restartProbe first waits for the previous probe, and for the pause that its lateness requires.
func (t *throttle) restartProbe() {
	t.remainingCount = idleAdmissionCount * runtime.NumCPU()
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
func YieldToControl() { transferThrottle.waitForAdmission() }

// hasHandshakeBacklog reports whether connections arrive faster than the process can accept them.
func hasHandshakeBacklog() bool { return handshakeThrottle.waitingCount.Load() > maxDialCount }
