//go:build linux

package postmortem_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// A suspended node keeps the coordinator waiting for its part, and a frozen command shows that the cut has begun.
func TestCutSurvivesTheLossOfItsCoordinator(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 4, "--controllers", "3", "--freezer", "signal")
	marker, duration := filepath.Join(t.TempDir(), "marker"), fmt.Sprint("3600.", os.Getpid())
	build := cluster.SubmitProgram(`def hold_secret(secret):
    run_command(["sleep", get_param("duration")])

def fail_early(secret):
    fail("early")

def report_node(main):
    send_message(main, get_node().name)
    receive_message()

def main():
    other_labels = {"os": "windows" if get_node().labels["os"] == "macos" else "macos"}
    threads = [spawn_thread(report_node, get_current_thread(), labels = other_labels) for _ in range(8)]
    nodes = [receive_message() for _ in threads]
    join_thread(spawn_thread(fail_early, 41, labels = get_node().labels), check = False)
    send_message(spawn_thread(hold_secret, 42, labels = get_node().labels), "unread")
    print("another node is", nodes[0])
    run_command(["sh", "-c", "until [ -e $0 ]; do sleep 0.01; done; exit 1", get_param("marker")])
`, "marker="+marker, "duration="+duration+"s")
	fields := strings.Fields(cluster.WaitForLog(build, "another node is"))
	suspendedNode, statusPath := fields[len(fields)-1], fmt.Sprintf("/proc/%d/status", e2e.WaitForProcess(t, "sleep", duration+"s"))
	coordinator := harness.DecodeJSON[struct {
		Builds []struct{ Coordinator string }
	}](t, cluster.RunAllstop("ps", "--json").RequireSuccess(t)).Builds[0].Coordinator
	coordinatorPID := cluster.GetMember(coordinator).PID

	cluster.SendSignal(suspendedNode, syscall.SIGSTOP)
	defer cluster.SendSignal(suspendedNode, syscall.SIGCONT)
	e2e.CreateFile(t, marker)
	harness.WaitUntil(t, "the cut has begun", func() bool { return strings.Contains(e2e.ReadFile(statusPath), "State:\tt") })
	require.NoError(t, syscall.Kill(coordinatorPID, syscall.SIGKILL))
	cluster.SendSignal(suspendedNode, syscall.SIGCONT)

	e2e.RequireFailure(t, cluster.WaitForBuild(build), "exit code 1", "early")
	snapshot := cluster.InspectBuild(build)
	require.Len(t, snapshot.Threads, 11)
	require.Len(t, snapshot.Messages, 1)
	requireSessions(t, cluster, build, `
		print len(threads)
		> = 8
		thread apply name=fail_early print secret
		> = 41
		thread apply name=hold_secret print secret
		> = 42`)
	harness.WaitUntil(t, "the command has exited", func() bool { return e2e.ReadFile(statusPath) == "" })
}
