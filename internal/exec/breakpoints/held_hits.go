package breakpoints

import (
	"context"
	"slices"
	"time"

	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
)

// HeldHits has the hits of one machine whose epochs have not ended. Its zero value is empty. It is not safe for concurrent use.
type HeldHits map[*pb.Hit]chan struct{}

// HoldHit returns a channel that closes once ReleaseHits gets hit.
func (h *HeldHits) HoldHit(hit *pb.Hit) <-chan struct{} {
	if *h == nil {
		*h = HeldHits{}
	}
	(*h)[hit] = make(chan struct{})
	return (*h)[hit]
}

// ReleaseHits ignores those of consumed that are not held.
func (h HeldHits) ReleaseHits(consumed []*pb.Hit) {
	for _, hit := range consumed {
		if released, isHeld := h[hit]; isHeld {
			close(released)
			delete(h, hit)
		}
	}
}

// settlementKey selects the function with which a HitHandler tells a freeze that it need not wait for this hit any longer.
type settlementKey struct{}

func settleHit(ctx context.Context) {
	if settle, isAwaited := ctx.Value(settlementKey{}).(func()); isAwaited {
		settle()
	}
}

// AwaitRelease must be the only wait of a HitHandler, other than FilterHit. A freeze waits until the handler has got there or returned,
// so the report of a stop has every hit that precedes it.
func AwaitRelease(ctx context.Context, released <-chan struct{}) {
	settleHit(ctx)
	select {
	case <-released:
	case <-ctx.Done():
	}
}

// PassHandler connects the passes of one command to the coordinator.
type PassHandler interface {
	// CountPass reports whether this pass satisfies the hit condition of its breakpoint.
	CountPass(ctx context.Context, breakpointID uint32) (isSatisfied bool)
	// TryWriteMessage returns false, without an effect, while the build is stopped or its log is congested.
	TryWriteMessage(ctx context.Context, message *pb.NativeMessage) (isDone bool)
}

// maxMessageDelay is the longest time between two calls of TryWriteMessage.
const maxMessageDelay = 100 * time.Millisecond

// FilterHit writes the messages of hit, and removes from it the logpoints and each breakpoint whose hit condition is not
// satisfied. It reports whether hit stops the build. The error of a condition stops whatever the count is.
func (t *Table) FilterHit(ctx context.Context, hit *pb.Hit, handler PassHandler) bool {
	hit.BreakpointIds = slices.DeleteFunc(hit.BreakpointIds, func(id uint32) bool {
		index := slices.IndexFunc(hit.Native.GetMessages(), func(message *pb.NativeMessage) bool { return message.BreakpointId == id })
		hitCondition, _ := t.current.Load().findHitCondition(id)
		isCounted := (hit.Text == "" || index >= 0) && hitCondition != ""
		if isCounted || index >= 0 {
			settleHit(ctx) // A freeze never waits for the coordinator.
		}
		if isCounted && !handler.CountPass(ctx, id) {
			return true
		}
		for delay := time.Millisecond; index >= 0 && !handler.TryWriteMessage(ctx, hit.Native.Messages[index]) && wakeup.SleepFor(ctx, delay); {
			delay = min(2*delay, maxMessageDelay)
		}
		return index >= 0
	})
	if hit.Native != nil {
		hit.Native.Messages = nil
	}
	if len(hit.BreakpointIds) == 0 && hit.StepId != 0 {
		hit.Reason = pb.HitReason_HIT_REASON_STEP
	}
	return len(hit.BreakpointIds) > 0 || hit.Reason != pb.HitReason_HIT_REASON_BREAKPOINT
}
