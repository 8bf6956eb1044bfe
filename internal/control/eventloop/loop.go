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

	"allstop/internal/base/ids"
	"allstop/internal/base/wakeup"
)

// ErrStopped means that the loop has stopped, because the build has ended or has another coordinator.
var ErrStopped = status.Error(codes.Unavailable, "this controller no longer coordinates the build")

// Priority selects the queue of an event.
type Priority int

// A waiting Control event runs before any waiting Bulk event of another sender.
const (
	Control Priority = iota
	Bulk
)

// queueCapacity lets a frame from each node of the largest build wait in either queue. The reader of a link serves
// all builds, so it must not wait for one loop that is busy for a moment.
const queueCapacity = 1024

// Machine is the state that a loop owns.
type Machine interface {
	// ExecuteEffects follows every event. It returns the time at which HandleTimeout is due; zero if it is not.
	ExecuteEffects() (deadline time.Time)
	// HandleTimeout may also be called for a deadline that has since been withdrawn.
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

// event is a queued event. taken closes when it leaves the queue; it is nil if its sender does not wait for that.
type event struct {
	handle func()
	sender ids.Node
	taken  chan struct{}
}

// Loop is an event loop. An event must not call the methods of its own loop.
type Loop struct {
	// queueMutex guards queues. They are not channels, because a loop that competes with hundreds of senders
	// for a channel's lock at each event falls behind by milliseconds. See journal/coordinator-loop.md.
	queueMutex sync.Mutex
	queues     [2][]event
	wake       wakeup.Signal

	waiters []*waiter
	stopped chan struct{}
	// stoppedMutex serializes RunEvent once stopped is closed.
	stoppedMutex sync.Mutex
}

// New returns a loop whose events wait for ServeEvents.
func New() *Loop { return &Loop{wake: wakeup.NewSignal(), stopped: make(chan struct{})} }

// ServeEvents runs events until ctx ends.
func (l *Loop) ServeEvents(ctx context.Context, machine Machine) {
	defer close(l.stopped)
	var timerDeadline time.Time
	timer := wakeup.NewStoppedTimer(func() {
		l.PostEvent(Control, func() {
			timerDeadline = time.Time{}
			machine.HandleTimeout()
		})
	})
	defer timer.Stop()
	var batch []event
	for deadline := l.runWaiters(machine); ctx.Err() == nil; deadline = l.runWaiters(machine) {
		if !deadline.Equal(timerDeadline) {
			timer.Stop()
			if timerDeadline = deadline; !deadline.IsZero() {
				timer.Reset(time.Until(deadline))
			}
		}
		for len(batch) == 0 {
			if !l.wake.WaitForNotification(ctx, nil) {
				return
			}
			batch = l.takeEvents()
		}
		handle := batch[0].handle
		batch[0], batch = event{}, batch[1:]
		handle()
	}
}

// takeEvents removes all Control events from their queue or, if there is none, one Bulk event.
func (l *Loop) takeEvents() (batch []event) {
	l.queueMutex.Lock()
	defer l.queueMutex.Unlock()
	batch, l.queues[Control] = l.queues[Control], nil
	if bulk := l.queues[Bulk]; len(batch) == 0 && len(bulk) > 0 {
		batch = []event{bulk[0]}
		bulk[0], l.queues[Bulk] = event{}, bulk[1:]
	}
	if len(l.queues[Bulk]) > 0 {
		l.wake.NotifyReceiver()
	}
	for _, e := range batch {
		if e.taken != nil {
			close(e.taken)
		}
	}
	return batch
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

// PostEvent queues handle, which does not run if the loop stops first. If the queue is at its capacity,
// PostEvent waits until the loop takes the event, so a busy loop slows its senders.
func (l *Loop) PostEvent(priority Priority, handle func()) { l.PostNodeEvent("", priority, handle) }

// PostNodeEvent is PostEvent for an event of sender. One sender's events run in the order of their posting, at any priority.
func (l *Loop) PostNodeEvent(sender ids.Node, priority Priority, handle func()) {
	if wakeup.IsClosed(l.stopped) {
		return
	}
	e := event{handle: handle, sender: sender}
	l.queueMutex.Lock()
	if priority == Control {
		l.promoteEventsLocked(sender)
	}
	if len(l.queues[priority]) >= queueCapacity {
		e.taken = make(chan struct{})
	}
	l.queues[priority] = append(l.queues[priority], e)
	l.queueMutex.Unlock()
	l.wake.NotifyReceiver()
	if e.taken != nil {
		select {
		case <-e.taken:
		case <-l.stopped:
		}
	}
}

// promoteEventsLocked moves the Bulk events of sender to the end of the Control queue.
func (l *Loop) promoteEventsLocked(sender ids.Node) {
	isOfSender := func(e event) bool { return e.sender == sender }
	for _, e := range l.queues[Bulk] {
		if isOfSender(e) {
			l.queues[Control] = append(l.queues[Control], e)
		}
	}
	l.queues[Bulk] = slices.DeleteFunc(l.queues[Bulk], isOfSender)
}

// RunEvent returns once handle has run and its effects are executed.
// After the loop has stopped, handle runs without effects, and can read the final state.
func (l *Loop) RunEvent(handle func()) {
	w := &waiter{func() bool { return true }, func() error { handle(); return nil }, make(chan error, 1)}
	l.addWaiter(w)
	select {
	case <-w.result: //nolint:errcheck // The result is always nil.
	case <-l.stopped:
		if len(w.result) == 0 {
			l.stoppedMutex.Lock()
			defer l.stoppedMutex.Unlock()
			handle()
		}
	}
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

func (l *Loop) addWaiter(w *waiter) {
	l.PostEvent(Control, func() { l.waiters = append(l.waiters, w) })
}
