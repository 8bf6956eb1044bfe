package terminal

import (
	"context"
	"fmt"
	"strings"

	"allstop/internal/base/pb"
	"allstop/internal/base/safetext"
	"allstop/internal/client"
	"allstop/internal/debug/debugger"
	"allstop/internal/language/interpreter"
)

func (s *shell) handleEvent(ctx context.Context, event debugger.Event) {
	switch event.Kind {
	case debugger.EventStopped:
		s.handleStop(ctx, event.Stop)
		// A return to the present shows hits that have been counted.
		if event.IsReplayed && event.Stop == event.Stop.GetPresent() {
			return
		}
		if err := s.countBreakpointHits(ctx, event.IsReplayed); err != nil {
			s.printErrorf("%v\n", err)
		}
	case debugger.EventRevised:
		s.adoptRevision(event.Stop)
	case debugger.EventRenumbered:
		if s.stop != nil {
			s.stop = event.Stop
		}
	case debugger.EventRunning:
		if s.stop != nil {
			s.stop = nil
			s.printf("The build is running. `continue` waits for the next stop, and `interrupt` pauses it.\n")
		}
	case debugger.EventLogs:
		for _, line := range event.Lines {
			s.printErrorf("%s\n", client.FormatLogLine(line))
		}
	case debugger.EventLogpoint:
		s.printf("[logpoint #%d] %s\n", event.Thread, safetext.EscapeLine(event.Text))
	case debugger.EventBreakpointStatus:
		s.applyBreakpointStatus(event.BreakpointStatus)
	case debugger.EventNotice:
		s.printf("%s\n", event.Text)
	case debugger.EventEnded:
		s.stop, s.endStatus = nil, event.Status
		s.printEnd(event.Status)
	case debugger.EventDisconnected:
		s.stop, s.connectionErr = nil, event.Err
	}
}

// adoptRevision replaces the present stop, if revised is a later revision of its epoch.
func (s *shell) adoptRevision(revised *debugger.Stop) (isAdopted bool) {
	snapshot := revised.GetSnapshot()
	if s.stop == nil || snapshot.Epoch != s.stop.GetSnapshot().Epoch || snapshot.Revision <= s.stop.GetSnapshot().Revision {
		return false
	}
	s.stop = revised.KeepPastOf(s.stop)
	s.printf("Revision %d: %s.\n", snapshot.Revision, revised.DescribeStop())
	return true
}

// inspectStop calls inspect, which reads s.stop, and again after each revision that makes it fail.
func (s *shell) inspectStop(ctx context.Context, inspect func() error) error {
	return s.stop.InspectNewestRevision(ctx, func(stop *debugger.Stop) error {
		if stop != s.stop && !s.adoptRevision(stop) {
			return fmt.Errorf("epoch %d ended before the answer arrived", s.stop.GetSnapshot().Epoch)
		}
		return inspect()
	})
}

// handleStop selects the thread that explains the stop, and shows why and where it stopped.
func (s *shell) handleStop(ctx context.Context, stop *debugger.Stop) {
	previousThread, previousFunction, wasInPast := s.thread, s.listing.function, s.isInPast
	s.isInPast = stop.IsInPast(stop.GetSnapshot().FocusThread)
	s.stop, s.thread, s.frameIndex = stop, stop.GetSnapshot().FocusThread, 0
	hit := stop.GetPrimaryHit()
	if rootFailures := stop.ListRootFailures(); debugger.IsPropagatedFailure(hit) && len(rootFailures) > 0 {
		hit, s.thread = rootFailures[0], rootFailures[0].Thread
	}
	s.selectNativeHit(ctx)
	frame, _ := s.getSelectedFrame()
	isPlainStep := hit.GetReason() == pb.HitReason_HIT_REASON_STEP && len(stop.ListHits(hit.Thread)) == 1 && stop.CountHits() <= 1 && stop.GetSnapshot().Complete
	if !isPlainStep {
		s.printf("%s%s.\n", s.describeHitBreakpoints(hit), stop.DescribeStop())
	}
	if text := hit.GetText(); text != "" {
		s.printf("%s\n", strings.TrimSpace(text))
	}
	if debugger.IsPropagatedFailure(hit) && !s.skipsPropagatedFailures {
		s.printf("This thread joined a failed thread; `catch failure root` skips such stops.\n")
	}
	s.printf("%s", stop.DescribeWarnings())
	if !isPlainStep || s.thread != previousThread || frame.Function != previousFunction || s.isInPast != wasInPast || s.lacksNativeSource(frame.File) {
		s.printThread()
	}
	s.printSourceLine()
	s.printDisplays(ctx)
}

func (s *shell) describeHitBreakpoints(hit *pb.Hit) string {
	var text strings.Builder
	for _, breakpoint := range s.session.ListThreadBreakpoints(s.stop, hit.GetThread()) {
		fmt.Fprintf(&text, "Breakpoint %d: ", breakpoint.Id)
	}
	return text.String()
}

func (s *shell) printEnd(status *pb.BuildStatus) {
	if text := status.End.GetError(); text != "" {
		s.printErrorf("%s\n", strings.TrimSpace(text))
	}
	s.printf("[Build %s %s]\n", s.getBuildID(), client.FormatBuildState(status.State))
	if result := status.End.GetResult(); result != nil {
		if text, err := interpreter.FormatValue(result, s.session.GetProgram().Functions); err == nil {
			s.printf("Result: %s\n", text)
		}
	}
}
