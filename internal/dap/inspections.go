package dap

import (
	"context"
	"errors"
	"time"
)

// Inspections run concurrently with commands. A resume therefore waits for the inspections that the
// client sent before it, which would fail once their stop has ended.

const (
	// coordinatorProbeDelay is the wait for inspections after which a failover is suspected.
	coordinatorProbeDelay = 100 * time.Millisecond
	// inspectionTimeout bounds the rest of the wait. It counts from the coordinator's answer to the probe.
	inspectionTimeout = 500 * time.Millisecond
)

// inspectionGroup counts the unanswered inspections that precede one resume request. The adapter's mutex guards it.
type inspectionGroup struct {
	pendingCount int
	// done is nil until a resume waits for the group. It is closed when pendingCount reaches 0.
	done chan struct{}
}

// enqueueInspection is enqueueTask for a request that reads from the present stop.
func (a *adapter) enqueueInspection(request *request, run func(ctx context.Context) (any, error)) (any, error) {
	if a.pendingInspections == nil {
		a.pendingInspections = &inspectionGroup{}
	}
	group := a.pendingInspections
	body, err := enqueueTask(a.inspections, request, func(ctx context.Context) (any, error) {
		body, err := run(ctx)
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
