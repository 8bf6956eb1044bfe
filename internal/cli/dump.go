package cli

import (
	"context"
	"errors"
	"io/fs"
	"os"

	"github.com/spf13/cobra"

	"allstop/internal/base/ids"
	"allstop/internal/client"
	"allstop/internal/debug/debugger"
)

func (app *application) newDumpCommand() *cobra.Command {
	var outputPath string
	command := &cobra.Command{
		Use:   "dump BUILD --output FILE",
		Short: "Save a stopped or failed build to one file",
		Long: `Save the stop of a stopped build, or the failure of an ended one, to FILE. debug --core FILE opens it without
a pool. FILE holds the program, its parameters and every value that its threads have got, so only you may read it.`,
		Example: "  allstop dump b-12 --output nightly.dump",
		Args:    cobra.ExactArgs(1),
	}
	app.setBuildRun(command, func(ctx context.Context, pool *client.Client, build ids.Build, _ []string) error {
		return app.writeDump(ctx, pool, build, outputPath)
	})
	command.Flags().StringVarP(&outputPath, "output", "o", "", "`FILE` to write")
	markRequired(command, "output")
	return command
}

func (app *application) writeDump(ctx context.Context, pool *client.Client, build ids.Build, path string) error {
	stop, err := openStop(ctx, pool, build)
	if err != nil {
		return err
	}
	buildStatus, err := pool.GetBuild(ctx, build)
	if err != nil {
		return err
	}
	err = stop.InspectNewestRevision(ctx, func(stop *debugger.Stop) error { return stop.WriteDumpFile(ctx, buildStatus, path) })
	if errors.As(err, new(*fs.PathError)) || errors.As(err, new(*os.LinkError)) {
		return newUsageError("write the dump to %s: %w", path, err)
	}
	if err != nil {
		return err
	}
	return writeText(app.Stderr, "Wrote the dump to "+path+". `allstop debug --core "+path+"` opens it.")
}
