package cli

import (
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"allstop/internal/base/logqueue"
)

// logFlushTimeout is how long an exiting daemon waits for the reader of its log.
const logFlushTimeout = 2 * time.Second

// completeDaemonCommand gives daemon its subcommand, and a stderr whose reader may stall or exit.
func (app *application) completeDaemonCommand(daemon, declaration *cobra.Command) *cobra.Command {
	daemon.AddCommand(declaration)
	run := daemon.RunE
	daemon.RunE = func(command *cobra.Command, arguments []string) error {
		// Commands would inherit an ignored SIGPIPE, so it is handled.
		signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
		stderr, queue := app.Stderr, logqueue.NewWriter(app.Stderr)
		app.Stderr = queue
		defer func() {
			queue.Close(logFlushTimeout)
			app.Stderr = stderr
		}()
		return run(command, arguments)
	}
	return daemon
}
