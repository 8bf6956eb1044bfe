package dap

import (
	"context"
	"errors"
	"fmt"

	godap "github.com/google/go-dap"

	"allstop/internal/base/pb"
	"allstop/internal/debug/debugger"
)

var stepKinds = map[string]pb.StepKind{
	"next":    pb.StepKind_STEP_KIND_OVER,
	"stepIn":  pb.StepKind_STEP_KIND_IN,
	"stepOut": pb.StepKind_STEP_KIND_OUT,
}

type threadArguments struct {
	ThreadID uint32 `json:"threadId"`
}

// handlePause ignores the thread id, because a pause always stops the whole build.
func (a *adapter) handlePause(request *request) (any, error) {
	return enqueueTask(a.commands, request, func(ctx context.Context) (any, error) {
		var session *debugger.Session
		var err error
		a.updateState(func() {
			if session, err = a.getSession(); err == nil && !a.isStarted {
				err = errors.New("pause came before configurationDone")
			} else if err == nil && a.breakpoints.isDisabled {
				err = errNoDebug
			}
			a.sendResponse(request, nil, err)
		})
		if err != nil {
			return nil, err
		}
		if err := session.PauseBuild(ctx); err != nil && ctx.Err() == nil {
			a.updateState(func() { a.writeConsole("Could not pause the build: " + err.Error()) })
		}
		return nil, nil
	})
}

func (a *adapter) handleContinue(request *request, arguments godap.ContinueArguments) (any, error) {
	return a.enqueueResume(request, func(ctx context.Context, session *debugger.Session, stop *debugger.Stop) error {
		return session.ContinueThread(ctx, stop, uint32(arguments.ThreadId))
	})
}

func (a *adapter) handleStep(request *request, arguments threadArguments) (any, error) {
	thread, err := a.getThread(arguments.ThreadID)
	if err != nil {
		return nil, err
	}
	if !thread.IsStopped() {
		return nil, fmt.Errorf("thread %d cannot step; it is %s", thread.ID, thread.DescribeState())
	}
	return a.enqueueResume(request, func(ctx context.Context, session *debugger.Session, stop *debugger.Stop) error {
		return session.StepFirstFrame(ctx, stop, thread, stepKinds[request.Command])
	})
}

// handleRestartFrame restarts the frame's thread from its checkpoint, whichever of its frames is
// named, and steps to the first statement after that checkpoint. It does so in the present, also if the thread is in its past.
func (a *adapter) handleRestartFrame(request *request, arguments godap.RestartFrameArguments) (any, error) {
	frame, err := a.getFrame(arguments.FrameId)
	if err != nil {
		return nil, err
	}
	return a.enqueueResume(request, func(ctx context.Context, session *debugger.Session, stop *debugger.Stop) error {
		if err := session.RestartThread(ctx, frame.thread); err != nil {
			return err
		}
		return session.StepThread(ctx, stop.GetPresent(), frame.thread, pb.StepKind_STEP_KIND_IN)
	})
}

// enqueueResume ends the epoch that the client sees now, never a later one. The next stop can
// overtake the coordinator's answer, so the event that ends the epoch writes the response.
func (a *adapter) enqueueResume(request *request, resume func(context.Context, *debugger.Session, *debugger.Stop) error) (any, error) {
	stop, err := a.getStop()
	switch {
	case err != nil:
		return nil, err
	case !a.isStarted:
		return nil, fmt.Errorf("%s came before configurationDone", request.Command)
	case a.pendingResume != nil && !a.pendingResume.isAnswered:
		return nil, errors.New("the build is already resuming")
	}
	a.pendingResume = request
	session, inspections := a.session, a.closeInspectionGroup()
	return enqueueTask(a.commands, request, func(ctx context.Context) (any, error) {
		waitForInspections(ctx, inspections, session.WaitForCoordinator)
		// A coordinator may have executed the request before it failed, and then its successor refuses the repetition.
		if err := resume(ctx, session, stop); err != nil && !debugger.HasResumed(err) {
			return nil, err
		}
		return nil, errDeferred
	})
}

// respondToResume answers the request that waits for the end of the epoch, if there is one.
func (a *adapter) respondToResume(err error) {
	if a.pendingResume == nil {
		return
	}
	var body any
	switch a.pendingResume.Command {
	case "continue":
		body = godap.ContinueResponseBody{AllThreadsContinued: true}
	case "evaluate":
		body = newTextResult("")
	}
	a.sendResponse(a.pendingResume, body, err)
	a.pendingResume = nil
}
