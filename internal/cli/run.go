package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/build/ninjabuild"
	"allstop/internal/client"
	"allstop/internal/debug/debugger"
	"allstop/internal/language/interpreter"
	"allstop/internal/threads/trace"
)

type runFlags struct {
	submissionFlags
	outputDirectory   string
	reportPath        string
	dumpPath          string
	detach, keepGoing bool
}

func (app *application) newRunCommand() *cobra.Command {
	var flags runFlags
	command := &cobra.Command{
		Use:   "run FILE",
		Short: "Run a build",
		Long: `Run the build program FILE, show its progress and log, and print its result.

Without a client configuration, run starts a temporary local cluster and removes it afterwards.
The build and its commands end with this command: after Ctrl-C, a closed terminal or pipe, or any
signal that kills it. Ctrl-Z, the sleep of this machine and an outage of the controllers leave the build
running. --detach lets the build outlive the command.

With --json, the output is {"build", "state", "result", "error"}. state is queued, running, stopped,
succeeded, failed or cancelled. An artifact in result is {"digest", "size"}.`,
		Example: `  allstop run build.star --param jobs=40 --output-directory out
  allstop run build.star --config client.json --detach --json`,
		Args: cobra.ExactArgs(1),
		RunE: app.wrapRun(func(ctx context.Context, arguments []string) error {
			err := app.runBuild(ctx, arguments[0], &flags)
			if err != nil && ctx.Err() != nil && !hasExitCode(err) {
				return withExitCode(exitBuildFailed, errors.New("interrupted"))
			}
			return err
		}),
	}
	flags.registerFlags(command)
	addOutputDirectoryFlag(command, &flags.outputDirectory)
	command.Flags().BoolVar(&flags.detach, "detach", false, "print the JSON object of the started build, and leave it running")
	command.Flags().BoolVarP(&flags.keepGoing, "keep-going", "k", false, "if main fails, let the other threads run to their ends, and report all failures")
	command.Flags().StringVar(&flags.reportPath, "report-on-failure", "", "if the build fails, write the page of \"inspect --html\" at its failure to `FILE`")
	command.Flags().StringVar(&flags.dumpPath, "dump-on-failure", "", "if the build fails, write its dump to `FILE`, which also outlives a temporary cluster")
	app.addJSONFlag(command)
	return command
}

func (app *application) validateRunFlags(flags *runFlags) error {
	switch {
	case flags.detach && app.getConfigPath() == "":
		return newUsageError("--detach needs a cluster that outlives this command: pass --config FILE or set %s", client.ConfigVariable)
	case flags.detach && flags.outputDirectory != "":
		return newUsageError("--detach writes no outputs: pass --output-directory to `allstop wait` instead")
	case flags.detach && flags.reportPath != "":
		return newUsageError("--report-on-failure needs this command to stay attached, so it excludes --detach")
	case flags.detach && flags.dumpPath != "":
		return newUsageError("--dump-on-failure needs this command to stay attached, so it excludes --detach; use `allstop dump` later")
	default:
		return nil
	}
}

func (app *application) runBuild(ctx context.Context, file string, flags *runFlags) error {
	if err := app.validateRunFlags(flags); err != nil {
		return err
	}
	submission, build, err := flags.prepareBuild(ctx, file)
	if err != nil {
		return err
	}
	if build == nil {
		return newUsageError("%s is a Ninja manifest or a directory, expected a Starlark file; use `allstop ninja` or `allstop test`", file)
	}
	submission.Options.KeepGoing, build.Options.KeepGoing = flags.keepGoing, flags.keepGoing
	submission.Options.EndsWithClient, build.Options.EndsWithClient = !flags.detach, !flags.detach
	if err := createOutputDirectory(flags.outputDirectory); err != nil {
		return err
	}
	pool, closePool, err := app.openPool(ctx, flags.nodeCount)
	if err != nil {
		return err
	}
	defer closePool()
	if flags.reportPath != "" {
		return app.runWithFailureReport(ctx, pool, submission, flags)
	}
	if text := build.DescribeOmissions(); text != "" {
		app.printNotice(text)
	}
	status, err := pool.SubmitBuild(ctx, build)
	if err != nil {
		return err
	}
	if flags.detach && ctx.Err() == nil {
		return writeJSON(app.Stdout, client.NewBuildSummary(status))
	}
	if status, err = app.superviseBuild(ctx, pool, status.Build); err != nil {
		return err
	}
	return app.finishRun(ctx, pool, status, flags)
}

// finishRun reports a build that this command has run to its end.
func (app *application) finishRun(ctx context.Context, pool *client.Client, status *pb.BuildStatus, flags *runFlags) error {
	ctx = client.WithLongOutageTimeout(ctx)
	err := app.reportResult(ctx, pool, status, flags.outputDirectory)
	if flags.dumpPath != "" && status.State == pb.BuildState_BUILD_STATE_FAILED {
		// The exit code stays that of the failure.
		if err := app.writeDump(ctx, pool, status.Build, flags.dumpPath); err != nil {
			app.printNotice("No dump was written: " + err.Error())
		}
	}
	return err
}

