package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"allstop/internal/debug/dap"
)

func (app *application) newDAPCommand() *cobra.Command {
	var listenAddress string
	command := &cobra.Command{
		Use:   "dap",
		Short: "Run the debug adapter for an editor",
		Long:  "Speak the Debug Adapter Protocol on stdin and stdout or, with --listen, on a loopback TCP port.",
		Args:  cobra.NoArgs,
		RunE: app.wrapRun(func(ctx context.Context, _ []string) (err error) {
			setHeapFloor(adapterHeapFloor)
			options := dap.Options{ConfigPath: app.getConfigPath()}
			if listenAddress == "" {
				err = dap.ServeClient(ctx, app.Stdin, app.Stdout, options)
			} else {
				err = dap.ListenForClients(ctx, listenAddress, options, func(address string) { fmt.Fprintln(app.Stdout, "Listening on", address) })
			}
			if ctx.Err() != nil {
				return nil
			}
			return withExitCode(exitUsage, err)
		}),
	}
	command.Flags().StringVar(&listenAddress, "listen", "", "loopback `HOST:PORT` to listen on; port 0 chooses a free one")
	return command
}
