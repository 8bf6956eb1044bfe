package recovery_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

func TestCommandThatEndsWhileItsAgentIsPausedHasNotTimedOut(t *testing.T) {
	requireNoTimeoutAfterAgentPause(t, 3)
}

func TestCommandThatExitsWith137WhileItsAgentIsPausedHasNotTimedOut(t *testing.T) {
	requireNoTimeoutAfterAgentPause(t, 137)
}

// requireNoTimeoutAfterAgentPause lets commands exit with 0 or exitCode while their agent is paused across their deadline.
func requireNoTimeoutAfterAgentPause(t *testing.T, exitCode int) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	const timeout = 10 * time.Second
	const source = `
def run_script(exit_code):
    script = "test -e %s/killed || sleep %s; exit %d" % (get_param("directory"), get_param("duration"), exit_code)
    result = run_command(["sh", "-c", script], timeout_ms = get_param("timeout_ms", 0), check = False)
    return [result.exit_code, result.timed_out]
def main():
    threads = [spawn_thread(run_script, index % 2 * get_param("exit_code", 0), labels = {"os": "macos"}) for index in range(8)]
    return set([tuple(join_thread(thread)) for thread in threads])
`
	// No other node has the label, so the threads stay however long the pause is.
	cluster, duration := harness.StartCluster(t, 4, "--slots", "8"), fmt.Sprintf("3000.%d%03d", os.Getpid(), exitCode)
	// The node repeats a run if the host has forked so often during the pause that it may have refused a fork of the command.
	directory := harness.CreateSearchableDirectory(t)
	build := cluster.SubmitProgram(source, "directory="+directory, "duration="+duration, fmt.Sprint("timeout_ms=", timeout.Milliseconds()), fmt.Sprint("exit_code=", exitCode))
	harness.WaitUntil(t, "all commands run", func() bool { return len(e2e.ListProcesses("sleep", duration)) == 8 })
	deadline := time.Now().Add(timeout)
	cluster.SendSignal("node-3", syscall.SIGSTOP)
	e2e.CreateFile(t, directory+"/killed")
	for _, pid := range e2e.ListProcesses("sleep", duration) {
		require.NoError(t, syscall.Kill(pid, syscall.SIGKILL))
	}
	harness.WaitUntil(t, "the timeouts have passed", func() bool { return time.Now().After(deadline) })
	cluster.SendSignal("node-3", syscall.SIGCONT)
	e2e.RequireResult(t, fmt.Sprintf(`[[0, false], [%d, false]]`, exitCode), cluster.WaitForBuild(build))
}

func readParentID(t *testing.T, pid int) int {
	fields := strings.Fields(harness.ReadFile(t, fmt.Sprintf("/proc/%d/status", pid)))
	parentID, err := strconv.Atoi(fields[slices.Index(fields, "PPid:")+1])
	require.NoError(t, err)
	return parentID
}

func TestCommandRunsAgainAfterTheDeathOfItsSupervisor(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	const source = `
def main():
    script = "test -e %s/killed || exec sleep %s" % (get_param("directory"), get_param("duration"))
    return run_command(["sh", "-c", script], check = False).exit_code
`
	cluster, directory, duration := harness.StartCluster(t, 3), t.TempDir(), fmt.Sprintf("4000.%d", os.Getpid())
	build := cluster.SubmitProgram(source, "directory="+directory, "duration="+duration)
	supervisorID := readParentID(t, e2e.WaitForProcess(t, "sleep", duration))
	require.Contains(t, harness.ReadFile(t, fmt.Sprintf("/proc/%d/cmdline", supervisorID)), "allstop-supervisor")
	e2e.CreateFile(t, filepath.Join(directory, "killed"))
	require.NoError(t, syscall.Kill(supervisorID, syscall.SIGKILL))
	e2e.RequireResult(t, `0`, cluster.WaitForBuild(build))
}
