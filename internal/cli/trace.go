package cli

import (
	"bytes"
	"cmp"
	"context"
	"time"

	"github.com/spf13/cobra"

	"allstop/internal/base/ids"
	"allstop/internal/client"
	"allstop/internal/threads/trace"
)

func (app *application) newTraceCommand() *cobra.Command {
	var outputPath string
	command := &cobra.Command{
		Use:   "trace BUILD",
		Short: "Print a timeline of a build's threads, commands and stops",
		Long: `Print the timeline of BUILD, whether it runs, is stopped or has ended, in the Chrome JSON trace
format. Perfetto (https://ui.perfetto.dev) opens it, with a process for each node and a track for each thread.`,
		Example: "  allstop trace b-12 --output b-12.json",
	}
	app.setBuildRun(command, func(ctx context.Context, pool *client.Client, build ids.Build, _ []string) error {
		status, err := pool.GetBuild(ctx, build)
		if err != nil {
			return err
		}
		batches, err := pool.GetTrace(ctx, build)
		if err != nil {
			return err
		}
		title, endTime := client.FormatBuildID(build), time.UnixMilli(cmp.Or(status.End.GetEndTimeUnixMs(), time.Now().UnixMilli()))
		if outputPath == "" {
			return trace.WriteTimeline(app.Stdout, title, batches, endTime)
		}
		var timeline bytes.Buffer
		if err := trace.WriteTimeline(&timeline, title, batches, endTime); err != nil {
			return err
		}
		if err := writeOutputFile(outputPath, timeline.Bytes()); err != nil {
			return withExitCode(exitUsage, err)
		}
		return nil
	})
	command.Flags().StringVarP(&outputPath, "output", "o", "", "write to `FILE` instead of stdout")
	return command
}
