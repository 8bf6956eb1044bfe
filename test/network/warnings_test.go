//go:build linux

package network_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// warningProgram has 8 threads, each with a command that waits for the file "released", 5 that warn, and 2 attempts of one that fails.
const warningProgram = `
def run_script(script):
    run_command(["sh", "-c", "cd $0; " + script, get_param("directory")])

def emit_warnings(index):
    node = get_node().name
    run_script("touch started-%d-%s; until [ -e released ]; do sleep 0.05; done" % (index, node))
    for round_index in range(5):
        run_script("echo WARNING %d-%d >&2" % (index, round_index))
    save_checkpoint()
    run_script("touch failed-%d-%s; exit %d" % (index, node, index + 1))

def main():
    for thread in [spawn_thread(emit_warnings, index, retries = 1) for index in range(8)]:
        join_thread(thread, check = False)
`

func waitForFile(t *testing.T, directory, pattern string) {
	harness.WaitUntil(t, "a file matches "+pattern, func() bool {
		paths, err := filepath.Glob(filepath.Join(directory, pattern))
		return err == nil && len(paths) > 0
	})
}

func TestWarningsFailuresAndCountsSurviveFaults(t *testing.T) {
	t.Parallel()
	// Each case follows a cut between node-1 and the coordinator, behind which the threads of node-1 have warned.
	for name, injectFault := range map[string]func(pool *harness.Pool, coordinator *harness.Daemon){
		"link stays cut":   func(*harness.Pool, *harness.Daemon) {},
		"link is repaired": func(pool *harness.Pool, _ *harness.Daemon) { pool.Network.HealFaults() },
		"node dies":        func(pool *harness.Pool, _ *harness.Daemon) { pool.GetDaemon("node-1").KillProcess() },
		"coordinator dies": func(_ *harness.Pool, coordinator *harness.Daemon) { coordinator.KillProcess() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			pool, directory := harness.StartNetworkPool(t, nil, make([][]string, 4)), t.TempDir()
			build := pool.Client.SubmitProgram(warningProgram, "directory="+directory)
			var liveOutput strings.Builder
			follower := pool.Client.NewCommand("wait", build)
			follower.Stderr = &liveOutput
			require.NoError(t, follower.Start())
			waitForFile(t, directory, "started-*-node-1")

			coordinator := pool.GetCoordinator(build)
			pool.Network.CutTraffic("node-1", coordinator.Name)
			require.NoError(t, os.WriteFile(filepath.Join(directory, "released"), nil, 0o644))
			waitForFile(t, directory, "failed-*-node-1")
			injectFault(pool, coordinator)

			require.NoError(t, follower.Wait(), &liveOutput)
			for _, output := range []string{liveOutput.String(), pool.Client.RunAllstop("wait", build).Stderr} {
				for index := range 40 {
					require.Equal(t, 1, strings.Count(output, fmt.Sprintf("\nWARNING %d-%d\n", index/5, index%5)), output)
				}
				require.Equal(t, 8, strings.Count(output, "RETRYING: "), output)
				require.Equal(t, 8, strings.Count(output, "FAILED: "), output)
				// Each recovered thread may repeat a command that had started.
				require.Regexp(t, `9 threads, (6[4-9]|7[0-2]) commands`, output)
			}
		})
	}
}

func TestSummaryReportsSpansThatAKilledBuildCouldNotCollect(t *testing.T) {
	t.Parallel()
	pool, directory := harness.StartNetworkPool(t, nil, make([][]string, 4)), t.TempDir()
	build := pool.Client.SubmitProgram(warningProgram, "directory="+directory)
	waitForFile(t, directory, "started-*")
	for _, node := range pool.Nodes {
		node.KillProcess()
	}
	pool.Client.RunAllstop("kill", build)
	require.Contains(t, pool.Client.RunAllstop("wait", build).Stderr, "the trace is incomplete")
}

func TestCommandsOfARecoveredThreadWarnOnce(t *testing.T) {
	t.Parallel()
	pool, directory := harness.StartPool(t, nil, make([][]string, 4)), t.TempDir()
	build := pool.Client.SubmitProgram(`
def main():
    run_command(["sh", "-c", "echo WARNING >&2; echo run >> $0/runs; head -c 100000 /dev/urandom > out", get_param("directory")], outputs = ["out"])
    print("on", get_node().name)
    run_command(["sh", "-c", "until [ -e $0/released ]; do sleep 0.05; done; echo WARNING >&2", get_param("directory")])
`, "directory="+directory)
	words := strings.Fields(pool.Client.WaitForLog(build, "on node-"))
	pool.GetDaemon(words[len(words)-1]).KillProcess()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "released"), nil, 0o644))
	output := pool.Client.RunAllstop("wait", build).Stderr
	runs, err := os.ReadFile(filepath.Join(directory, "runs"))
	require.NoError(t, err)
	require.Equal(t, "run\n", string(runs))
	require.Equal(t, 2, strings.Count(output, "\nWARNING\n"), "expected one warning of each command in:\n%s", output)
}
