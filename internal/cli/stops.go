package cli

import (
	"context"
	"encoding/json"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/status"

	"allstop/internal/base/ids"
	"allstop/internal/client"
	"allstop/internal/debug/debugger"
)

func (app *application) newPauseCommand() *cobra.Command {
	return app.newStopCommand(debugger.PauseBuild, &cobra.Command{
		Use:   "pause BUILD",
		Short: "Stop every thread and command of a build",
		Long: `Stop every thread and command of BUILD, and return once the stop is reported. The build stays
stopped until a resume. Pausing a stopped build changes nothing. With --json, print the snapshot.`,
	})
}

func (app *application) newRefreshCommand() *cobra.Command {
	return app.newStopCommand(debugger.RefreshStop, &cobra.Command{
		Use:   "refresh BUILD",
		Short: "Add the threads that confirmed late to the snapshot",
		Long:  "Publish a new revision of the snapshot if threads have confirmed the stop late. With --json, print the snapshot.",
	})
}

// newStopCommand completes a command that obtains a stop with getStop and prints its summary.
func (app *application) newStopCommand(getStop func(context.Context, debugger.Caller, ids.Build) (*debugger.Stop, error), command *cobra.Command) *cobra.Command {
	app.setBuildRun(command, func(ctx context.Context, pool *client.Client, build ids.Build, _ []string) error {
		stop, err := getStop(ctx, pool, build)
		if err != nil {
			return err
		}
		return app.printStop(ctx, stop, "summary")
	})
	app.addJSONFlag(command)
	return command
}

// printStop prints the snapshot under --json, and otherwise the named reports.
func (app *application) printStop(ctx context.Context, stop *debugger.Stop, reports ...string) error {
	return stop.InspectNewestRevision(ctx, func(stop *debugger.Stop) error { return app.printRevision(ctx, stop, reports) })
}

// printRevision is printStop for one revision. It prints nothing if that revision was replaced.
func (app *application) printRevision(ctx context.Context, stop *debugger.Stop, reports []string) error {
	if app.json {
		snapshot, err := stop.MarshalSnapshot(ctx)
		if err != nil {
			return err
		}
		return writeJSON(app.Stdout, json.RawMessage(snapshot))
	}
	var texts []string
	for _, report := range reports {
		text, err := stop.RunReport(ctx, report)
		if err != nil {
			return classifyReportError(err)
		}
		texts = append(texts, strings.TrimRight(text, "\n"))
	}
	return writeText(app.Stdout, strings.Join(texts, "\n\n"))
}

func (app *application) newResumeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "resume BUILD",
		Short: "Resume a stopped build",
		Long:  `Resume BUILD, for all debug sessions. With --json, print the object of "run --json".`,
	}
	app.setBuildRun(command, func(ctx context.Context, pool *client.Client, build ids.Build, _ []string) error {
		if err := debugger.ResumeBuild(ctx, pool, build); err != nil {
			return err
		}
		return app.confirmAction(ctx, pool, build, "resumed")
	})
	app.addJSONFlag(command)
	return command
}

func (app *application) newRestartCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restart BUILD THREAD",
		Short: "Restart a thread from its checkpoint",
		Long: `Restart the thread with the id THREAD from its last checkpoint, or from its start. The thread must
not have ended; it may be stopped at its failure. In a stopped build it restarts on resume.`,
		Args: cobra.ExactArgs(2),
	}
	app.setBuildRun(command, func(ctx context.Context, pool *client.Client, build ids.Build, arguments []string) error {
		thread, err := debugger.ParseThreadID(arguments[0])
		if err != nil {
			return withExitCode(exitUsage, err)
		}
		if err := debugger.RestartThread(ctx, pool, build, thread); err != nil {
			return err
		}
		return app.confirmAction(ctx, pool, build, "thread "+arguments[0]+" restarts from its checkpoint")
	})
	app.addJSONFlag(command)
	return command
}

// confirmAction prints the summary of build under --json, and otherwise message.
func (app *application) confirmAction(ctx context.Context, pool *client.Client, build ids.Build, message string) error {
	if !app.json {
		return writeText(app.Stdout, client.FormatBuildID(build)+": "+message)
	}
	buildStatus, err := pool.GetBuild(ctx, build)
	if err != nil {
		return err
	}
	return writeJSON(app.Stdout, client.NewBuildSummary(buildStatus))
}

// classifyReportError takes an error that does not come from the pool for one in the report's arguments.
func classifyReportError(err error) error {
	if _, isFromPool := status.FromError(err); isFromPool {
		return err
	}
	return withExitCode(exitUsage, err)
}
