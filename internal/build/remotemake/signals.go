package remotemake

import (
	"context"
	"errors"

	"allstop/internal/base/processgroup"
	"allstop/internal/build/ninjabuild"
)

// forwardSignals returns a context that ends with parent. If a signal for this process alone has ended that, the cause sends it on to Make.
//
// Make is in the process group of this process, and a second signal would end it before it has deleted its partial targets.
func forwardSignals(parent context.Context) (ctx context.Context, stop func(), err error) {
	member, err := processgroup.StartIdleMember(nil)
	if err != nil {
		return nil, nil, err
	}
	parent, stopWaiting := context.WithCancel(parent)
	ctx, cancel := context.WithCancelCause(context.WithoutCancel(parent))
	context.AfterFunc(parent, func() {
		hasSurvived := !member.EndProcess()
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
