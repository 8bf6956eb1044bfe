package recovery_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

func TestDrainKeepsElapsedTimeOfAWait(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	const source = `
def measure_wait(parent):
    start_ms = get_time_ms()
    send_message(parent, "started")
    %s
    return get_time_ms() - start_ms

def main():
    thread = spawn_thread(measure_wait, get_current_thread())
    receive_message()
    sleep_ms(6000)
    breakpoint()
    return join_thread(thread)
`
	for name, statement := range map[string]string{"receive": "receive_message(timeout_ms = 12000)", "sleep": "sleep_ms(12000)"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, 4, "--controllers", "1")
			s := e2e.LaunchProgram(t, cluster, fmt.Sprintf(source, statement), nil)
			s.RequireStop()
			snapshot := s.RequireCompleteSnapshot(cluster)
			s.ResumeBuild(1)
			cluster.RunAllstop("drain", e2e.FindThread(t, snapshot, "measure_wait").Node).RequireSuccess(t)
			build := cluster.WaitForBuild(snapshot.Build)
			require.Equal(t, "succeeded", build.State, build.Error)
			elapsedMs := harness.DecodeJSON[int](t, build.Result)
			require.Greater(t, elapsedMs, 11000)
			require.Less(t, elapsedMs, 17500, "a wait that starts again ends after 18000 ms")
		})
	}
}

func TestRetryDoesNotRepeatASleepUntilAPastDeadline(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	build := harness.StartCluster(t, 3, "--controllers", "1").RunProgram(`
def fail_after_deadline(parent, deadline_ms):
    sleep_ms(max(deadline_ms - get_time_ms(), 0))
    send_message(parent, "ready")
    if run_command(["mkdir", get_param("marker")], check = False).exit_code == 0:
        fail("first attempt")
    return get_time_ms() - deadline_ms

def main():
    return join_thread(spawn_thread(fail_after_deadline, get_current_thread(), get_time_ms() + 10000, retries = 1))
`, "marker="+harness.CreateSearchableDirectory(t)+"/marker")
	require.Equal(t, "succeeded", build.State, build.Error)
	require.Less(t, harness.DecodeJSON[int](t, build.Result), 9000, "milliseconds after the deadline")
}
