package congestion

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// TestFanOutUnderFaults fails a node that is serving a synced artifact to others, which all must still get it intact.
func TestFanOutUnderFaults(t *testing.T) {
	t.Parallel()
	pool, random := harness.StartPool(t, nil, make([][]string, 10)), newRandom()
	for _, signal := range shuffleFaults(random, []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP}) {
		gate := filepath.Join(t.TempDir(), "gate")
		build := pool.Client.SubmitProgram(`
def verify(artifact):
    return run_command(["sha256sum", "a"], inputs = {"a": artifact}).stdout[:64] == artifact.digest
def main():
    artifact = sync_artifact(run_command(["sh", "-c", "head -c 24000000 /dev/urandom > a"], outputs = ["a"]).outputs["a"])
    print("synced")
    run_command(["sh", "-c", "until test -e %s; do sleep 0.01; done" % get_param("gate")])
    return all([join_thread(thread) for thread in [spawn_thread(verify, artifact) for _ in range(20)]])
`, "gate="+gate)
		pool.Client.WaitForLog(build, "synced")
		const series = "allstop_artifact_served_bytes_total"
		servedSizes := map[*harness.Daemon]float64{}
		for _, node := range pool.Nodes {
			servedSizes[node] = node.ReadMetric(series)
		}
		require.NoError(t, os.WriteFile(gate, nil, 0o644))
		var faultTarget *harness.Daemon
		harness.WaitUntil(t, "a node serves the artifact", func() bool {
			for _, index := range random.Perm(len(pool.Nodes)) {
				if faultTarget = pool.Nodes[index]; faultTarget.ReadMetric(series) > servedSizes[faultTarget]+1e5 {
					return true
				}
			}
			return false
		})
		faultTarget.SendSignal(signal)
		faultTime := time.Now()
		ended := pool.Client.WaitForBuild(build)
		require.Equal(t, "true", string(ended.Result), ended.Error)
		t.Logf("%s was %v; the build ended after %v", faultTarget.Name, signal, time.Since(faultTime))
		faultTarget.KillProcess()
		faultTarget.StartProcess()
		pool.WaitUntilHealthy()
	}
}
