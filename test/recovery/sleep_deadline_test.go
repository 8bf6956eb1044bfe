package recovery_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestSleepUntilDeadlineEndsOnTimeAfterDrain(t *testing.T) {
	harness.SkipUnlessLong(t)
	cluster := harness.StartCluster(t, 4)
	build := cluster.SubmitProgram(`
def sleep_until_deadline(parent):
    deadline = get_time_ms() + 8000
    send_message(parent, "started")
    sleep_ms(deadline - get_time_ms())
    return get_time_ms() - deadline

def main():
    thread = spawn_thread(sleep_until_deadline, get_current_thread())
    receive_message()
    sleep_ms(4000)
    print("half elapsed")
    return join_thread(thread)
`)
	cluster.WaitForLog(build, "half elapsed")
	threads := cluster.PauseBuild(build).Threads
	require.Len(t, threads, 2)
	cluster.RunAllstop("resume", build).RequireSuccess(t)
	cluster.RunAllstop("drain", threads[1].Node).RequireSuccess(t)
	result := cluster.WaitForBuild(build)
	require.Equal(t, "succeeded", result.State, result.Error)
	delayMilliseconds := harness.DecodeJSON[int](t, result.Result)
	t.Logf("the sleep ended %d ms after its deadline", delayMilliseconds)
	require.Less(t, delayMilliseconds, 2000)
}
