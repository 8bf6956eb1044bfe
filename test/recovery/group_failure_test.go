//go:build linux

package recovery_test

import (
	"fmt"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// ringProgram passes a counter round 20 threads until the file `release` exists. Each thread checks that it gets each round once.
const ringProgram = `
def relay(index, successor):
    expected = index
    while True:
        value = receive_message()
        if value == None:
            send_message(successor, None)
            return 1
        if value != expected:
            fail("got", value, "expected", expected)
        expected += 20
        send_message(successor, value + 1)

def main():
    threads = []
    for index in reversed(range(20)):
        threads.insert(0, spawn_thread(relay, index, threads[0] if threads else get_current_thread()))
    value = 0
    while run_command(["test", "-e", get_param("release")], check = False).exit_code:
        send_message(threads[0], value)
        value = receive_message()
        print("value", value)
    send_message(threads[0], None)
    return len([join_thread(thread) for thread in threads])
`

func TestBuildSurvivesAGroupFailure(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		nodeCount, failedCount int
		// failedFlags and otherFlags are those of the nodes that fail, and of the others.
		failedFlags, otherFlags []string
	}{
		"two nodes":      {4, 2, nil, nil},
		"a zone":         {12, 9, []string{"--label", "zone=a"}, []string{"--label", "zone=b"}},
		"all spot nodes": {12, 9, []string{"--spot"}, nil},
	} {
		for _, isPaused := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, paused %v", name, isPaused), func(t *testing.T) {
				if t.Parallel(); test.nodeCount > 4 {
					harness.SkipUnlessLong(t)
				}
				nodeFlags := make([][]string, test.nodeCount)
				for index := range nodeFlags {
					if nodeFlags[index] = test.otherFlags; index < test.failedCount {
						nodeFlags[index] = test.failedFlags
					}
				}
				pool, releasePath := harness.StartPool(t, nil, nodeFlags), filepath.Join(harness.CreateSearchableDirectory(t), "release")
				build := pool.Client.SubmitProgram(ringProgram, "release="+releasePath)
				if pool.Client.WaitForLog(build, "value 60"); isPaused {
					pool.Client.PauseBuild(build)
				}
				for _, node := range pool.Nodes[:test.failedCount] {
					node.SendSignal(syscall.SIGKILL)
				}
				if isPaused {
					harness.WaitUntil(t, "all threads are stopped on live nodes", func() bool {
						pool.Client.RunAllstop("refresh", build)
						snapshot := pool.Client.InspectBuild(build)
						for _, thread := range snapshot.Threads {
							for _, node := range pool.Nodes[:test.failedCount] {
								snapshot.Complete = snapshot.Complete && thread.Node != node.Name
							}
						}
						require.Len(t, snapshot.Threads, 21)
						return snapshot.Complete
					})
					pool.Client.RunAllstop("resume", build).RequireSuccess(t)
				}
				e2e.CreateFile(t, releasePath)
				e2e.RequireResult(t, "20", pool.Client.WaitForBuild(build))
			})
		}
	}
}
