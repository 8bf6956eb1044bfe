package replay

import (
	"context"

	"allstop/internal/base/pb"
	"allstop/internal/language/interpreter"
)

// Motion is a step or a continue of one thread through its past.
type Motion struct {
	IsBackward bool
	// Kind is STEP_KIND_UNSPECIFIED for a continue. Backwards, STEP_KIND_OUT ends at the statement that made the call.
	Kind pb.StepKind
	// Breakpoints end any motion where their conditions hold. Their hit conditions and log messages are ignored.
	Breakpoints []*pb.Breakpoint
}

// Destination is where a Motion ends.
type Destination struct {
	Position      Position
	BreakpointIDs []uint32
	// IsLimit is set if the motion has ended only because the timeline does.
	IsLimit bool
}

// search tests positions for one motion.
type search struct {
	program *interpreter.Program
	kind    pb.StepKind
	depth   int
}

// testStatement returns nil unless the motion ends at current. selectRerun returns a rerun that shows current.
func (s search) testStatement(current statement, selectRerun func() *interpreter.Rerun) *Destination {
	if current.site == noSite {
		return nil
	}
	if s.program.HasBreakpoint(current.site) {
		if ids := selectRerun().ListHitBreakpoints(current.site); len(ids) > 0 {
			return &Destination{Position: current.position, BreakpointIDs: ids}
		}
	}
	endsStep := s.kind == pb.StepKind_STEP_KIND_IN ||
		s.kind == pb.StepKind_STEP_KIND_OVER && current.depth <= s.depth || s.kind == pb.StepKind_STEP_KIND_OUT && current.depth < s.depth
	if endsStep && s.program.IsStepTarget(current.site) {
		return &Destination{Position: current.position}
	}
	return nil
}

// FindDestination returns where motion ends if it begins at start. It reruns the thread only if that is outside the window.
func (t *Timeline) FindDestination(ctx context.Context, start Position, motion Motion) (Destination, error) {
	defer t.replayer.lockFor(ctx)()
	limit := Destination{Position: t.end, IsLimit: true}
	if motion.IsBackward {
		limit.Position = FirstPosition
	}
	if motion.Kind == pb.StepKind_STEP_KIND_UNSPECIFIED && len(motion.Breakpoints) == 0 {
		return limit, nil
	}
	origin, err := t.restorePosition(ctx, start)
	if err != nil {
		return Destination{}, err
	}
	s := search{program: t.replayer.program, kind: motion.Kind, depth: origin.depth}
	s.program.SetBreakpoints(&pb.BreakpointSet{Breakpoints: motion.Breakpoints})
	w, position := t.window, start
	restoreRerun := func() *interpreter.Rerun {
		w.restorePosition(position)
		return w.rerun
	}
	for motion.IsBackward && position > w.first || !motion.IsBackward && position < w.getLast() {
		if motion.IsBackward {
			position--
		} else {
			position++
		}
		if found := s.testStatement(w.getSavedState(position).statement, restoreRerun); found != nil {
			return *found, nil
		}
	}
	if position == limit.Position {
		return limit, nil
	}
	destination, p := limit, t.newPass(ctx)
	getRerun := func() *interpreter.Rerun { return p.rerun }
	_, err = p.visitStatements(func(current statement) bool {
		if current.position == position || motion.IsBackward != (current.position < position) {
			return !motion.IsBackward
		}
		found := s.testStatement(current, getRerun)
		if found != nil {
			destination = *found
		}
		return found == nil || motion.IsBackward
	})
	return destination, err
}
