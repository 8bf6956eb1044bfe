package recovery_test

import (
	"testing"

	"allstop/test/harness/e2e"
)

// The poll of repeat_poll times out before the rewind, and has another timeout after it.
const changedPollSource = `
RETRY_COUNT = 0
def send_value(parent):
    wait_for_file(get_param("directory") + "/polled")
    send_message(parent, 7)
def produce_outputs():
    spawn_thread(send_value, get_current_thread(), labels = CONSUMER)
    return run_command(["sh", "-c", "echo ok > status; head -c 20 /dev/urandom > log"], outputs = ["status", "log"]).outputs
def repeat_poll():
    if receive_message(timeout_ms = 0 if count_attempts() == 1 else 600000) != None:
        fail("the poll has another result")
    run_command(["touch", get_param("directory") + "/polled"])
    if RECEIVES_MESSAGE:
        receive_message()
    wait_for_loss()
`

const separateReadsSource = changedPollSource + `
def work():
    outputs = produce_outputs()
    read_artifact(outputs["status"])
    repeat_poll()
    return len(read_artifact(outputs["log"]))
`

// Both reads have the same stack.
const readLoopSource = changedPollSource + `
def work():
    outputs = produce_outputs()
    for name in ["status", "log"]:
        read_artifact(outputs[name])
        if name == "status":
            repeat_poll()
`

func TestChangedPollAfterAnEarlierReadRepeatsItsResult(t *testing.T) {
	cluster, build := runWithLostOutputs(t, "RECEIVES_MESSAGE = False"+separateReadsSource)
	expectKnownFailure(t, cluster, build, "threads-37", "the poll has another result")
}

func TestChangedPollAfterAnEarlierReadDoesNotUndoARewind(t *testing.T) {
	cluster, build := runWithLostOutputs(t, "RECEIVES_MESSAGE = True"+separateReadsSource)
	expectKnownFailure(t, cluster, build, "threads-38", "artifact is lost")
}

func TestChangedPollInAReadLoopRepeatsItsResult(t *testing.T) {
	cluster, build := runWithLostOutputs(t, "RECEIVES_MESSAGE = False"+readLoopSource)
	expectKnownFailure(t, cluster, build, "threads-37", "the poll has another result")
}

func TestChangedPollInAReadLoopDoesNotUndoARewind(t *testing.T) {
	cluster, build := runWithLostOutputs(t, "RECEIVES_MESSAGE = True"+readLoopSource)
	expectKnownFailure(t, cluster, build, "threads-38", "artifact is lost")
}

func TestOmittedPollDoesNotAnswerAReceiveAfterAReadOnAnotherLine(t *testing.T) {
	cluster, build := runWithLostOutputs(t, "RECEIVES_MESSAGE = False"+changedPollSource+`
def work():
    outputs = produce_outputs()
    is_first_attempt = count_attempts() == 1
    if is_first_attempt:
        receive_message(timeout_ms = 0)
    wait_for_loss()
    if is_first_attempt:
        read_artifact(outputs["log"])
    else:
        read_artifact(outputs["log"])
    run_command(["touch", get_param("directory") + "/polled"])
    return receive_message(timeout_ms = 600000)
`)
	e2e.RequireResult(t, "7", cluster.WaitForBuild(build))
}
