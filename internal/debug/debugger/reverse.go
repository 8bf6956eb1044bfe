package debugger

import (
	"context"
	"errors"
	"slices"

	"allstop/internal/base/pb"
	"allstop/internal/debug/replay"
)

// The methods of this file move threads through their past. They affect neither the build nor other sessions.
// Each success is followed by the events of a step: EventRunning, and then EventStopped.

// ReverseThread steps thread backwards. STEP_KIND_UNSPECIFIED continues to its previous breakpoint.
func (s *Session) ReverseThread(ctx context.Context, stop *Stop, thread uint32, kind pb.StepKind) error {
	return s.moveThread(ctx, stop, thread, replay.Motion{IsBackward: true, Kind: kind})
}

// ContinueThread is ResumeBuild, unless thread is in its past. That thread then continues to its next breakpoint or to the present.
func (s *Session) ContinueThread(ctx context.Context, stop *Stop, thread uint32) error {
	past, isInPast := stop.past.threads[thread]
	switch {
	case isInPast && past.position < past.timeline.GetEnd():
		return s.moveThread(ctx, stop, thread, replay.Motion{})
	case len(stop.past.threads) > 0:
		return s.ReturnToPresent(stop)
	}
	return s.ResumeBuild(ctx, stop)
}

// ReturnToPresent takes every thread out of its past.
func (s *Session) ReturnToPresent(stop *Stop) error {
	if len(stop.past.threads) == 0 {
		return errors.New("no thread is in its past")
	}
	s.events.showView(stop, pastView{})
	return nil
}

// ShowEndedThread adds a thread that has ended to the stop, as it was at its end.
func (s *Session) ShowEndedThread(ctx context.Context, stop *Stop, thread uint32) error {
	timeline, err := stop.findTimeline(ctx, thread)
	if err != nil {
		return err
	}
	return s.showPosition(ctx, stop, timeline, timeline.GetEnd(), newMoveHit(thread, describeEnd(timeline)))
}

func newMoveHit(thread uint32, text string) *pb.Hit {
	return &pb.Hit{Thread: thread, Reason: pb.HitReason_HIT_REASON_STEP, Text: text}
}

func describeEnd(timeline *replay.Timeline) string {
	if text := timeline.GetRecording().Error; text != "" {
		return "The thread ended here: " + text
	}
	return "The thread returned here."
}

func (s *Session) moveThread(ctx context.Context, stop *Stop, thread uint32, motion replay.Motion) error {
	// A continue without breakpoints goes to the first statement, and does not need the last ones.
	if motion.Breakpoints = s.listStoppingBreakpoints(); motion.Kind != pb.StepKind_STEP_KIND_UNSPECIFIED || len(motion.Breakpoints) > 0 {
		stop.preparation.waitForRerun(ctx, thread)
	}
	timeline, start, err := stop.findPosition(ctx, thread)
	if err != nil {
		return err
	}
	destination, err := timeline.FindDestination(ctx, start, motion)
	if err != nil {
		return err
	}
	hit := newMoveHit(thread, "")
	switch {
	case len(destination.BreakpointIDs) > 0:
		hit.Reason, hit.BreakpointIds = pb.HitReason_HIT_REASON_BREAKPOINT, destination.BreakpointIDs
	case !destination.IsLimit:
	case !motion.IsBackward:
		hit.Text = describeEnd(timeline)
	case timeline.GetRecording().HasContinued:
		hit.Text = "Reached the thread's last continue_as, which has discarded the history before it."
	default:
		hit.Text = "Reached the start of the thread."
	}
	return s.showPosition(ctx, stop, timeline, destination.Position, hit)
}

func (s *Session) showPosition(ctx context.Context, stop *Stop, timeline *replay.Timeline, position replay.Position, hit *pb.Hit) error {
	view, err := stop.placeThread(ctx, timeline, position, hit)
	if err == nil {
		s.events.showView(stop, view)
	}
	return err
}

// listStoppingBreakpoints returns the session's breakpoints, without its logpoints, under the ids that hits have.
func (s *Session) listStoppingBreakpoints() (breakpoints []*pb.Breakpoint) {
	if installed := s.breakpoints.Load(); installed != nil {
		for index, id := range installed.coordinatorIDs {
			breakpoints = append(breakpoints, installed.List[index].CloneVT())
			breakpoints[index].Id = id
		}
	}
	return slices.DeleteFunc(breakpoints, func(breakpoint *pb.Breakpoint) bool { return breakpoint.LogMessage != "" })
}
