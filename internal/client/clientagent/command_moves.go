package clientagent

import (
	"context"

	"allstop/internal/exec/commanddebug"
)

// A command outlives its thread if the pool loses that. It then moves to the call of another thread, under which stops and debuggers show it.

// MoveCommand gives the command of lostCall, which may have yet to start or have ended, to call. It waits while the build is stopped.
func (a *Agent) MoveCommand(ctx context.Context, lostCall, call *Call) error {
	return a.RunEffect(ctx, func() {
		a.calls.mutex.Lock()
		defer a.calls.mutex.Unlock()
		local := lostCall.command
		if lostCall.command, lostCall.successor, call.command = nil, call, local; local != nil && local.final == nil {
			a.debugger.RemoveSubject(local.subject)
			a.assignCommandLocked(call, local)
		}
	})
}

// addCommand gives local to call, or to the last call that MoveCommand has named in its place.
func (a *Agent) addCommand(call *Call, local *localCommand) {
	a.calls.mutex.Lock()
	defer a.calls.mutex.Unlock()
	for call.successor != nil {
		call = call.successor
	}
	a.assignCommandLocked(call, local)
}

func (a *Agent) assignCommandLocked(call *Call, local *localCommand) {
	call.command, a.calls.commandThreads[local.process] = local, call.Thread
	local.subject = &commanddebug.Subject{
		Build: a.build, Thread: uint32(call.Thread), Command: local.process, RedactArguments: local.redactArguments,
		ReadSource: a.config.ReadSource, MatchesModule: a.config.MatchesModule,
	}
	a.debugger.AddSubject(local.subject)
}

// getSubject returns that of a command that addCommand has added.
func (t *callTable) getSubject(local *localCommand) *commanddebug.Subject {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return local.subject
}
