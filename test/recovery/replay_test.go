package recovery_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// Main hits again immediately after each resume, so the build runs for about 2 ms between stops.
func TestRecoveredThreadReplaysWhileTheBuildIsStopped(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 4)
	session := e2e.LaunchProgram(t, cluster, `
def read_repeatedly(parent, artifact):
    size = 0
    for _ in range(1000):
        size += len(read_artifact(artifact))
        for _ in range(1000):
            pass
    send_message(parent, size)
    receive_message()

def main():
    artifact = write_artifact("x" * 70000)
    sync_artifact(artifact)
    spawn_thread(read_repeatedly, get_current_thread(), artifact, name = "reader")
    receive_message()
    while True:
        breakpoint()
`, nil)
	stopped := session.RequireStop()
	snapshot := session.RequireCompleteSnapshot(cluster)
	failedNode := e2e.FindThread(t, snapshot, "reader").Node
	require.NotEqual(t, e2e.FindThread(t, snapshot, "main").Node, failedNode)
	cluster.KillMember(failedNode)

	replayingStopCount := 0
	for {
		session.ResumeBuild(stopped.ThreadId)
		for epoch := stopped.Epoch; stopped.Epoch == epoch; {
			stopped = session.RequireStop()
		}
		snapshot = cluster.InspectBuild(snapshot.Build)
		reader := e2e.FindThread(t, snapshot, "reader")
		if reader.State == "stopped" {
			require.Contains(t, []int{8, 9}, reader.Frames[0].Line, "the line of its last call, or the next")
			frames, err := session.GetStack(session.Context, reader.ID)
			require.NoError(t, err)
			size, err := session.EvaluateExpression(session.Context, frames[0].Id, "size")
			require.NoError(t, err)
			require.Equal(t, "70000000", size)
			return
		}
		if reader.Node != failedNode {
			replayingStopCount++
		}
		require.Less(t, replayingStopCount, 30, "the recovery needs a fraction of a second, and each stop waits 230 ms for it")
	}
}
