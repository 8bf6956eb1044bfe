package cli

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"allstop/internal/base/loopback"
	"allstop/internal/base/pb"
	"allstop/internal/build/reapi"
	"allstop/internal/build/remoteaction"
	"allstop/internal/client"
	"allstop/internal/debug/debugger"
)

// explainVariable stands for --explain under `allstop bazel` and `allstop make`, whose flags are those of the tool.
const explainVariable = "ALLSTOP_EXPLAIN"

func (app *application) newREAPICommand() *cobra.Command {
	var listenAddress string
	var idleTimeout time.Duration
	command := &cobra.Command{
		Use:   "reapi",
		Short: "Serve the Remote Execution API on this machine",
		Long:  "Serve version 2 of the Remote Execution API to your own processes on this machine. Each invocation of a client is one build.",
		Args:  cobra.NoArgs,
		RunE: app.wrapPoolRun(func(ctx context.Context, _ *client.Client, _ []string) error {
			if idleTimeout <= 0 {
				return newUsageError("--idle-timeout is %v, expected more than 0", idleTimeout)
			}
			directory, err := createREAPIDirectory()
			if err != nil {
				return err
			}
			listener, err := loopback.OpenListener(ctx, listenAddress)
			if err != nil {
				return withExitCode(exitUsage, err)
			}
			fmt.Fprintln(app.Stdout, "Listening on", listener.Addr())
			return reapi.ServeClients(ctx, listener, reapi.Config{
				Directory: directory, IdleTimeout: idleTimeout, StartBuild: func() (reapi.Build, error) { return app.startActionBuild(ctx, directory, "") },
			})
		}),
	}
	command.Flags().StringVar(&listenAddress, "listen", "0", "loopback `HOST:PORT` to listen on; port 0 chooses a free one")
	command.Flags().DurationVar(&idleTimeout, "idle-timeout", time.Minute, "end the build of an invocation that has made no call for `DURATION`")
	return command
}

// createREAPIDirectory returns reapi.Config.Directory, without links.
func createREAPIDirectory() (string, error) {
	directory, err := os.UserCacheDir()
	if directory = filepath.Join(directory, "allstop", "reapi"); err == nil {
		err = os.MkdirAll(reapi.GetWorkDirectory(directory), 0o700)
	}
	if err == nil {
		directory, err = filepath.EvalSymlinks(directory)
	}
	return directory, withExitCode(exitUsage, err)
}

// startActionBuild returns a build that prints a summary at its end.
func (app *application) startActionBuild(ctx context.Context, directory, workspaceRoot string) (*remoteaction.Build, error) {
	// The user may have removed the directory since the last build.
	if err := os.MkdirAll(reapi.GetWorkDirectory(directory), 0o700); err != nil {
		return nil, err
	}
	link := app.newPoolLink(&poolFlags{nodeCount: defaultNodeCount}, true)
	config := link.newConfig(ctx, func(*pb.BuildStatus) error { return nil })
	config.Explains = os.Getenv(explainVariable) == "1"
	build, err := remoteaction.StartBuild(ctx, config, reapi.GetWorkDirectory(directory), workspaceRoot)
	if err != nil {
		link.stopWatching()
		link.closePool()
		return nil, err
	}
	build.HandleEnd = func() {
		defer link.closePool()
		link.stopWatching()
		remoteCount, cachedCount, localCount := build.GetCounts()
		fmt.Fprintf(app.Stderr, "%s: %s: %s on the pool, %s, %s on this machine\n", client.FormatBuildID(build.Status.Build), client.FormatBuildState(build.Status.State),
			debugger.FormatCount(remoteCount, "action"), debugger.FormatCount(cachedCount, "cache hit"), debugger.FormatNumber(localCount))
		app.printCutHint(build.Status)
	}
	return build, nil
}
