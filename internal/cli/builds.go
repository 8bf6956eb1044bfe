package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/base/priority"
	"allstop/internal/base/safetext"
	"allstop/internal/client"
)

// recentBuildCount is the number of ended builds that the table of `ps` shows without --all.
const recentBuildCount = 10

// buildListing is one element of `ps --json`.
type buildListing struct {
	Build             string    `json:"build"`
	Name              string    `json:"name"`
	Owner             string    `json:"owner"`
	State             string    `json:"state"`
	Priority          string    `json:"priority"`
	QueuePosition     uint32    `json:"queue_position,omitempty"`
	SubmitTime        time.Time `json:"submit_time"`
	DurationMs        int64     `json:"duration_ms"`
	Coordinator       string    `json:"coordinator,omitempty"`
	LiveThreadCount   uint32    `json:"live_thread_count"`
	EndedThreadCount  uint64    `json:"ended_thread_count"`
	FailedThreadCount uint32    `json:"failed_thread_count"`
	NodeCount         uint32    `json:"node_count"`
	WaitingReason     string    `json:"waiting_reason,omitempty"`
	Debuggers         []string  `json:"debuggers,omitempty"`
	*StopListing
}

// StopListing holds the fields of `ps --json` that only a stopped build has.
type StopListing struct {
	Epoch          ids.Epoch `json:"epoch"`
	StoppedBy      string    `json:"stopped_by"`
	StopDurationMs int64     `json:"stop_duration_ms"`
}

func (app *application) newPsCommand() *cobra.Command {
	var showAll bool
	command := &cobra.Command{
		Use:   "ps",
		Short: "List builds",
		Long: `List builds, with who stopped each stopped build and for how long, and the position of each queued one.

With --json, the output is {"builds": [{"build", "name", "owner", "state", "priority", ...}]} and includes all
ended builds. A stopped build also has epoch, stopped_by and stop_duration_ms, and a queued one queue_position and waiting_reason.`,
		Args: cobra.NoArgs,
		RunE: app.wrapPoolRun(func(ctx context.Context, pool *client.Client, _ []string) error {
			builds, err := pool.ListBuilds(ctx)
			if err != nil {
				return err
			}
			slices.SortFunc(builds, func(a, b *pb.BuildStatus) int { return cmp.Compare(a.Build, b.Build) })
			if app.json {
				return writeJSON(app.Stdout, map[string]any{"builds": newBuildListings(builds, time.Now())})
			}
			if !showAll {
				builds = selectRecentBuilds(builds)
			}
			return writeTable(app.Stdout, newBuildTable(builds, time.Now()))
		}),
	}
	command.Flags().BoolVarP(&showAll, "all", "a", false, fmt.Sprintf("show all ended builds, not only the last %d", recentBuildCount))
	app.addJSONFlag(command)
	return command
}

func selectRecentBuilds(builds []*pb.BuildStatus) []*pb.BuildStatus {
	var selected []*pb.BuildStatus
	endedCount := 0
	for _, status := range slices.Backward(builds) {
		if status.End != nil {
			endedCount++
		}
		if status.End == nil || endedCount <= recentBuildCount {
			selected = append(selected, status)
		}
	}
	slices.Reverse(selected)
	return selected
}

func newBuildListings(builds []*pb.BuildStatus, now time.Time) []buildListing {
	listings := make([]buildListing, len(builds))
	for index, status := range builds {
		listings[index] = buildListing{
			Build: client.FormatBuildID(status.Build), Name: status.Name, Owner: status.Owner, State: client.FormatBuildState(status.State),
			SubmitTime: time.UnixMilli(status.SubmitTimeUnixMs).UTC(), DurationMs: getBuildDuration(status, now).Milliseconds(),
			Coordinator: status.Coordinator, LiveThreadCount: status.LiveThreadCount, EndedThreadCount: status.EndedThreadCount,
			FailedThreadCount: status.FailedThreadCount, NodeCount: status.NodeCount, WaitingReason: status.WaitingReason, Debuggers: status.Debuggers,
			Priority: priority.FormatPriority(status.IsLowPriority), QueuePosition: status.QueuePosition,
		}
		if status.State == pb.BuildState_BUILD_STATE_STOPPED {
			listings[index].StopListing = &StopListing{status.Epoch, status.StoppedBy, max(now.UnixMilli()-status.StopTimeUnixMs, 0)}
		}
	}
	return listings
}

func newBuildTable(builds []*pb.BuildStatus, now time.Time) [][]string {
	rows := [][]string{{"BUILD", "NAME", "OWNER", "STATE", "TIME", "THREADS", "NODES", "DETAILS"}}
	for _, status := range builds {
		threadCount, nodeCount := "-", "-"
		if status.End == nil {
			threadCount, nodeCount = strconv.Itoa(int(status.LiveThreadCount)), strconv.Itoa(int(status.NodeCount))
		}
		rows = append(rows, []string{client.FormatBuildID(status.Build), status.Name, status.Owner, client.FormatBuildState(status.State),
			formatDuration(getBuildDuration(status, now)), threadCount, nodeCount, describeDetails(status, now)})
	}
	return rows
}

