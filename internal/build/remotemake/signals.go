package remotemake

import (
	"context"
	"errors"
	"os/exec"

	"allstop/internal/build/ninjabuild"
)

// forwardSignals returns a context that ends with parent. If a signal for this process alone has ended that, the cause sends it on to Make.
//
// Make is in the process group of this process, and a second signal would end it before it has deleted its partial targets. Go does not
// tell whether a signal was for the group, so an idle member of the group does: Linux signals the members from the newest to the oldest.
func forwardSignals(parent context.Context) (ctx context.Context, stop func(), err error) {
	member := exec.Command("/bin/sh", "-c", "read line; exit 0")
	input, err := member.StdinPipe()
	if err == nil {
		err = member.Start()
	}
	if err != nil {
		return nil, nil, err
	}
	parent, stopWaiting := context.WithCancel(parent)
	ctx, cancel := context.WithCancelCause(context.WithoutCancel(parent))
	context.AfterFunc(parent, func() {
		input.Close()
		hasSurvived := member.Wait() == nil
		cause := context.Cause(parent)
		if signal, isSignal := errors.AsType[*ninjabuild.SignalError](cause); isSignal {
			cause = &ninjabuild.SignalError{Signal: signal.Signal, ReachesConsole: hasSurvived}
		}
		cancel(cause)
	})
	return ctx, func() {
		stopWaiting()
		<-ctx.Done()
	}, nil
}
