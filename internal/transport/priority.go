package transport

import (
	"runtime"
	"sync/atomic"
	"time"
)

const (
	// probeDuration is a sleep that ends on time unless the machine's CPUs are all busy.
	probeDuration = time.Millisecond
	// A turnstile stays closed for pauseFactor times the lateness of a probe, and at most for maxPause.
	pauseFactor = 2
	maxPause    = 50 * time.Millisecond
)

// turnstile keeps work from saturating the machine, although goroutines have no priorities, and much of
// that work is the kernel's. Goroutines pass it one at a time, in order of arrival. After one for each CPU, it sleeps
// briefly. If it wakes late, a heartbeat or a stop would too, so it stays closed for longer.
// Nothing is held during the work, so that may block.
type turnstile struct {
	// passage guards passCount.
	passCount    int
	passage      chan struct{}
	waitingCount atomic.Int32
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
	runtime.Gosched()
	if t.passCount++; t.passCount%runtime.NumCPU() == 0 {
		startTime := time.Now()
		time.Sleep(probeDuration)
		time.Sleep(min(pauseFactor*(time.Since(startTime)-2*probeDuration), maxPause))
	}
	<-t.passage
	t.waitingCount.Add(-1)
}

// YieldToControl precedes each unit of bulk work, such as hashing or encrypting one chunk of an artifact.
func YieldToControl() { transferTurnstile.waitForTurn() }

// hasHandshakeBacklog reports whether connections arrive faster than the process can accept them.
func hasHandshakeBacklog() bool { return handshakeTurnstile.waitingCount.Load() > maxDialCount }
