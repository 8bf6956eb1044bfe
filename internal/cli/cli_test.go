package cli

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/client"
)

func TestUsageErrorsExitWithTwo(t *testing.T) {
	t.Setenv(client.ConfigVariable, "")
	t.Chdir(t.TempDir())
	require.NoError(t, os.WriteFile("valid.star", []byte("def main():\n    pass\n"), 0o644))
	require.NoError(t, os.WriteFile("invalid.star", []byte("def main():\n    return missing\n"), 0o644))
	require.NoError(t, os.Mkdir("other", 0o755))
	for line, expected := range map[string]string{
		"unknown":                            "unknown command",
		"cluster":                            "needs a subcommand",
		"cluster start":                      "unknown command",
		"cluster up":                         `"directory" not set`,
		"cluster up --directory c --nodes 2": "--nodes is 2, expected at least 3",
		"cluster up --directory c --controllers 2":     "expected 1, 3 or 5",
		"cluster up --directory c --freezer none":      "expected one of auto, cgroup, signal",
		"cluster status --directory c":                 "no cluster",
		"ps":                                           "no client configuration",
		"ps --config absent.json":                      "absent.json",
		"run":                                          "accepts 1 arg",
		"run .":                                        "expected a Starlark file",
		"run build.ninja":                              "expected a Starlark file",
		"run absent.star":                              "absent.star",
		"run invalid.star":                             "invalid.star:2:12",
		"run valid.star --detach":                      "--detach needs a cluster",
		"run valid.star --nodes 2":                     "expected at least 3",
		"run valid.star --param x":                     "expected KEY=VALUE",
		"run valid.star --workspace other":             "outside the workspace",
		"run valid.star --output-directory valid.star": "--output-directory",
		"run valid.star --max-nodes 0":                 "--max-nodes is 0, expected at least 1",
		"help unknown":                                 "unknown command",
		"help cluster start":                           "unknown command",
		"debug --attach b-1 --param x=1":               "--param applies to FILE",
		"debug":                                        "either FILE or --attach",
		"debug --attach 1x":                            "invalid build id",
		"credentials issue node n --authority c -o n":  "open authority",
		"node --listen 1 --data-directory d --credentials c --controllers 2": "expected HOST:PORT",
	} {
		var stdout, stderr strings.Builder
		require.Equal(t, exitUsage, ExecuteCommand(t.Context(), strings.Fields(line), Streams{Stdout: &stdout, Stderr: &stderr}), line)
		require.Contains(t, stderr.String(), expected, line)
		require.Empty(t, stdout.String(), line)
	}
}

func TestPlainProgressShowsLastingConditionsOnce(t *testing.T) {
	var output strings.Builder
	now := time.UnixMilli(0)
	printer := newProgressPrinter(&output, now)
	showStatus := func(state pb.BuildState, waitingReason string, duration time.Duration) {
		printer.handleProgress(&pb.BuildProgress{Status: &pb.BuildStatus{Build: 1, State: state, WaitingReason: waitingReason, LiveThreadCount: 2, NodeCount: 1}}, now)
		for endTime := now.Add(duration); now.Before(endTime); now = now.Add(redrawInterval) {
			printer.refreshStatus(now)
		}
	}
	showStatus(pb.BuildState_BUILD_STATE_STOPPED, "", 100*time.Millisecond)
	showStatus(pb.BuildState_BUILD_STATE_RUNNING, "no node has os=\x1b", 5*time.Second)
	showStatus(pb.BuildState_BUILD_STATE_RUNNING, "", 6*time.Second)
	showStatus(pb.BuildState_BUILD_STATE_STOPPED, "", time.Minute)
	require.Equal(t, `b-1: waiting: no node has os=\x1b
b-1: running
b-1: running, 10s: 2 threads on 1 node, 0 ended
b-1: stopped by a breakpoint
`, output.String())
}

func TestFailurePageIsThatOfTheRootCause(t *testing.T) {
	pages := []failurePage{
		{threadID: 2, content: []byte("collected")},
		{threadID: 12, content: []byte("retried")},
		{threadID: 12, content: []byte("root")},
		{threadID: 1, content: []byte("joiner")},
	}
	const buildError = "thread 1 (main) on n1 failed: join_thread: thread 12 (f) on n2 failed in attempt 2: root cause"
	require.Equal(t, "root", string(pages[selectFailurePage(pages, buildError)].content))
	require.Equal(t, "joiner", string(pages[selectFailurePage(pages, "the event log is incomplete")].content))
}
