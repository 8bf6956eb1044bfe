// Package eventloop runs the events of one build's coordinator on one goroutine, which owns all of its state.
//
// An event is a function that changes that state and never blocks. Other goroutines read links, serve
// clients and write to Raft, and pass their results in as events. All errors are gRPC status errors.
package eventloop

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// ErrStopped means that the loop has stopped, because the build has ended or has another coordinator.
var ErrStopped = status.Error(codes.Unavailable, "this controller no longer coordinates the build")

// Priority selects the queue of an event.
type Priority int

// A waiting Control event runs before any waiting Bulk event.
const (
	Control Priority = iota
	Bulk
)

// Machine is the state that a loop owns.
type Machine interface {
	// ExecuteEffects follows every event. It returns the time at which HandleTimeout is due; zero if it is not.
	ExecuteEffects() (deadline time.Time)
	HandleTimeout()
}

// Condition is a state for which a goroutine waits.
type Condition struct {
	// IsMet runs in the loop after every event, so it must be cheap.
	IsMet func() bool
	// Timeout bounds the wait, unless it is 0. Reason completes the error "timed out waiting for ...".
	Timeout time.Duration
	Reason  string
}

// waiter is an event that waits for its condition.
type waiter struct {
	isMet  func() bool
	handle func() error
	result chan error
}

// Loop is an event loop. An event must not call the methods of its own loop.
type Loop struct {
	// The queues are unbuffered, so one goroutine's events run in order at any priority, and a busy loop slows its senders.
	queues  [2]chan func()
	waiters []*waiter
	stopped chan struct{}
	// stoppedMutex serializes RunEvent once stopped is closed.
	stoppedMutex sync.Mutex
}

// New returns a loop whose events wait for ServeEvents.
func New() *Loop {
	return &Loop{queues: [2]chan func(){make(chan func()), make(chan func())}, stopped: make(chan struct{})}
}

// ServeEvents runs events until ctx ends.
func (l *Loop) ServeEvents(ctx context.Context, machine Machine) {
	defer close(l.stopped)
	var timeout <-chan time.Time
	var timerDeadline time.Time
	for deadline := l.runWaiters(machine); ctx.Err() == nil; deadline = l.runWaiters(machine) {
		if !deadline.Equal(timerDeadline) {
			if timerDeadline, timeout = deadline, nil; !deadline.IsZero() {
				timeout = time.After(time.Until(deadline))
			}
		}
		var handle func()
		select {
		case handle = <-l.queues[Control]:
		case <-timeout:
		default:
			select {
			case handle = <-l.queues[Control]:
			case handle = <-l.queues[Bulk]:
			case <-timeout:
			case <-ctx.Done():
				return
			}
		}
		if handle == nil {
			handle, timerDeadline = machine.HandleTimeout, time.Time{}
		}
		handle()
	}
}

// runWaiters executes the effects of the last event, and then runs each waiter whose condition is met, oldest first.
func (l *Loop) runWaiters(machine Machine) (deadline time.Time) {
	deadline = machine.ExecuteEffects()
	for {
		index := slices.IndexFunc(l.waiters, func(w *waiter) bool { return w.isMet() })
		if index < 0 {
			return deadline
		}
		w := l.waiters[index]
		l.waiters = slices.Delete(l.waiters, index, index+1)
		err := w.handle()
		deadline = machine.ExecuteEffects()
		w.result <- err
	}
}

// GetStopped returns a channel that closes when ServeEvents has returned.
func (l *Loop) GetStopped() <-chan struct{} { return l.stopped }

// PostEvent returns true once the loop has begun to run handle, and false if the loop has stopped.
func (l *Loop) PostEvent(priority Priority, handle func()) bool {
	select {
	case l.queues[priority] <- handle:
		return true
	case <-l.stopped:
		return false
	}
}

// RunEvent returns once handle has run and its effects are executed.
// After the loop has stopped, handle runs without effects, and can read the final state.
func (l *Loop) RunEvent(handle func()) {
	w := &waiter{func() bool { return true }, func() error { handle(); return nil }, make(chan error, 1)}
	if l.addWaiter(w) {
		<-w.result //nolint:errcheck // The result is always nil.
		return
	}
	l.stoppedMutex.Lock()
	defer l.stoppedMutex.Unlock()
	handle()
}

// RunEventWhen runs handle as soon as condition is met, and returns its error once its effects are executed.
// If ctx ends, the timeout passes or the loop stops first, handle does not run.
func (l *Loop) RunEventWhen(ctx context.Context, condition Condition, handle func() error) error {
	w := &waiter{condition.IsMet, handle, make(chan error, 1)}
	l.addWaiter(w)
	var timeout <-chan time.Time
	if condition.Timeout > 0 {
		timeout = time.After(condition.Timeout)
	}
	var err error
	select {
	case err = <-w.result:
		return err
	case <-l.stopped:
		err = ErrStopped
	case <-ctx.Done():
		err = status.FromContextError(ctx.Err()).Err()
	case <-timeout:
		err = status.Errorf(codes.DeadlineExceeded, "timed out after %v waiting for %s", condition.Timeout, condition.Reason)
	}
	l.RunEvent(func() { l.waiters = slices.DeleteFunc(l.waiters, func(other *waiter) bool { return other == w }) })
	if len(w.result) > 0 {
		return <-w.result
	}
	return err
}

// WaitUntil is RunEventWhen without an event.
func (l *Loop) WaitUntil(ctx context.Context, condition Condition) error {
	return l.RunEventWhen(ctx, condition, func() error { return nil })
}

func (l *Loop) addWaiter(w *waiter) bool {
	return l.PostEvent(Control, func() { l.waiters = append(l.waiters, w) })
}
