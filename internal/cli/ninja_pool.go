package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"allstop/internal/base/pb"
	"allstop/internal/base/safetext"
	"allstop/internal/build/commandclassifier"
	"allstop/internal/build/ninjabuild"
	"allstop/internal/build/remotecompile"
	"allstop/internal/client"
	"allstop/internal/debug/debugger"
)

const (
	shownProgramCount = 3
	// minShownLocalDuration is the time of a program's local commands from which the summary names it.
	minShownLocalDuration = 500 * time.Millisecond
)

// runNinjaBuild also returns the last status of the build on the pool, or nil if there was none.
func (app *application) runNinjaBuild(ctx context.Context, flags *ninjaFlags) (ninjabuild.Summary, *pb.BuildStatus, error) {
	options := flags.options
	options.RemotePatterns, options.Workspaces = flags.remotePatterns, flags.workspaces
	exclusions := remotecompile.TrackExclusions(&options, flags.workspaces)
	defer exclusions.Close()
	if app.getConfigPath() == "" && !flags.isFlagSet("nodes") {
		summary, err := ninjabuild.RunBuild(ctx, options, nil)
		return summary, nil, err
	}
	isVerbose := options.Explains || !options.IsQuiet && !options.IsDropIn
	link := app.newPoolLink(&flags.poolFlags, isVerbose)
	defer func() { link.closePool() }()
	config := link.newConfig(ctx, func(status *pb.BuildStatus) error { return app.reportSubmission(flags, status) })
	config.Labels, config.Workspaces = flags.labels, flags.workspaces
	executor := remotecompile.NewExecutor(options, remotecompile.Config{
		Config: config, RemotePatterns: flags.remotePatterns, IgnoresCache: flags.ignoresCache, CapturesConsole: flags.isBackgroundCopy,
		DownloadsTargetsOnly: flags.downloadsTargetsOnly, LogsOutput: true, Exclusions: exclusions,
		// These two print the id of a build.
		CanSkipPool: !flags.isBackgroundCopy && !app.json,
	})
	summary, err := ninjabuild.RunBuild(ctx, options, executor)
	link.stopWatching()
	status := executor.GetStatus()
	if status != nil && isVerbose {
		app.printNinjaSummary(status, executor.GetSummary())
	}
	return summary, status, explainEarlyEnd(err, status)
}

func (app *application) printNinjaSummary(status *pb.BuildStatus, summary remotecompile.Summary) {
	if status.End == nil {
		return
	}
	id := client.FormatBuildID(status.Build)
	if status.State == pb.BuildState_BUILD_STATE_SUCCEEDED {
		fmt.Fprint(app.Stderr, describeCriticalPath(id, summary.CriticalPath, true), describeLocalPrograms(id, summary.LocalPrograms))
		if unmapped := summary.Unmapped; unmapped.EdgeCount > 0 {
			fmt.Fprintf(app.Stderr, "%s: --map-paths would let other checkouts reuse %s, which took %s\n", id,
				debugger.FormatCount(unmapped.EdgeCount, "compilation"), formatDuration(unmapped.Duration))
		}
	}
	fmt.Fprintf(app.Stderr, "%s: %s after %s: %s on the pool, %s, %s on this machine\n", id, client.FormatBuildState(status.State),
		formatDuration(getBuildDuration(status, time.Now())), debugger.FormatCount(summary.Remote, "edge"),
		debugger.FormatCount(summary.Cached, "cache hit"), debugger.FormatNumber(summary.Local))
	app.printCutHint(status)
}

// describeLocalPrograms names the programs that have taken the most time on the client, and the lines that would move them to the pool.
func describeLocalPrograms(buildID string, programs []remotecompile.LocalProgram) string {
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
			buildID, commandclassifier.PatternFileName, strings.Join(patterns, "\n"))
	}
	return text
}