// describeDetails returns the column DETAILS of ps and top.
func describeDetails(status *pb.BuildStatus, now time.Time) string {
	var details []string
	if status.IsLowPriority {
		details = append(details, "low priority")
	}
	if status.QueuePosition > 0 {
		details = append(details, fmt.Sprint("position ", status.QueuePosition))
	}
	if condition := describeCondition(status); status.State == pb.BuildState_BUILD_STATE_STOPPED {
		details = append(details, condition+" for "+formatDuration(now.Sub(time.UnixMilli(status.StopTimeUnixMs))))
	} else if condition != "" {
		details = append(details, condition)
	}
	if len(status.Debuggers) > 0 {
		details = append(details, "debugged by "+strings.Join(status.Debuggers, ", "))
	}
	return strings.Join(details, "; ")
}

// logListing is one line of `logs --json`.
type logListing struct {
	Thread     uint32   `json:"thread"`
	ThreadName string   `json:"thread_name"`
	Node       ids.Node `json:"node"`
	TimeMs     int64    `json:"time_ms"`
	Text       string   `json:"text"`
}

func (app *application) newLogsCommand() *cobra.Command {
	var follow bool
	command := &cobra.Command{
		Use:   "logs BUILD",
		Short: "Print the log of a build",
		Long: `Print one line for each call of print, as "[NAME #THREAD NODE] TEXT". Newlines and control
characters in TEXT appear as escapes.

With --json, each line is {"thread", "thread_name", "node", "time_ms", "text"}.`,
	}
	app.setBuildRun(command, func(ctx context.Context, pool *client.Client, build ids.Build, _ []string) error {
		if follow {
			ctx = client.WithLongOutageTimeout(ctx)
		}
		// The writer keeps its first error, which the last Flush returns.
		writer := bufio.NewWriter(app.Stdout)
		var lossErr error
		_, err := pool.WatchBuild(ctx, &pb.WatchBuildRequest{Build: build, Logs: true, Follow: follow}, func(progress *pb.BuildProgress) {
			if progress.LogLoss != "" && lossErr == nil {
				lossErr = errors.New(progress.LogLoss)
			}
			for _, line := range progress.Lines {
				if app.json {
					_ = writeJSON(writer, logListing{line.Thread, line.ThreadName, line.Node, time.Duration(line.ClockNs).Milliseconds(), string(line.Text)})
				} else {
					fmt.Fprintln(writer, client.FormatLogLine(line))
				}
			}
			_ = writer.Flush()
		})
		return cmp.Or(err, writer.Flush(), lossErr)
	})
	command.Flags().BoolVarP(&follow, "follow", "f", false, "keep printing until the build has ended")
	app.addJSONFlag(command)
	return command
}

func (app *application) newKillCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "kill BUILD...",
		Short: "Cancel builds",
		Long: `Cancel each BUILD, queued, running or stopped, and return once its commands are dead. Any that may not be are named on stderr.
A build that has ended keeps its state, and an error for one build does not spare the others. With --json, each build is one line.`,
		Args: cobra.MinimumNArgs(1),
		ValidArgsFunction: func(command *cobra.Command, _ []string, prefix string) ([]cobra.Completion, cobra.ShellCompDirective) {
			return app.completeBuildID(command, nil, prefix)
		},
		RunE: app.wrapPoolRun(app.killBuilds),
	}
	app.addJSONFlag(command)
	return command
}

// maxConcurrentKillCount bounds the requests of one kill command that are in flight.
const maxConcurrentKillCount = 32

func (app *application) killBuilds(ctx context.Context, pool *client.Client, arguments []string) error {
	builds := make([]ids.Build, len(arguments))
	for index, argument := range arguments {
		var err error
		if builds[index], err = client.ParseBuildID(argument); err != nil {
			return withExitCode(exitUsage, err)
		}
	}
	statuses, errs := make([]*pb.BuildStatus, len(builds)), make([]error, len(builds))
	var group errgroup.Group
	group.SetLimit(maxConcurrentKillCount)
	for index, build := range builds {
		group.Go(func() error {
			statuses[index], errs[index] = pool.KillBuild(ctx, build)
			return nil
		})
	}
	_ = group.Wait() // The errors are in errs.
	for index, status := range statuses {
		if errs[index] != nil {
			continue
		}
		if status.WaitingReason != "" {
			_ = writeText(app.Stderr, status.WaitingReason)
		}
		if summary := client.NewBuildSummary(status); app.json {
			errs[index] = writeJSON(app.Stdout, summary)
		} else {
			errs[index] = writeText(app.Stdout, summary.Build+": "+summary.State)
		}
	}
	return withExitCode(classifyError(cmp.Or(errs...)), errors.Join(errs...))
}

// completionTimeout keeps the shell responsive when the pool is down.
const completionTimeout = time.Second

// completeBuildID offers the ids of the recent builds for the first argument.
func (app *application) completeBuildID(command *cobra.Command, arguments []string, _ string) ([]cobra.Completion, cobra.ShellCompDirective) {
	if len(arguments) > 0 {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	pool, err := openClient(app.getConfigPath())
	if err != nil {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	defer pool.Close()
	ctx, cancel := context.WithTimeout(command.Context(), completionTimeout)
	defer cancel()
	builds, _ := pool.ListBuilds(ctx)
	var completions []cobra.Completion
	for _, status := range selectRecentBuilds(builds) {
		description := safetext.EscapeLine(status.Name) + ", " + client.FormatBuildState(status.State)
		completions = append(completions, cobra.CompletionWithDesc(client.FormatBuildID(status.Build), description))
	}
	return completions, cobra.ShellCompDirectiveNoFileComp
}
