package recovery_test

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// attemptCountFunction returns 1 in the first attempt, and 2 in the second.
const attemptCountFunction = `
def count_attempts():
    return int(run_command(["sh", "-c", "cd %s; echo >> attempts; wc -l < attempts" % get_param("directory")]).stdout.strip())
`

func TestRetryRepeatsTheMetadataOfACachedCommand(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	const source = attemptCountFunction + `
def compile(parent):
    attempt = count_attempts()
    start_time = get_time_ms()
    result = run_command(["sh", "-c", "echo object > out"], outputs = ["out"], cache = True)
    send_message(parent, (result, start_time, get_time_ms()))
    if attempt == 1:
        run_command(["sh", "-c", "sleep 0.5; exit 1"])
    return run_command(["sh", "-c", "echo object > out"], outputs = ["out"], cache = True).cached
def main():
    is_cached = join_thread(spawn_thread(compile, get_current_thread(), retries = 1))
    return [receive_message()[0].cached, is_cached, receive_message(timeout_ms = 0)]
`
	e2e.RequireResult(t, `[false, true, null]`, harness.StartCluster(t, 3).RunProgram(source, "directory="+t.TempDir()))
}

func TestRetryWithEarlierCheckpointsPrintsEachLineOnce(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	const source = attemptCountFunction + `
def compile():
    attempt = count_attempts()
    for index in range(4):
        print("compiled_%d" % index)
        if attempt == 2:
            save_checkpoint()
    if attempt == 1:
        fail("transient failure")
    print("compiled_0")
def main():
    join_thread(spawn_thread(compile, retries = 1))
`
	cluster := harness.BorrowCluster(t)
	build := cluster.SubmitProgram(source, "directory="+t.TempDir())
	e2e.RequireResult(t, `null`, cluster.WaitForBuild(build))
	require.Equal(t, []string{"compiled_0", "compiled_1", "compiled_2", "compiled_3", "compiled_0"},
		regexp.MustCompile(`compiled_\d`).FindAllString(cluster.RunAllstop("logs", build).RequireSuccess(t), -1))
}
