package stops_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestNodeIsNotBlamedForTheSizeOfABuild(t *testing.T) {
	harness.SkipUnlessLong(t)
	cluster := harness.StartCluster(t, 6)
	build := cluster.SubmitProgram(`
def wait_for_message():
    receive_message()
def main():
    for _ in range(12):
        spawn_thread(wait_for_message)
    last = [spawn_thread(wait_for_message, labels = {"os": "windows"}) for _ in range(200000)][-1]
    send_message(last, None)
    join_thread(last)
    print("spawned")
    receive_message()
`)
	cluster.WaitForLog(build, "spawned")
	for range 6 {
		cluster.RunAllstop("pause", build).RequireSuccess(t)
		cluster.RunAllstop("resume", build).RequireSuccess(t)
	}
	require.NotContains(t, cluster.RunAllstop("nodes").RequireSuccess(t), "impaired")
}
