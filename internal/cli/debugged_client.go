package cli

import (
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"allstop/internal/client"
	"allstop/internal/debug/debugger"
	"allstop/internal/debug/watchdog"
)

func (app *application) newDebuggedClientCommand() *cobra.Command {
	return &cobra.Command{
		Use:    debugger.ClientCommandName,
		Short:  "Be the client of the Ninja or test build that the debugger on stdin has launched",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			app.hasStarted = true
			// The debugger may exit first. Commands would inherit an ignored signal.
			signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
			ctx, stop := notifyOfInterrupts(command.Context())
			defer stop()
			releasePool := func() {}
			defer func() { releasePool() }()
			return debugger.ServeClientProcess(ctx, app.Stdin, app.Stdout, func(config *client.Config) (*client.Client, error) {
				pool, err := watchdog.NewPool(config)
				if err != nil {
					return nil, err
				}
				releasePool = pool.ReleasePool
				return pool.Client, nil
			})
		},
	}
}
