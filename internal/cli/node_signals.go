package cli

import (
	"context"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/spf13/cobra"
)

// wrapNodeRun is wrapRun for a node agent. SIGTERM only closes leave, however often it comes, since a service manager may repeat it.
func (app *application) wrapNodeRun(run func(ctx context.Context, leave <-chan struct{}) error) runFunction {
	return func(command *cobra.Command, _ []string) error {
		app.hasStarted = true
		leaving, stopLeaving := signal.NotifyContext(context.WithoutCancel(command.Context()), syscall.SIGTERM)
		defer stopLeaving()
		exitSignals := slices.DeleteFunc(listTerminationSignals(), func(other os.Signal) bool { return other == syscall.SIGTERM })
		ctx, stop := signal.NotifyContext(command.Context(), append(exitSignals, os.Interrupt)...)
		defer stop()
		context.AfterFunc(ctx, stop)
		return run(ctx, leaving.Done())
	}
}
