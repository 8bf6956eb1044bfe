package dap

import (
	"context"
	"fmt"
	"time"

	godap "github.com/google/go-dap"

	"allstop/internal/base/pb"
	"allstop/internal/client"
	"allstop/internal/debug/debugger"
	"allstop/internal/debug/watchdog"
)

const (
	// disconnectResponseTimeout keeps the response within the 2 s after which VS Code kills an adapter.
	disconnectResponseTimeout = 1500 * time.Millisecond
	// releaseTimeout bounds the last requests to the pool. If they fail, the coordinator removes the session later.
	releaseTimeout = 10 * time.Second
)

type disconnectArguments struct {
	// TerminateDebuggee defaults to true for a launched build and to false for an attached one.
	TerminateDebuggee *bool `json:"terminateDebuggee"`
	SuspendDebuggee   bool  `json:"suspendDebuggee"`
}

// closeRequest is the reason why a connection ends. The zero value is the end of the input.
type closeRequest struct {
	request   *request
	arguments disconnectArguments
	err       error
}

func (a *adapter) handleDisconnect(request *request, arguments disconnectArguments) (any, error) {
	a.requestClose(closeRequest{request: request, arguments: arguments})
	return nil, errDeferred
}

func (a *adapter) requestClose(reason closeRequest) {
	a.isClosing = true
	a.closing <- reason
}

// shutDown ends all tasks and releases the build. It answers a disconnect request when that is
// done, or at disconnectResponseTimeout.
func (a *adapter) shutDown(reason closeRequest) error {
	a.mutex.Lock()
	a.isClosing = true
	a.refuseDeferredRequests()
	close(a.commands)
	close(a.inspections)
	a.mutex.Unlock()
	a.cancelTasks()
	a.writer.removeLimit()

	respond := func() {
		a.updateState(func() {
			a.respondToResume(errDisconnected)
			if reason.request != nil {
				a.sendResponse(reason.request, nil, nil)
			}
		})
	}
	defer respond()
	defer time.AfterFunc(disconnectResponseTimeout, respond).Stop()

	a.workers.Wait()
	a.mutex.Lock()
	state := a.lifecycle
	a.mutex.Unlock()
	if state.session == nil {
		return nil
	}
	if state.pool != nil {
		defer state.pool.ReleasePool()
	}
	defer a.removeSourceCopies()
	defer state.session.Close()
	if state.hasEnded || state.session.IsPostMortem() {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(a.ctx), releaseTimeout)
	defer cancel()
	shouldKill := state.session.IsLaunched() && !reason.arguments.SuspendDebuggee
	if reason.arguments.TerminateDebuggee != nil {
		shouldKill = *reason.arguments.TerminateDebuggee
	}
	// A temporary cluster ends with the adapter, and its build with it.
	if shouldKill || state.pool.IsTemporary() {
		return a.terminateBuild(ctx, state.pool, state.session, state.session.KillBuild)
	}
	return state.session.DetachFromBuild(ctx, reason.arguments.SuspendDebuggee)
}

func (a *adapter) removeSourceCopies() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.sources.removeCopies()
}

func (a *adapter) handleTerminate(request *request) (any, error) {
	if a.cancelOpening != nil {
		a.cancelOpening()
		a.endSession("The session was ended before it had opened.")
		return nil, nil
	}
	return enqueueTask(a.commands, request, func(ctx context.Context) (any, error) {
		a.mutex.Lock()
		pool, hasEnded := a.pool, a.hasEnded
		session, err := a.getSession()
		a.mutex.Unlock()
		if hasEnded {
			return nil, nil
		}
		if err != nil {
			return nil, err
		}
		if session.IsPostMortem() {
			a.updateState(func() { a.endSession("Closed the recording.") })
			return nil, nil
		}
		if !session.IsLaunched() && a.editor.terminatesOnExit {
			return nil, a.leaveBuild(ctx, session, "was not launched by this session")
		}
		return nil, a.terminateBuild(ctx, pool, session, session.RequestKill)
	})
}

// terminateBuild kills the user's own build with killBuild. It only detaches from another user's, because some
// clients request termination whenever a session ends.
func (a *adapter) terminateBuild(ctx context.Context, pool *watchdog.Pool, session *debugger.Session, killBuild func(context.Context) (*pb.BuildStatus, error)) error {
	if owner := session.GetInitialStatus().Owner; !session.IsLaunched() && owner != pool.GetIdentity().Name {
		return a.leaveBuild(ctx, session, "belongs to "+owner)
	}
	status, err := killBuild(ctx)
	if err != nil {
		return err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.announceEnd(status)
	return nil
}

// leaveBuild detaches instead of terminating the build, and tells the user the reason.
func (a *adapter) leaveBuild(ctx context.Context, session *debugger.Session, reason string) error {
	err := session.DetachFromBuild(ctx, false)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.endSession(fmt.Sprintf("Build %s %s, so it continues. `allstop kill %[1]s` ends it.", client.FormatBuildID(session.GetBuild()), reason))
	return err
}

// endSession notifies the client that the session is over although the build may continue.
func (a *adapter) endSession(explanation string) {
	if !a.hasEnded {
		a.writeConsole(explanation)
		a.announceTermination(errDisconnected)
	}
}

func (a *adapter) announceTermination(endErr error) {
	a.hasEnded, a.endErr, a.stop = true, endErr, nil
	a.respondToResume(endErr)
	a.writer.writeEvent("terminated", godap.TerminatedEventBody{})
}
