//go:build linux

package recovery_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestKillNamesCommandOnNodeThatWasDeclaredDead(t *testing.T) { checkKillNamesDeadNode(t, false) }

func TestKillNamesCommandOnNodeThatAnEarlierCoordinatorDeclaredDead(t *testing.T) {
	checkKillNamesDeadNode(t, true)
}

func checkKillNamesDeadNode(t *testing.T, killsCoordinator bool) {
	harness.SkipUnlessLong(t)
	cluster, startLogPath := harness.StartCluster(t, 4), filepath.Join(t.TempDir(), "starts")
	build := cluster.SubmitProgram(`
def run_sleep():
    run_command(["sh", "-c", "echo started >> $0; sleep 600; true", get_param("path")])

def main():
    join_thread(spawn_thread(run_sleep))
`, "path="+startLogPath)
	waitForCommands := func(commandCount int) {
		harness.WaitUntil(t, "the command has started", func() bool {
			content, _ := os.ReadFile(startLogPath)
			return strings.Count(string(content), "started") >= commandCount
		})
	}
	waitForCommands(1)
	threads := cluster.PauseBuild(build).Threads
	require.Len(t, threads, 2)
	node := threads[1].Node
	cluster.RunAllstop("resume", build).RequireSuccess(t)
	cluster.SendSignal(node, syscall.SIGSTOP)
	defer cluster.SendSignal(node, syscall.SIGCONT)
	// The command starts a second time once its node has been declared dead.
	waitForCommands(2)
	if killsCoordinator {
		type listing struct{ Coordinator string }
		cluster.KillMember(harness.DecodeJSON[struct{ Builds []listing }](t, cluster.RunAllstop("ps", "--json").RequireSuccess(t)).Builds[0].Coordinator)
	}
	result := cluster.RunAllstop("kill", build)
	result.RequireSuccess(t)
	paths, err := filepath.Glob("/proc/[0-9]*/cmdline")
	require.NoError(t, err)
	require.True(t, slices.ContainsFunc(paths, func(path string) bool {
		commandLine, _ := os.ReadFile(path)
		return strings.Contains(string(commandLine), startLogPath)
	}), "no process of the command has survived the kill")
	require.Contains(t, result.Stderr, node)
}
