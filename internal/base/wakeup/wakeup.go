// Package wakeup provides the events for which background goroutines wait: a signal from another
// goroutine, a channel that it closes, and a delay that a context can cancel.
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

// WaitForNotification returns true at the next notification or tick, and false when ctx ends. ticks may be nil.
func (s Signal) WaitForNotification(ctx context.Context, ticks <-chan time.Time) bool {
	select {
	case <-s:
	case <-ticks:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// IsClosed reports, without blocking, whether channel is closed. Nothing may send on channel.
func IsClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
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

// NewStoppedTimer returns a timer that calls fire only after a Reset.
func NewStoppedTimer(fire func()) *time.Timer {
	timer := time.AfterFunc(time.Hour, fire)
	timer.Stop()
	return timer
}
