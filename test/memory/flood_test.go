package memory_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

const floodProgram = e2e.WaitForFileFunction + `
def produce(consumer):
    for _ in range(300):
        send_message(consumer, "a" * 100000)

def consume():
    total = 0
    for _ in range(300):
        total += len(receive_message())
    return total

def main():
    print("ready")
    wait_for_file(get_param("path"))
    consumer = spawn_thread(consume)
    spawn_thread(produce, consumer)
    return join_thread(consumer)
`

// The nodes have the heap of a machine with 1 GiB.
func TestFloodingBuildsFailNoBuild(t *testing.T) {
	t.Setenv("GOMAXPROCS", "2")
	t.Setenv("GOMEMLIMIT", "455MiB")
	cluster, path := harness.StartCluster(t, 3), t.TempDir()+"/released"
	neighbor := cluster.SubmitProgram(neighborProgram)
	cluster.WaitForLog(neighbor, "started")
	var builds []string
	for range 40 {
		builds = append(builds, cluster.SubmitProgram(floodProgram, "path="+path))
	}
	for _, build := range builds {
		cluster.WaitForLog(build, "ready")
	}
	e2e.CreateFile(t, path)
	for _, build := range builds {
		if ended := cluster.WaitForBuild(build); ended.State != "succeeded" {
			t.Error(ended.Error)
		}
	}
	killed := cluster.RunAllstop("kill", neighbor, "--json").RequireSuccess(t)
	require.Equal(t, "cancelled", harness.DecodeJSON[struct{ State string }](t, killed).State, killed)
}
