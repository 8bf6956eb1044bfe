package recovery_test

import (
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// The command outlives the pause, so its exit cannot overtake a timeout that expires when the agent continues.
func TestTimeoutLeavesOutAPauseOfTheAgent(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	const timeout = 15 * time.Second
	const source = `
def run_script():
    return run_command(["sh", "-c", get_param("script")], timeout_ms = get_param("timeout_ms", 0), check = False).timed_out
def main():
    return join_thread(spawn_thread(run_script, labels = {"os": "macos"}))
`
	// Only node-3 has the label, so the thread stays however long the pause is.
	cluster, duration := harness.StartCluster(t, 4, "--slots", "2"), fmt.Sprint("5000.", os.Getpid())
	// The node may repeat the run, as in requireNoTimeoutAfterAgentPause.
	releasePath, timeoutParam := harness.CreateSearchableDirectory(t)+"/released", fmt.Sprint("timeout_ms=", timeout.Milliseconds())
	build := cluster.SubmitProgram(source, fmt.Sprintf("script=test -e %s || exec sleep %s", releasePath, duration), timeoutParam)
	e2e.WaitForProcess(t, "sleep", duration)
	deadline := time.Now().Add(timeout)
	cluster.SendSignal("node-3", syscall.SIGSTOP)
	harness.WaitUntil(t, "the timeout has passed", func() bool { return time.Now().After(deadline) })
	cluster.SendSignal("node-3", syscall.SIGCONT)
	// The agent runs another command, and so has had the time to handle the expiry.
	e2e.RequireResult(t, "false", cluster.RunProgram(source, "script=exit 0", timeoutParam))
	e2e.CreateFile(t, releasePath)
	for _, pid := range e2e.ListProcesses("sleep", duration) {
		require.NoError(t, syscall.Kill(pid, syscall.SIGKILL))
	}
	e2e.RequireResult(t, "false", cluster.WaitForBuild(build))
}
