package cli

import (
	"context"
	"fmt"
	"io"
	"math"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/client"
	"allstop/internal/debug/debugger"
)

const (
	topInterval = time.Second
	// eraseScreen also moves the cursor to the first row.
	eraseScreen = "\x1b[H\x1b[J"
)

func (app *application) newTopCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "top",
		Short: "Show the live state of the pool",
		Long: `Show the CPU slots that commands run in, wait for and have yielded, by user and by build, with each build's progress, who
holds a stop, and the nodes that are silent, slow, impaired or draining. It stops nothing. On a terminal it redraws every second until Ctrl-C.

With --json, the output is {"slots": {"total", "running", "waiting", "yielded"}, "node_count", "build_counts",
"users", "builds", "problem_nodes"}. Builds are as in ps, with their slots, and nodes as in nodes.`,
		Args: cobra.NoArgs,
		RunE: app.wrapPoolRun(func(ctx context.Context, pool *client.Client, _ []string) error {
			getSize := newSizeReader(app.Stdout)
			for {
				activity, err := client.CallMethod(ctx, pool, pb.NewPoolServiceClient, pb.PoolServiceClient.GetActivity, &pb.Empty{})
				if err != nil {
					return err
				}
				listing := newTopListing(activity, time.Now())
				if app.json {
					return writeJSON(app.Stdout, listing)
				}
				if getSize == nil {
					_, err := io.WriteString(app.Stdout, formatTop(listing, math.MaxInt))
					return err
				}
				_, rowCount := getSize()
				if _, err := io.WriteString(app.Stdout, eraseScreen+disableWrapping+formatTop(listing, rowCount-1)+enableWrapping); err != nil {
					return err
				}
				if !wakeup.SleepFor(ctx, topInterval) {
					return nil
				}
			}
		}),
	}
	app.addJSONFlag(command)
	return command
}

// formatTop cuts the tables so that the text has at most maxLineCount lines, but keeps one row of each.
func formatTop(listing *topListing, maxLineCount int) string {
	var text strings.Builder
	slots, counts := listing.Slots, listing.BuildCounts
	fmt.Fprintf(&text, "Slots: %d running of %d on %s, %d waiting, %d yielded\n", slots.Running, slots.Total,
		debugger.FormatCount(listing.NodeCount, "node"), slots.Waiting, slots.Yielded)
	fmt.Fprintf(&text, "Builds: %d running, %d stopped, %d queued\n", counts.Running, counts.Stopped, counts.Queued)
	tables := newTopTables(listing)
	remainingCount := maxLineCount - 2
	for index, rows := range tables {
		// The line before the table and its header take two lines of its share.
		maxRowCount := max(remainingCount/(len(tables)-index)-2, 2)
		omittedCount := 0
		if len(rows)-1 > maxRowCount {
			omittedCount, rows = len(rows)-maxRowCount, rows[:maxRowCount]
		}
		text.WriteByte('\n')
		_ = writeTable(&text, rows) // A strings.Builder does not fail.
		if remainingCount -= len(rows) + 1; omittedCount > 0 {
			fmt.Fprintf(&text, "and %d more\n", omittedCount)
			remainingCount--
		}
	}
	return text.String()
}

// newTopTables returns those tables of nodes, users and builds that have a row.
func newTopTables(listing *topListing) (tables [][][]string) {
	formatCells := func(values ...any) (cells []string) {
		for _, value := range values {
			cells = append(cells, fmt.Sprint(value))
		}
		return cells
	}
	nodes := [][]string{{"NODE", "STATE", "SLOTS"}}
	for _, node := range listing.ProblemNodes {
		state := node.describeState()
		if node.IsUnstable && node.State == "alive" {
			state += ", recently silent or restarted"
		}
		nodes = append(nodes, formatCells(node.Name, state, fmt.Sprintf("%d/%d", node.SlotDemand, node.Slots)))
	}
	users := [][]string{{"USER", "SLOTS", "WAITING", "YIELDED", "BUILDS", "STOPPED", "QUEUED"}}
	for _, user := range listing.Users {
		users = append(users, formatCells(user.Name, user.Slots.Running, user.Slots.Waiting, user.Slots.Yielded, user.Builds.Running, user.Builds.Stopped, user.Builds.Queued))
	}
	builds := [][]string{{"BUILD", "OWNER", "STATE", "TIME", "SLOTS", "WAITING", "YIELDED", "THREADS", "ENDED", "FAILED", "NAME", "DETAILS"}}
	for _, build := range listing.Builds {
		builds = append(builds, formatCells(build.Build, build.Owner, build.State, formatDuration(time.Duration(build.DurationMs)*time.Millisecond),
			build.Slots.Running, build.Slots.Waiting, build.Slots.Yielded, build.LiveThreadCount, build.EndedThreadCount, build.FailedThreadCount, build.Name, build.details))
	}
	for _, rows := range [][][]string{nodes, users, builds} {
		if len(rows) > 1 {
			tables = append(tables, rows)
		}
	}
	return tables
}
