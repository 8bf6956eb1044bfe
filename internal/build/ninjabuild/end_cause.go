package ninjabuild

import (
	"context"
	"errors"

	"allstop/internal/exec/command"
)

// GetEndCause returns why the local commands of a plan or suite must end, given its context that has ended.
func GetEndCause(ctx context.Context) command.EndCause {
	if cause, found := errors.AsType[*SignalError](context.Cause(ctx)); found {
		return command.EndCause{Signal: cause.Signal, ReachesConsole: cause.ReachesConsole}
	}
	return command.EndCause{}
}
