// Package presence decides how long the pool keeps a build or a debug session for a client that has no connection.
//
// The kernel closes the connection of a process that exits, so a connection that ends while its client is in contact means an
// exit, unless another follows. One that falls silent first belongs to a machine that sleeps or has lost its network.
// A coordinator that has never had a connection knows neither, and assumes the latter. journal/absent-clients.md has the reasons.
package presence

import (
	"fmt"
	"sync"
	"time"

	"allstop/internal/base/limits"
)

const (
	// DefaultSilenceTimeout is the default of Timeouts.Silence.
	DefaultSilenceTimeout = limits.ClientSilenceHours * time.Hour
	// ReconnectionTimeout is the usual Timeouts.Exit. A proxy or tunnel can close the connection of a live client too.
	ReconnectionTimeout = 5 * time.Minute
	// contactTimeout is the silence up to which a client is in contact. It sends a probe every second.
	contactTimeout = 3 * time.Second
)

// Timeouts are the durations after which a client without a connection is given up.
type Timeouts struct {
	// Exit counts from the end of a connection that was in contact, and Silence from the last sign of life.
	Exit, Silence time.Duration
}

// Tracker follows the connections of one client. It is safe for concurrent use.
type Tracker struct {
	timeouts Timeouts

	mutex sync.Mutex
	// connectionCount identifies the latest connection. Only its end counts, since an abandoned one can outlast its replacement.
	connectionCount int
	// deadline is zero while that connection is open, and after Expire has succeeded.
	deadline  time.Time
	hasExited bool
}

// NewTracker returns a tracker whose client has been silent since now.
func NewTracker(timeouts Timeouts, now time.Time) *Tracker {
	timeouts.Exit = min(timeouts.Exit, timeouts.Silence)
	return &Tracker{timeouts: timeouts, deadline: now.Add(timeouts.Silence)}
}

// AddConnection returns the function to call at the end of that connection, with the time for which it had been silent by then.
func (t *Tracker) AddConnection() (recordEnd func(silence time.Duration, now time.Time)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.connectionCount++
	t.deadline, t.hasExited = time.Time{}, false
	number := t.connectionCount
	return func(silence time.Duration, now time.Time) {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if number != t.connectionCount {
			return
		}
		if t.deadline, t.hasExited = now.Add(t.timeouts.Silence-silence), silence < contactTimeout; t.hasExited {
			t.deadline = now.Add(t.timeouts.Exit)
		}
	}
}

// RecordSuspension notes that the client's process still exists, whatever has closed its connection.
func (t *Tracker) RecordSuspension(now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.hasExited && !t.deadline.IsZero() {
		t.deadline, t.hasExited = now.Add(t.timeouts.Silence), false
	}
}

// HasExited reports whether the client has closed its last connection.
func (t *Tracker) HasExited() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.hasExited
}

// GetDeadline returns the time at which Expire is due; zero if it is not.
func (t *Tracker) GetDeadline() time.Time {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.deadline
}

// Expire returns "" before the deadline. After it, it returns once what the client has done, as the predicate of a sentence.
func (t *Tracker) Expire(now time.Time) (reason string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.deadline.IsZero() || now.Before(t.deadline) {
		return ""
	}
	if t.deadline = (time.Time{}); t.hasExited {
		return fmt.Sprintf("has closed its connection, and opened no other for %v", t.timeouts.Exit)
	}
	return fmt.Sprintf("has been silent for %v", t.timeouts.Silence)
}
