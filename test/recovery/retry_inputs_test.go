package recovery_test

import (
	"testing"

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

func TestRetryMayOmitAPollBeforeAnotherInput(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	cluster := harness.StartCluster(t, 4)
	for name, expression := range map[string]string{"receive": "receive_message(timeout_ms = 600000)", "time": "get_time_ms()"} {
		t.Run(name, func(t *testing.T) {
			build := cluster.SubmitProgram(attemptCountFunction+`
def work(parent):
    is_first_attempt = count_attempts() == 1
    send_message(parent, "started")
    if is_first_attempt:
        receive_message(timeout_ms = 0)
    run_command(["touch", get_param("directory") + "/polled"])
    send_message(parent, `+expression+`)
    sleep_ms(50)
    if is_first_attempt:
        fail("transient failure")
def main():
    worker = spawn_thread(work, get_current_thread(), retries = 1)
    wait_for_file(get_param("directory") + "/polled")
    send_message(worker, "job")
    join_thread(worker)
`+e2e.WaitForFileFunction, "directory="+t.TempDir())
			e2e.RequireResult(t, `null`, cluster.WithTest(t).WaitForBuild(build))
		})
	}
}

func TestRetryMayAddPollsAndTimeReadings(t *testing.T) {
	t.Parallel()
	const source = attemptCountFunction + `
def work(parent):
    attempt = count_attempts()
    polls = [(get_time_ms(), receive_message(timeout_ms = 2))[1] for _ in range(2 * attempt)]
    send_message(parent, get_time_ms())
    if attempt == 1:
        fail("transient failure")
    send_message(parent, "question")
    return [polls, receive_message()]
def main():
    worker = spawn_thread(work, get_current_thread(), retries = 1)
    receive_message(), receive_message()
    send_message(worker, "answer")
    return join_thread(worker)
`
	e2e.RequireResult(t, `[[null, null, null, null], "answer"]`, harness.BorrowCluster(t).RunProgram(source, "directory="+t.TempDir()))
}

func TestRetryThatPollsForAMessageBeforeItsEffectDiverges(t *testing.T) {
	t.Parallel()
	const source = attemptCountFunction + `
def work():
    if count_attempts() == 2:
        for _ in range(20):
            if receive_message(timeout_ms = 1):
                break
        fail("the polls have ended")
    send_message(get_current_thread(), "answer")
    if get_param("receives") == "yes":
        receive_message()
    fail("transient failure")
def main():
    return join_thread(spawn_thread(work, retries = 1))
`
	cluster := harness.BorrowCluster(t)
	for _, receives := range []string{"yes", "no"} {
		result := cluster.RunProgram(source, "directory="+t.TempDir(), "receives="+receives)
		e2e.RequireFailure(t, result, "diverged from its earlier attempt")
	}
}
