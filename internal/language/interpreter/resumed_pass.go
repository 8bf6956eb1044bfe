package interpreter

import (
	"slices"

	"allstop/internal/base/pb"
)

// A replay can end inside a pass: at a site whose breakpoints the earlier run had begun to evaluate. That pass belongs to the
// breakpoints of its beginning, so one that has been added or edited since neither counts it again nor stops at it.

// RestorePasses follows ReplayTo. passes is what the event log has of the pass at that point, and must not be mutated.
func (t *Thread) RestorePasses(passes []*pb.BreakpointPass) { t.replay.passes = passes }

// beginPass returns the method that applies each of breakpoints, which are those of the present site.
func (t *Thread) beginPass(breakpoints []*breakpoint) func(*Thread, *breakpoint) (isHit bool, err error) {
	if t.isInTargetStatement() && t.replay.point.LastBreakpointId != 0 {
		t.point.lastBreakpointID = t.replay.point.LastBreakpointId
		return (*Thread).resumePass
	}
	t.point.lastBreakpointID = 0
	for _, b := range breakpoints {
		t.point.lastBreakpointID = max(t.point.lastBreakpointID, b.id)
	}
	return (*Thread).applyBreakpoint
}

// resumePass is applyBreakpoint for a pass that an earlier run has begun.
func (t *Thread) resumePass(b *breakpoint) (isHit bool, err error) {
	hasExisted := func(form *pb.EarlierBreakpointForm) bool { return form.Id <= t.point.lastBreakpointID }
	if b.id > t.point.lastBreakpointID && !slices.ContainsFunc(b.earlierForms, hasExisted) {
		return false, nil
	}
	form, pass := t.findPassOfEarlierForm(b)
	switch {
	case pass == nil:
		return t.applyBreakpoint(b)
	case pass.IsWritten || !t.host.CountHit(form.Id):
		return false, nil
	case form.IsLogpoint != (b.message != nil):
		// The pass has had no effect yet, and b cannot have that of form, so the edit precedes the pass.
		return t.applyBreakpoint(b)
	}
	return t.completePass(b), nil
}

// findPassOfEarlierForm returns the last earlier form of b that has counted or written the present pass, with its record, or nil.
func (t *Thread) findPassOfEarlierForm(b *breakpoint) (*pb.EarlierBreakpointForm, *pb.BreakpointPass) {
	for _, form := range slices.Backward(b.earlierForms) {
		for _, pass := range t.replay.passes {
			if pass.BreakpointId == form.Id && pass.SiteCount == t.point.siteCount {
				return form, pass
			}
		}
	}
	return nil, nil
}
