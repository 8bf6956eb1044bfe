package terminal

import (
	"context"

	"allstop/internal/base/pb"
	"allstop/internal/debug/debugger"
)

func listReverseCommands() []command {
	newCommand := func(shared debugger.Report, run func(*shell, context.Context, string) error, awaitsStop bool) command {
		return command{name: shared.Name, arguments: shared.Arguments, summary: shared.Summary, run: run, needsStop: true, awaitsStop: awaitsStop}
	}
	return []command{
		{name: "reverse-next", aliases: []string{"rn"}, arguments: "[COUNT]", summary: "replay the selected thread to its previous statement", run: newReverseCommand(pb.StepKind_STEP_KIND_OVER), awaitsStop: true, repeats: true},
		{name: "reverse-step", aliases: []string{"rs"}, arguments: "[COUNT]", summary: "reverse-next, but enter calls from their end", run: newReverseCommand(pb.StepKind_STEP_KIND_IN), awaitsStop: true, repeats: true},
		{name: "reverse-finish", summary: "go back to the statement that called the innermost function", run: newReverseCommand(pb.StepKind_STEP_KIND_OUT), awaitsStop: true, repeats: true},
		{name: "reverse-continue", aliases: []string{"rc"}, summary: "go back to the selected thread's previous breakpoint, or to its start", run: newReverseCommand(pb.StepKind_STEP_KIND_UNSPECIFIED), awaitsStop: true, repeats: true},
		newCommand(debugger.ReceivedCommand, (*shell).printInputs, false),
		newCommand(debugger.SenderCommand, (*shell).showSender, true),
		newCommand(debugger.PresentCommand, (*shell).returnToPresent, true),
	}
}

func newReverseCommand(kind pb.StepKind) func(*shell, context.Context, string) error {
	return func(s *shell, ctx context.Context, countText string) error {
		return s.repeatMove(ctx, countText, func(ctx context.Context, thread uint32) error {
			return s.runInterruptibly(ctx, func(ctx context.Context) error { return s.session.ReverseThread(ctx, s.stop, thread, kind) })
		})
	}
}

func (s *shell) printInputs(ctx context.Context, _ string) error {
	thread, err := s.getSelectedThread()
	if err != nil {
		return err
	}
	text, err := s.stop.DescribeInputs(ctx, thread.ID)
	s.printf("%s", text)
	return err
}

func (s *shell) showSender(ctx context.Context, selection string) error {
	return s.moveThread(ctx, func(ctx context.Context, thread uint32) error {
		return s.runInterruptibly(ctx, func(ctx context.Context) error { return s.session.ShowSender(ctx, s.stop, thread, selection) })
	})
}

func (s *shell) returnToPresent(ctx context.Context, _ string) error {
	return s.moveThread(ctx, func(context.Context, uint32) error { return s.session.ReturnToPresent(s.stop) })
}

// showEndedThread selects a thread that the stop does not list.
func (s *shell) showEndedThread(ctx context.Context, thread uint32) error {
	if err := s.session.ShowEndedThread(ctx, s.stop, thread); err != nil {
		return err
	}
	s.stop = nil
	return s.applyEventsUntilStop(ctx, false)
}
