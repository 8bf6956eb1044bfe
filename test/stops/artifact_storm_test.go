package stops_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

func TestStormAfterSmallArtifactsIsOneEpoch(t *testing.T) {
	harness.SkipUnlessLong(t)
	const threadCount, stormCount = 40, 5
	s := e2e.LaunchProgram(t, harness.StartCluster(t, 4), `
def run_worker(parent, artifact):
    while True:
        send_message(parent, read_artifact(artifact))
        sleep_until_ms(receive_message())
        read_artifact(artifact)
        read_artifact(write_artifact("content"))
        pass  # break
def main():
    artifact = write_artifact("input")
    workers = [spawn_thread(run_worker, get_current_thread(), artifact) for _ in range(40)]
    while True:
        [receive_message() for _ in workers]
        deadline_ms = get_time_ms() + 500
        [send_message(worker, deadline_ms) for worker in workers]
`, nil)
	wholeCount := 0
	for hitCount := 0; hitCount < stormCount*threadCount; s.ResumeBuild(1) {
		stopped := s.RequireStop()
		if hitCount%threadCount == 0 && stopped.HitCount < threadCount {
			harness.RequireSplitCause(s.Context, t, s.Client, stopped, false)
		}
		if stopped.HitCount == threadCount {
			wholeCount++
		}
		hitCount += stopped.HitCount
	}
	require.Greater(t, wholeCount, stormCount/2)
}
