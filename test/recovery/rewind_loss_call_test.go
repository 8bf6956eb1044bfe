package recovery_test

import (
	"testing"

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

func TestRewoundThreadMayOmitAReceiveBeforeTheLoss(t *testing.T) {
	for name, testCase := range map[string]struct{ expression, expected string }{
		"end":        {`len(read_artifact(report))`, `20`},
		"checkpoint": {`[len(read_artifact(report)), save_checkpoint(), receive_message(), receive_message(timeout_ms = 0)]`, `[20, null, 1, null]`},
		"send":       {`[send_message(get_current_thread(), report), receive_message(), len(read_artifact(receive_message()))]`, `[null, 1, 20]`},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, build := runWithLostOutputs(t, `
RETRY_COUNT = 0
def work():
    send_message(get_current_thread(), 1)
    report = produce_random()
    if count_attempts() == 1:
        receive_message()
    wait_for_loss()
    return `+testCase.expression+"\n")
			e2e.RequireResult(t, testCase.expected, cluster.WaitForBuild(build))
		})
	}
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

func TestEarlierIterationDoesNotCommitARewind(t *testing.T) {
	cluster, build := runWithLostOutputs(t, `SUFFIXES = ["0", "1"]`+logLoopSource)
	e2e.RequireResult(t, `"done"`, cluster.WaitForBuild(build))
}

func TestEarlierIterationOverEqualCommandsDoesNotCommitARewind(t *testing.T) {
	cluster, build := runWithLostOutputs(t, `SUFFIXES = ["0", "0"]`+logLoopSource)
	ended := cluster.WaitForBuild(build)
	if ended.State != "succeeded" {
		e2e.RequireFailure(t, ended, "the directory exists")
	}
	knownbug.ExpectFailure(t, "threads-25", "succeeded", ended.State)
}
