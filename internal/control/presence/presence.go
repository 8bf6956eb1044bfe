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
	"allstop/internal/base/pb"
)

const (
	// DefaultSilenceTimeout is the default of Timeouts.Silence.
	DefaultSilenceTimeout = limits.ClientSilenceHours * time.Hour
	// ReconnectionTimeout is the usual Timeouts.Exit. A proxy or tunnel can close the connection of a live client too.
	ReconnectionTimeout = 5 * time.Minute
	// contactTimeout is the silence up to which a client is in contact. It sends a probe every second.
	contactTimeout = 3 * time.Second
	// maxSaveInterval bounds the part of an absence that a failover can forget.
	maxSaveInterval = 10 * time.Second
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
	// saved is the argument of the last ContinueAbsence, or the last result of TakeAbsenceChange. It may be nil.
	saved *pb.ClientAbsence
}

// NewTracker returns a tracker whose client has been silent since now.
func NewTracker(timeouts Timeouts, now time.Time) *Tracker {
	timeouts.Exit = min(timeouts.Exit, timeouts.Silence)
	return &Tracker{timeouts: timeouts, deadline: now.Add(timeouts.Silence)}
}

// ContinueAbsence precedes all other calls. absence is what an earlier tracker has saved, or nil. The client gets contactTimeout at least.
func (t *Tracker) ContinueAbsence(absence *pb.ClientAbsence, now time.Time) {
	t.saved, t.hasExited = absence, absence.GetHasExited()
	timeout := t.getTimeout()
	t.deadline = now.Add(max(timeout-time.Duration(absence.GetDurationMs())*time.Millisecond, min(contactTimeout, timeout)))
}

func (t *Tracker) getTimeout() time.Duration {
	if t.hasExited {
		return t.timeouts.Exit
	}
	return t.timeouts.Silence
}

// TakeAbsenceChange returns what to save for a later tracker, or nil if that has hardly changed. An absence below contactTimeout counts as none.
func (t *Tracker) TakeAbsenceChange(now time.Time) *pb.ClientAbsence {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	absence := &pb.ClientAbsence{}
	if duration := t.getTimeout() - t.deadline.Sub(now); !t.deadline.IsZero() && duration >= contactTimeout {
		absence = &pb.ClientAbsence{DurationMs: duration.Milliseconds(), HasExited: t.hasExited}
	}
	growth := time.Duration(absence.DurationMs-t.saved.GetDurationMs()) * time.Millisecond
	if absence.HasExited == t.saved.GetHasExited() && growth >= 0 && growth <= min(t.getTimeout()/10, maxSaveInterval) {
		return nil
	}
	t.saved = absence
	return absence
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
	if reason = t.describeExpiry(now); reason != "" {
		t.deadline = time.Time{}
	}
	return reason
}

// CheckExpiry is Expire without an effect.
func (t *Tracker) CheckExpiry(now time.Time) (reason string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.describeExpiry(now)
}

func (t *Tracker) describeExpiry(now time.Time) string {
	if t.deadline.IsZero() || now.Before(t.deadline) {
		return ""
	}
	if t.hasExited {
		return fmt.Sprintf("has closed its connection, and opened no other for %v", t.timeouts.Exit)
	}
	return fmt.Sprintf("has been silent for %v", t.timeouts.Silence)
}
