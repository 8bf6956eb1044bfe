package breakpoints

import (
	"slices"

	"allstop/internal/base/pb"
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

// ApplyHitConditions removes each breakpoint from hit whose hit condition countPass finds unsatisfied, and reports whether any remains or hit ends a step.
// The error of a condition stops whatever the count is.
func (t *Table) ApplyHitConditions(hit *pb.Hit, countPass func(breakpointID uint32) (isSatisfied bool)) bool {
	hit.BreakpointIds = slices.DeleteFunc(hit.BreakpointIds, func(id uint32) bool {
		return hit.Text == "" && t.current.Load().findBreakpoint(id).GetHitCondition() != "" && !countPass(id)
	})
	if len(hit.BreakpointIds) == 0 && hit.StepId != 0 {
		hit.Reason = pb.HitReason_HIT_REASON_STEP
	}
	return len(hit.BreakpointIds) > 0 || hit.StepId != 0
}
