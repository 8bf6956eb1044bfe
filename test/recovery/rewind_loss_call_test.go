package recovery_test

import (
	"testing"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
	"allstop/test/harness/knownbug"
)

// Only the first run of work makes the call firstRunCall.
func formatOmittingProgram(firstRunCall, lastStatement string) string {
	return `
RETRY_COUNT = 0
def work():
    self = get_current_thread()
    report = produce_random()
    if count_attempts() == 1:
        ` + firstRunCall + `
    wait_for_loss()
    ` + lastStatement + "\n"
}

func TestFailureAfterTheLossIsNotUndoneDespiteAnOmittedCall(t *testing.T) {
	for name, call := range map[string]string{"poll": "receive_message(timeout_ms = 0)", "send": "send_message(self, 1)"} {
		t.Run(name, func(t *testing.T) {
			cluster, build := runWithLostOutputs(t, formatOmittingProgram(call, `read_artifact(report, check = False) and fail("the report has failed tests")`))
			e2e.RequireFailure(t, cluster.WaitForBuild(build), "the report has failed tests")
		})
	}
}

func TestFailureAfterAnotherReadOfTheReplacedOutputIsNotUndone(t *testing.T) {
	cluster, build := runWithLostOutputs(t, `
RETRY_COUNT = 0
def work():
    report = produce_random()
    if count_attempts() > 1 and read_artifact(report):
        fail("the report has failed tests")
    get_time_ms()
    wait_for_loss()
    read_artifact(report, check = False)
`)
	e2e.RequireFailure(t, cluster.WaitForBuild(build), "the report has failed tests")
}

func TestRewoundThreadMayOmitAPoll(t *testing.T) {
	cluster, build := runWithLostOutputs(t, formatOmittingProgram("receive_message(timeout_ms = 0)",
		"return send_message(self, report) or len(read_artifact(receive_message()))"))
	e2e.RequireResult(t, "20", cluster.WaitForBuild(build))
}

func TestRewindThatOmitsAReceivedMessageIsUndone(t *testing.T) {
	for name, testCase := range map[string]struct{ statement, expected string }{
		"end":        {"pass", "1"},
		"checkpoint": {"save_checkpoint(); return [received, receive_message(timeout_ms = 0)]", "[1, null]"},
		"send":       {"send_message(get_current_thread(), 2)", "1"},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, build := runWithLostOutputs(t, `
RETRY_COUNT = 0
def work():
    send_message(get_current_thread(), 1)
    report = produce_random()
    received = receive_message() if count_attempts() == 1 else None
    wait_for_loss()
    read_artifact(report, check = False)
    `+testCase.statement+`
    return received
`)
			e2e.RequireResult(t, testCase.expected, cluster.WaitForBuild(build))
		})
	}
}

func TestPollsAfterAnEarlierReadRepeatTheirResults(t *testing.T) {
	cluster, build := runWithLostOutputs(t, `
RETRY_COUNT = 0
def send_value(parent):
    wait_for_file(get_param("directory") + "/polled")
    send_message(parent, 7)
def work():
    spawn_thread(send_value, get_current_thread(), labels = CONSUMER)
    outputs = run_command(["sh", "-c", "echo ok > status; head -c 20 /dev/urandom > log"], outputs = ["status", "log"]).outputs
    read_artifact(outputs["status"])
    received = [receive_message(timeout_ms = 0)]
    run_command(["touch", get_param("directory") + "/polled"])
    if received == [None]:
        received.append(receive_message())
    wait_for_loss()
    return [received, len(read_artifact(outputs["log"]))]
`)
	e2e.RequireResult(t, "[[null, 7], 20]", cluster.WaitForBuild(build))
}

func TestFailureAfterTheReadOfAFallbackOutputIsNotUndone(t *testing.T) {
	cluster, build := runWithLostOutputs(t, formatOmittingProgram(`receive_message(timeout_ms = 0)
    else:
        report = produce("echo failed > out")`, `read_artifact(report, check = False) and fail("the report has failed tests")`))
	e2e.RequireFailure(t, cluster.WaitForBuild(build), "the report has failed tests")
}

func TestLaterReceiveDoesNotRepeatAnOmittedPoll(t *testing.T) {
	for name, expression := range map[string]string{
		"blocking before the loss": "[receive_message(), len(read_artifact(report))]",
		"timeout after the loss":   "reversed([len(read_artifact(report)), receive_message(timeout_ms = 600000)])",
	} {
		t.Run(name, func(t *testing.T) {
			cluster, build := runWithLostOutputs(t, `
RETRY_COUNT = 0
def send_value(parent):
    wait_for_file(get_param("directory") + "/go")
    send_message(parent, 7)
def work():
    spawn_thread(send_value, get_current_thread(), labels = CONSUMER)
    report = produce_random()
    if count_attempts() == 1:
        receive_message(timeout_ms = 0)
    wait_for_loss()
    return `+expression+"\n")
			e2e.RequireResult(t, "[7, 20]", cluster.WaitForBuild(build))
		})
	}
}

// The loop finds the loss in its second iteration, and its first one fails if it is repeated.
const logLoopSource = `
RETRY_COUNT = 0
def work():
    logs = [produce("head -c 20 /dev/urandom > out #" + suffix) for suffix in SUFFIXES]
    for index, log in enumerate(logs):
        read_artifact(log, check = False)
        if index == 0 and count_attempts() > 1:
            fail("the directory exists")
        get_time_ms()
        wait_for_loss()
    return "done"
`

// expectKnownFailure requires that build fails with message, which shows the open bug id.
func expectKnownFailure(t *testing.T, cluster *harness.Cluster, build, id, message string) {
	t.Helper()
	ended := cluster.WaitForBuild(build)
	if ended.State != "succeeded" {
		e2e.RequireFailure(t, ended, message)
	}
	knownbug.ExpectFailure(t, id, "succeeded", ended.State)
}

func TestEarlierIterationDoesNotCommitARewind(t *testing.T) {
	cluster, build := runWithLostOutputs(t, `SUFFIXES = ["0", "1"]`+logLoopSource)
	expectKnownFailure(t, cluster, build, "threads-25", "the directory exists")
}

func TestEarlierIterationOverEqualCommandsDoesNotCommitARewind(t *testing.T) {
	cluster, build := runWithLostOutputs(t, `SUFFIXES = ["0", "0"]`+logLoopSource)
	expectKnownFailure(t, cluster, build, "threads-25", "the directory exists")
}

func TestEarlierReadOfAnotherOutputDoesNotCommitARewind(t *testing.T) {
	cluster, build := runWithLostOutputs(t, `
RETRY_COUNT = 0
def work():
    outputs = run_command(["sh", "-c", "echo 1.0 > version; head -c 20 /dev/urandom > log"], outputs = ["version", "log"]).outputs
    read_artifact(outputs["version"])
    if count_attempts() > 1:
        fail("the directory exists")
    get_time_ms()
    wait_for_loss()
    read_artifact(outputs["log"], check = False)
`)
	expectKnownFailure(t, cluster, build, "threads-32", "the directory exists")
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
			expectKnownFailure(t, cluster, build, "threads-33", "diverged")
		})
	}
}