// superviseBuild follows a build that this command has started, and kills it if ctx ends.
func (app *application) superviseBuild(ctx context.Context, pool *client.Client, build ids.Build) (*pb.BuildStatus, error) {
	id := client.FormatBuildID(build)
	fmt.Fprintf(app.Stderr, "%s: started\n", id)
	status, err := app.followBuild(client.WithLongOutageTimeout(ctx), pool, build, true)
	if ctx.Err() != nil {
		fmt.Fprintf(app.Stderr, "%s: interrupted, killing the build\n", id)
		status, err = client.KillOwnBuild(context.WithoutCancel(ctx), pool, build)
	}
	if err != nil {
		pool.SetCleanup(client.Cleanup{Build: build, IsOverdue: true})
		return nil, withExitCode(exitCluster, fmt.Errorf("%w\nUnless build %s has ended, it is cancelled as soon as the cluster answers", err, id))
	}
	return status, nil
}

func (app *application) newWaitCommand() *cobra.Command {
	var outputDirectory string
	command := &cobra.Command{
		Use:   "wait BUILD",
		Short: "Wait for a build, and print what run prints",
		Long:  "Wait until BUILD has ended, with the output and the exit code of run. Ctrl-C leaves the build running.",
	}
	app.setBuildRun(command, func(ctx context.Context, pool *client.Client, build ids.Build, _ []string) error {
		if err := createOutputDirectory(outputDirectory); err != nil {
			return err
		}
		ctx = client.WithLongOutageTimeout(ctx)
		status, err := pool.GetBuild(ctx, build)
		if err != nil {
			return err
		}
		app.isNinjaBuild = ninjabuild.IsNinjaBuild(status)
		if status, err = app.followBuild(ctx, pool, build, false); err != nil {
			return err
		}
		return app.reportResult(ctx, pool, status, outputDirectory)
	})
	addOutputDirectoryFlag(command, &outputDirectory)
	app.addJSONFlag(command)
	return command
}

// followBuild shows the log and the progress of build on stderr until the build has ended. isClient is as in pb.WatchBuildRequest.
func (app *application) followBuild(ctx context.Context, pool *client.Client, build ids.Build, isClient bool) (*pb.BuildStatus, error) {
	printer := newProgressPrinter(app.Stderr, time.Now())
	app.monitor, printer.isNinjaBuild = printer.monitor, app.isNinjaBuild
	defer printer.startRefreshing()()
	return pool.WatchBuild(ctx, &pb.WatchBuildRequest{Build: build, Logs: true, Follow: true, Spans: true, IsClient: isClient}, func(progress *pb.BuildProgress) {
		printer.handleProgress(progress, time.Now())
	})
}

// printEnd prints the error and the statistics of a build that has ended.
func (app *application) printEnd(status *pb.BuildStatus, criticalPath []trace.Command) {
	summary := client.NewBuildSummary(status)
	if status.End.GetError() != "" {
		_ = writeText(app.Stderr, status.End.Error)
	}
	fmt.Fprint(app.Stderr, describeFlakyThreads(summary.Build, app.monitor.ListFlakyThreads()))
	if status.State == pb.BuildState_BUILD_STATE_SUCCEEDED {
		fmt.Fprint(app.Stderr, describeCriticalPath(summary.Build, criticalPath, app.isNinjaBuild))
	}
	fmt.Fprintf(app.Stderr, "%s: %s after %s, %s%s\n", summary.Build, summary.State,
		formatDuration(getBuildDuration(status, time.Now())), debugger.FormatCount(int(status.End.GetThreadCount()), "thread"), describeCommandCounts(app.monitor, app.isNinjaBuild))
	if app.monitor.IsTruncated() {
		fmt.Fprintf(app.Stderr, "%s: the trace is incomplete, so warnings, flaky threads and statistics may be missing\n", summary.Build)
	}
	if count := status.End.GetDroppedMessageCount(); count > 0 {
		fmt.Fprintf(app.Stderr, "%s: dropped %s to threads that had ended\n", summary.Build, debugger.FormatCount(int(count), "message"))
	}
	app.printCutHint(status)
}

func (app *application) printCutHint(status *pb.BuildStatus) {
	if status.End.GetFailureCut() != nil && app.getConfigPath() != "" {
		fmt.Fprintf(app.Stderr, "%s: `allstop debug --attach %[1]s` opens the build as it was at its end\n", client.FormatBuildID(status.Build))
	}
}

// reportResult writes the outputs of a build that has ended, prints its result or its error, and
// returns an error that carries the exit code.
func (app *application) reportResult(ctx context.Context, pool *client.Client, status *pb.BuildStatus, outputDirectory string) error {
	app.printEnd(status, app.monitor.FindCriticalPath())
	summary := client.NewBuildSummary(status)
	result := status.End.GetResult()
	var outputErr, printErr error
	if result != nil {
		outputErr = app.saveOutputs(ctx, pool, result, outputDirectory)
	}
	if app.json {
		printErr = writeJSON(app.Stdout, summary)
		if result != nil && summary.Result == nil {
			printErr = errors.Join(printErr, errors.New(*summary.Error))
		}
	} else if result != nil {
		printErr = app.printValue(result)
	}
	if exitCode := client.GetExitCode(status); exitCode != exitSuccess {
		return &exitError{code: exitCode, err: printErr}
	}
	return errors.Join(outputErr, printErr)
}

// printValue prints the repr of value, unless it is None.
func (app *application) printValue(value *pb.Value) error {
	text, err := interpreter.FormatValue(value, nil)
	if err != nil || text == "None" {
		return err
	}
	return writeText(app.Stdout, text)
}
