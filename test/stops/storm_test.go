package stops_test

import (
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// The timers of a stalled node fire together with its directive. Its threads differ in the step at
// which the interpreter next polls, and that falls between the sleep and the breakpoint for most.
func TestStalledNodeJoinsTheStorm(t *testing.T) {
	const threadCount = 600
	cluster := harness.StartCluster(t, 3)
	s := e2e.LaunchProgram(t, cluster, `
def work(index, parent):
    send_message(parent, None)
    deadline = receive_message()
    [None for _ in range(index % 100)]
    send_message(parent, None)
    sleep_until_ms(deadline)
    [None for _ in range(60)]
    return 1  # break
def main():
    threads = [spawn_thread(work, index, get_current_thread()) for index in range(600)]
    [receive_message() for _ in threads]
    deadline = get_time_ms() + 700
    [send_message(thread, deadline) for thread in threads]
    [receive_message() for _ in threads]
    print("sleeping")
    return len([join_thread(thread) for thread in threads])
`, nil)
	stalled := cluster.ListMembers()[len(cluster.ListMembers())-1].Name
	for isStopped := false; !isStopped; {
		event, err := s.WaitForEvent(s.Context, "output", "stopped")
		require.NoError(t, err)
		if isStopped = event.Event == "stopped"; strings.Contains(string(event.Body), "sleeping") {
			cluster.SendSignal(stalled, syscall.SIGSTOP)
		}
	}
	cluster.SendSignal(stalled, syscall.SIGCONT)
	hitCount := 0
	for _, thread := range s.RequireCompleteSnapshot(cluster).Threads {
		if thread.Hit {
			hitCount++
		}
	}
	require.Equal(t, threadCount, hitCount)
	s.ResumeBuild(1)
	e2e.RequireResult(t, "600", s.RequireEnd())
}
