package recovery_test

import (
	"path/filepath"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// flakyProgram's task fails after its effects until the marker file exists. Its first failure creates that file.
const flakyProgram = `
DIRECTORY = get_param("directory")
def record(name):
    return run_command(["sh", "-c", "cd %s; echo ran >> %s; wc -l < %s" % (DIRECTORY, name, name)]).stdout
def double(value):
    return 2 * value
def task(parent):
    record("before")
    print("checkpoint")
    save_checkpoint()
    run_count = record("after")
    first = receive_message()
    child = spawn_thread(double, first)
    send_message(parent, run_count if get_param("diverge", False) else (first, get_time_ms()))
    print("sent")
    second = receive_message()
    run_command(["sh", "-c", "cd %s; test -e marker || { touch marker; exit 1; }" % DIRECTORY])
    print("finished")
    return [join_thread(child), second, receive_message()]
def main():
    thread = spawn_thread(task, get_current_thread(), retries = get_param("retries", 0))
    for value in [1, 2, 3]:
        send_message(thread, value)
    result = join_thread(thread)
    return [result, receive_message()[0], receive_message(timeout_ms = 100, default = "no repeat")]
`

const cleanResult = `[[2, 2, 3], 1, "no repeat"]`

func requireOneRestart(t *testing.T, cluster *harness.Cluster, build, directory string) {
	t.Helper()
	e2e.RequireResult(t, cleanResult, cluster.WaitForBuild(build))
	require.Equal(t, "ran\n", e2e.ReadFile(filepath.Join(directory, "before")))
	require.Equal(t, "ran\nran\n", e2e.ReadFile(filepath.Join(directory, "after")))
	log := cluster.RunAllstop("logs", build).RequireSuccess(t)
	require.Equal(t, []string{"checkpoint", "sent", "finished"}, regexp.MustCompile(`(?m)\w+$`).FindAllString(log, -1))
}

func TestRestartFromCheckpoint(t *testing.T) {
	shared := harness.StartCluster(t, 4)
	t.Run("clean run", func(t *testing.T) {
		directory := t.TempDir()
		e2e.CreateFile(t, filepath.Join(directory, "marker"))
		e2e.RequireResult(t, cleanResult, shared.WithTest(t).RunProgram(flakyProgram, "directory="+directory))
	})
	t.Run("retries", func(t *testing.T) {
		cluster, directory := shared.WithTest(t), t.TempDir()
		requireOneRestart(t, cluster, cluster.SubmitProgram(flakyProgram, "directory="+directory, "retries=1"), directory)
	})
	t.Run("restart command", func(t *testing.T) {
		cluster, directory := shared.WithTest(t), t.TempDir()
		s := e2e.LaunchProgram(t, cluster, flakyProgram, map[string]string{"directory": directory})
		stopped := s.RequireStop()
		require.Equal(t, "exception", stopped.Reason)
		snapshot := s.RequireSnapshot()
		require.Equal(t, "failed", e2e.FindThread(t, snapshot, "task").Activity)
		cluster.RunAllstop("restart", snapshot.Build, strconv.Itoa(stopped.ThreadId)).RequireSuccess(t)
		s.ResumeBuild(stopped.ThreadId)
		requireOneRestart(t, cluster, snapshot.Build, directory)
	})
	t.Run("divergence", func(t *testing.T) {
		build := shared.WithTest(t).RunProgram(flakyProgram, "directory="+t.TempDir(), "retries=1", "diverge=true")
		e2e.RequireFailure(t, build, "diverged", `earlier: send_message(thread 1, "1\n")`, `send_message(thread 1, "2\n")`)
	})
}

func TestRestartedThreadIsNotShownBeforeItsCheckpoint(t *testing.T) {
	const source = `
def main():
    for index in range(5000000):
        pass
    save_checkpoint()
    print("saved")
    receive_message()
`
	cluster := harness.StartCluster(t, 3)
	build := cluster.SubmitProgram(source)
	cluster.WaitForLog(build, "saved")
	cluster.RunAllstop("restart", build, "1").RequireSuccess(t)
	// The replay takes several times as long.
	time.Sleep(100 * time.Millisecond)
	cluster.RunAllstop("pause", build).RequireSuccess(t)
	var snapshot dapclient.Snapshot
	harness.WaitUntil(t, "the stop is complete", func() bool {
		snapshot = harness.DecodeJSON[dapclient.Snapshot](t, cluster.RunAllstop("refresh", build, "--json").RequireSuccess(t))
		return snapshot.Complete
	})
	require.Equal(t, 2, snapshot.Threads[0].Attempt)
	require.GreaterOrEqual(t, snapshot.Threads[0].Frames[0].Line, dapclient.FindLine(source, "save_checkpoint"))
}
