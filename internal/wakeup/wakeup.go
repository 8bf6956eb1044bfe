// Package wakeup provides the two events for which background goroutines wait: a signal from another
// goroutine, and a delay that a context can cancel.
package wakeup

import (
	"context"
	"time"
)

// Signal wakes the one goroutine that receives from it. Notifications that it has not yet received merge.
type Signal chan struct{}

// NewSignal returns a Signal without a pending notification.
func NewSignal() Signal { return make(Signal, 1) }

// NotifyReceiver never blocks.
func (s Signal) NotifyReceiver() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// SleepFor waits for duration, and returns false if ctx ends first.
func SleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}
