package dap

import (
	"context"
	"errors"
	"time"

	"allstop/internal/debug/debugger"
)

// Inspections run concurrently with commands. A resume therefore waits for the inspections that the
// client sent before it, which would fail once their stop has ended.

const (
	// coordinatorProbeDelay is the wait for inspections after which a failover is suspected.
	coordinatorProbeDelay = 100 * time.Millisecond
	// inspectionTimeout bounds the rest of the wait. It counts from the coordinator's answer to the probe.
	inspectionTimeout = 500 * time.Millisecond
	// revisionTimeout bounds the wait for the event of a new revision, which a failover can lose.
	revisionTimeout = time.Second
)

// inspectionGroup counts the unanswered inspections that precede one resume request. The adapter's mutex guards it.
type inspectionGroup struct {
	pendingCount int
	// done is nil until a resume waits for the group. It is closed when pendingCount reaches 0.
	done chan struct{}
}

// inspector answers a request from one revision. It does not hold the adapter's mutex.
type inspector func(ctx context.Context, stop *debugger.Stop) (body any, err error)

// enqueueInspection is enqueueTask for a request that reads from the present stop, which must exist.
func (a *adapter) enqueueInspection(request *request, inspect inspector) (any, error) {
	if a.pendingInspections == nil {
		a.pendingInspections = &inspectionGroup{}
	}
	group, stop := a.pendingInspections, a.stop
	body, err := enqueueTask(a.inspections, request, func(ctx context.Context) (any, error) {
		body, err := a.inspectNewestRevision(ctx, stop, inspect)
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.sendResponse(request, body, err)
		if group.pendingCount--; group.pendingCount == 0 && group.done != nil {
			close(group.done)
		}
		return body, err
	})
	if errors.Is(err, errDeferred) {
		group.pendingCount++
	}
	return body, err
}

// inspectNewestRevision calls inspect again whenever it fails because the revision was replaced, as long as the stop
// lasts. It takes the revision from the session's event, so a response never precedes the announcement of its revision.
func (a *adapter) inspectNewestRevision(ctx context.Context, stop *debugger.Stop, inspect inspector) (any, error) {
	for {
		body, err := inspect(ctx, stop)
		if !debugger.IsRevisionReplaced(err) {
			return body, err
		}
		if stop = a.waitForRevision(ctx, stop); stop == nil {
			return nil, err
		}
	}
}

// waitForRevision returns the successor of replaced, replaced itself after revisionTimeout, or nil if the stop or ctx has ended.
func (a *adapter) waitForRevision(ctx context.Context, replaced *debugger.Stop) *debugger.Stop {
	timeout := time.After(revisionTimeout)
	for {
		a.mutex.Lock()
		if a.stopChanged == nil {
			a.stopChanged = make(chan struct{})
		}
		present, isOpen, changed := a.stop, a.isStopOpen(replaced), a.stopChanged
		a.mutex.Unlock()
		if !isOpen {
			return nil
		}
		if present != replaced && !present.GetSnapshot().IsSummary {
			return present
		}
		select {
		case <-changed:
		case <-timeout:
			return replaced
		case <-ctx.Done():
			return nil
		}
	}
}

// isStopOpen reports whether stop is a revision of the present stop, under any of its epoch numbers.
func (a *adapter) isStopOpen(stop *debugger.Stop) bool {
	return a.stop != nil && stop.GetSnapshot().Epoch >= a.firstEpoch
}

func (a *adapter) signalStopChange() {
	if a.stopChanged != nil {
		close(a.stopChanged)
		a.stopChanged = nil
	}
}

// closeInspectionGroup returns a channel that is closed once the inspections so far are answered, or nil if they are.
func (a *adapter) closeInspectionGroup() <-chan struct{} {
	group := a.pendingInspections
	if group == nil || group.pendingCount == 0 {
		return nil
	}
	a.pendingInspections, group.done = nil, make(chan struct{})
	return group.done
}

// waitForInspections waits for done, unless it is nil. A failover delays the inspections and the resume
// alike, so its duration does not count toward the timeout.
func waitForInspections(ctx context.Context, done <-chan struct{}, waitForCoordinator func(context.Context) error) {
	if done == nil || waitForClose(ctx, done, coordinatorProbeDelay) {
		return
	}
	if waitForCoordinator(ctx) == nil {
		waitForClose(ctx, done, inspectionTimeout)
	}
}

// waitForClose reports whether done was closed before the timeout and the end of ctx.
func waitForClose(ctx context.Context, done <-chan struct{}, timeout time.Duration) bool {
	select {
	case <-done:
		return true
	case <-time.After(timeout):
	case <-ctx.Done():
	}
	return false
}
