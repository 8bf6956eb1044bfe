package cli

import (
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"allstop/internal/debug/watchdog"
)

// listTerminationSignals returns the signals after which a command cleans up and exits. It leaves out
// SIGHUP under nohup, because a handler would undo that.
func listTerminationSignals() []os.Signal {
	if signal.Ignored(syscall.SIGHUP) {
		return []os.Signal{syscall.SIGTERM}
	}
	return []os.Signal{syscall.SIGTERM, syscall.SIGHUP}
}

func (app *application) newWatchdogCommand() *cobra.Command {
	return &cobra.Command{
		Use:    watchdog.CommandName,
		Short:  "Clean up after the client whose pipe is stdin",
		Hidden: true,
		Args:   cobra.NoArgs,
		// A service manager signals the client and its watchdog together, and the watchdog must outlive the client.
		RunE: func(command *cobra.Command, _ []string) error {
			app.hasStarted = true
			signal.Ignore(os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
			return watchdog.AwaitClientExit(command.Context(), app.Stdin)
		},
	}
}
