package stops_test

import (
	"testing"

	"github.com/google/go-dap"
	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// Each hit freezes the command for at least 2 ms before the build clock stands still.
func TestHitsUseNoTimeoutOfACommand(t *testing.T) {
	const hitCount = 2500
	b := attachToProgram(t, `
def run_until_released():
    script = "touch %s; until [ -e %s.end ]; do sleep 0.01; done" % (NEXT, NEXT)
    return run_command(["sh", "-c", script], timeout_ms = 4900, check = False).timed_out
def hit_in_loop(runner):
    wait_for_file(NEXT)
    for number in range(2500):
        last_number = number  # break
    run_command(["touch", NEXT + ".end"])
    return join_thread(runner)
def main():
    wait_for_file(START)
    return join_thread(spawn_thread(hit_in_loop, spawn_thread(run_until_released, labels = {"os": "windows"}), labels = {"os": "windows"}))
`, dap.SourceBreakpoint{})
	for range hitCount {
		require.NoError(t, b.ContinueBuild(harness.NewContext(t), b.waitForHit().ThreadId))
	}
	e2e.RequireResult(t, "false", b.cluster.WaitForBuild(b.build))
}

func TestRestartWaitsForTheProgramToLoad(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	cluster := harness.StartCluster(t, 3)
	build := cluster.SubmitProgram(e2e.WaitForFileFunction + `
SIZE = len([number for number in range(3000000) if number % 7 == 0])
def main(): receive_message()
`)
	harness.WaitUntil(t, "main is restarted", func() bool { return cluster.RunAllstop("restart", build, "1").ExitCode == 0 })
	harness.WaitUntil(t, "main waits in its second attempt", func() bool {
		defer cluster.RunAllstop("resume", build)
		cluster.RunAllstop("pause", build)
		threads := cluster.InspectBuild(build).Threads
		return len(threads) == 1 && threads[0].Activity == "receive" && threads[0].Attempt == 2
	})
	for _, member := range cluster.ListMembers() {
		require.True(t, member.Running, member.Name)
	}
}
