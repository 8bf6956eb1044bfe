package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"allstop/internal/client"
	"allstop/internal/debugger"
	"allstop/internal/ninjabuild"
	"allstop/internal/pb"
	"allstop/internal/poolexecutor"
	"allstop/internal/remotecommand"
	"allstop/internal/safetext"
	"allstop/internal/trace"
)

const (
	shownProgramCount = 3
	// minShownLocalDuration is the time of a program's local commands from which the summary names it.
	minShownLocalDuration = 500 * time.Millisecond
)

// runNinjaBuild also returns the last status of the build on the pool, or nil if there was none.
func (app *application) runNinjaBuild(ctx context.Context, flags *ninjaFlags) (ninjabuild.Summary, *pb.BuildStatus, error) {
	options := flags.options
	if app.getConfigPath() == "" && !flags.isFlagSet("nodes") {
		summary, err := ninjabuild.RunBuild(ctx, options, nil)
		return summary, nil, err
	}
	isVerbose := options.Explains || !options.IsQuiet && !options.IsStandIn
	var pool *client.Client
	closePool, stopWatching := func() {}, func() {}
	defer func() { closePool() }()
	executor := poolexecutor.NewExecutor(options, poolexecutor.Config{
		Options: &pb.BuildOptions{MaxNodes: flags.maxNodeCount}, Labels: flags.labels, RemotePatterns: flags.remotePatterns,
		Workspaces: flags.workspaces, IgnoresCache: flags.ignoresCache, CapturesConsole: flags.isBackgroundCopy, LogsOutput: true,
		OpenPool: func(ctx context.Context) (*client.Client, error) {
			opened, closeOpened, err := app.openPool(ctx, flags.nodeCount)
			if err == nil {
				pool, closePool = opened, closeOpened
			}
			return opened, err
		},
		OnSubmit: func(status *pb.BuildStatus, _ *pb.Program) error {
			if isVerbose {
				fmt.Fprintf(app.Stderr, "%s: started\n", client.FormatBuildID(status.Build))
			}
			stopWatching = app.watchConditions(ctx, pool, status.Build)
			return app.reportSubmission(flags, status)
		},
	})
	summary, err := ninjabuild.RunBuild(ctx, options, executor)
	stopWatching()
	status := executor.GetStatus()
	if status != nil && isVerbose {
		app.printNinjaSummary(status, executor.GetSummary())
	}
	if errors.Is(err, poolexecutor.ErrBuildEnded) && status.GetState() == pb.BuildState_BUILD_STATE_FAILED {
		err = withExitCode(exitBuildFailed, fmt.Errorf("%w: %s", err, status.End.GetError()))
	}
	return summary, status, err
}

// watchConditions says when build is stopped or waits, until the returned function is called.
func (app *application) watchConditions(ctx context.Context, pool *client.Client, build uint64) (stop func()) {
	printer := &progressPrinter{writer: app.Stderr, monitor: trace.NewMonitor(), showsOnlyConditions: true}
	stopRefreshing := printer.startRefreshing()
	ctx, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		// The executor reports the loss of the pool.
		_, _ = pool.WatchBuild(ctx, &pb.WatchBuildRequest{Build: build, Follow: true}, func(progress *pb.BuildProgress) {
			printer.handleProgress(progress, time.Now())
		})
	})
	return func() {
		cancel()
		watcher.Wait()
		stopRefreshing()
	}
}

func (app *application) printNinjaSummary(status *pb.BuildStatus, summary poolexecutor.Summary) {
	if status.End == nil {
		return
	}
	id := client.FormatBuildID(status.Build)
	if status.State == pb.BuildState_BUILD_STATE_SUCCEEDED {
		fmt.Fprint(app.Stderr, describeCriticalPath(id, summary.CriticalPath, true), describeLocalPrograms(id, summary.LocalPrograms))
	}
	fmt.Fprintf(app.Stderr, "%s: %s after %s: %s on the pool, %s, %s on this machine\n", id, client.FormatBuildState(status.State),
		formatDuration(getBuildDuration(status, time.Now())), debugger.FormatCount(summary.Remote, "edge"),
		debugger.FormatCount(summary.Cached, "cache hit"), debugger.FormatNumber(summary.Local))
	app.printCutHint(status)
}

// describeLocalPrograms names the programs that have taken the most time on the client, and the lines that would move them to the pool.
func describeLocalPrograms(buildID string, programs []poolexecutor.LocalProgram) string {
	var rows, patterns []string
	for _, program := range programs[:min(len(programs), shownProgramCount)] {
		if program.Duration < minShownLocalDuration {
			break
		}
		row := fmt.Sprintf("%8s  %s, in %s", formatDuration(program.Duration), program.Name, debugger.FormatCount(program.EdgeCount, "edge"))
		if len(program.Patterns) == 0 {
			row += ": " + program.Reason
		}
		rows = append(rows, safetext.EscapeLine(row))
		for _, pattern := range program.Patterns {
			if line := "    " + safetext.EscapeLine(pattern); !slices.Contains(patterns, line) {
				patterns = append(patterns, line)
			}
		}
	}
	if len(rows) == 0 {
		return ""
	}
	text := fmt.Sprintf("%s: the longest commands on this machine:\n%s\n", buildID, strings.Join(rows, "\n"))
	if len(patterns) > 0 {
		text += fmt.Sprintf("%s: if a program depends only on its arguments and files, its line in %s moves it to the pool:\n%s\n",
			buildID, remotecommand.PatternFileName, strings.Join(patterns, "\n"))
	}
	return text
}
