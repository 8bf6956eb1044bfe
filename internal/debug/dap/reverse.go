package dap

import (
	"context"

	"allstop/internal/base/pb"
	"allstop/internal/base/safetext"
	"allstop/internal/debug/debugger"
)

var endedThreadCommand = debugger.Report{Name: "thread", Arguments: "THREAD", Summary: "add a thread that has ended to the list, as it was at its end"}

// pastCommands are the console commands that concern the past.
var pastCommands = []debugger.Report{debugger.ReceivedCommand, debugger.SenderCommand, endedThreadCommand, debugger.PresentCommand}

// handleReverse serves stepBack and reverseContinue, which move only the named thread.
func (a *adapter) handleReverse(request *request, arguments threadArguments) (any, error) {
	thread, err := a.getThread(arguments.ThreadID)
	if err != nil {
		return nil, err
	}
	kind := pb.StepKind_STEP_KIND_UNSPECIFIED
	if request.Command == "stepBack" {
		kind = pb.StepKind_STEP_KIND_OVER
	}
	return a.enqueueResume(request, func(ctx context.Context, session *debugger.Session, stop *debugger.Stop) error {
		return session.ReverseThread(ctx, stop, thread.ID, kind)
	})
}

// runPastCommand runs one of pastCommands. All but the first end in a new stopped event, as a step does.
func (a *adapter) runPastCommand(request *request, frameID int, name, argument string) (any, error) {
	frame, err := a.getEvaluationFrame(frameID)
	if err != nil {
		return nil, err
	}
	if name == debugger.ReceivedCommand.Name {
		return a.enqueueInspection(request, func(ctx context.Context, stop *debugger.Stop) (any, error) {
			text, err := stop.DescribeInputs(ctx, frame.thread)
			return newTextResult(safetext.EscapeLines(text)), err
		})
	}
	return a.enqueueResume(request, func(ctx context.Context, session *debugger.Session, stop *debugger.Stop) error {
		switch name {
		case debugger.SenderCommand.Name:
			return session.ShowSender(ctx, stop, frame.thread, argument)
		case debugger.PresentCommand.Name:
			return session.ReturnToPresent(stop)
		}
		thread, err := debugger.ParseThreadID(argument)
		if err != nil {
			return err
		}
		return session.ShowEndedThread(ctx, stop, thread)
	})
}
