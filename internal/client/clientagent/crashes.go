package clientagent

import (
	"context"
	"errors"
	"os"

	"allstop/internal/base/pb"
	"allstop/internal/exec/command"
	"allstop/internal/exec/commanddebug"
	"allstop/internal/language/interpreter"
)

// traceVariable, if "0", leaves local commands untraced, so that a debugger of the user's can attach to them. Their crashes then have no stack.
const traceVariable = "ALLSTOP_TRACE_CRASHES"

// firstCrash is the first command of a thread that has crashed or timed out.
type firstCrash struct {
	subject *commanddebug.Subject
	process command.Process
}

// observeCrashes sets the fields of process with which the command of call stops at breakpoints and crashes.
func (a *Agent) observeCrashes(call *Call, local *localCommand, process *command.Process) {
	handleHit := a.gate.newHitHandler(func() uint32 { return a.calls.getSubject(local).Thread })
	local.isCrashShown.Store(call.followsShownCrash)
	process.RecordsCrashes, process.ExpectsCrash = os.Getenv(traceVariable) != "0" && !process.AvoidsTracer, process.ExpectsCrash || call.followsShownCrash
	if !process.RecordsCrashes && process.ProgramObserver != nil {
		process.ProgramObserver.HandleUnobservable(errors.New(traceVariable + " is 0"))
		process.ProgramObserver = nil
	}
	process.HandleHit = func(ctx context.Context, hit *pb.Hit) {
		if hit.Reason == pb.HitReason_HIT_REASON_FAILURE {
			local.isCrashShown.Store(true)
			hit.Text = interpreter.DescribeCrash(hit.Text, local.getRecord())
		}
		handleHit(ctx, hit)
	}
}

// restoreFirstCrash follows a command of thread that has not failed.
func (a *Agent) restoreFirstCrash(thread uint32) {
	if found, isFound := a.firstCrashes.Load(thread); isFound {
		a.failures.Store(thread, found.(firstCrash).process)
		a.debugger.RestoreSubject(found.(firstCrash).subject)
	}
}
