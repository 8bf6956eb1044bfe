package congestion

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// TestProducerOfSeveralGenerations destroys a node that has synced more files than one replica group takes,
// after the pool has doubled. The readers run on the new nodes.
func TestProducerOfSeveralGenerations(t *testing.T) {
	if *cycleCount == 1 {
		t.Skip("syncs 4,500 files; set -cycles above 1")
	}
	t.Parallel()
	s := newStore(t, 0, [][]string{{"--label", "role=producer"}})
	s.addNodes(3)
	cluster, gate := s.pool.Client, filepath.Join(t.TempDir(), "gate")
	build := cluster.SubmitProgram(`
def produce(index):
    artifacts = [sync_artifact(write_artifact("%d %d" % (index, number))) for number in range(100)]
    [print(artifact.digest) for artifact in artifacts]
    return artifacts
def verify(index, artifacts):
    return [read_artifact(artifact) for artifact in artifacts] == ["%d %d" % (index, number) for number in range(100)]
def main():
    results = [join_thread(thread) for thread in [spawn_thread(produce, index, labels = {"role": "producer"}) for index in range(45)]]
    run_command(["sh", "-c", "until test -e %s; do sleep 0.1; done" % get_param("gate")])
    return all([join_thread(thread) for thread in [spawn_thread(verify, index, artifacts, labels = {"role": "reader"}) for index, artifacts in enumerate(results)]])
`, "gate="+gate)
	harness.WaitUntil(t, "all artifacts are synced", func() bool { return len(readLog(t, cluster, build)) == 4500 })
	for _, line := range readLog(t, cluster, build) {
		s.digests = append(s.digests, line.Text)
	}
	for range 4 {
		node := s.pool.AddNode("--label", "role=reader")
		s.domains[node.Name] = node.Name
	}
	s.pool.WaitUntilHealthy()
	s.pool.Nodes[0].KillProcess()
	faultTime := time.Now()
	s.checkDownloads()
	s.waitForReplicas(faultTime)
	require.NoError(t, os.WriteFile(gate, nil, 0o644))
	ended := cluster.WaitForBuild(build)
	require.Equal(t, "true", string(ended.Result), ended.Error)
	t.Log(s.totals)
}
