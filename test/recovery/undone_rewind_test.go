package recovery_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// A thread that goes back to the command of produce_log omits its send, but diverges only at its next ordered call or its return.
const undoneRewindPrelude = artifactLossPrelude + attemptCountFunction + `
def produce_log():
    log = produce_random()
    if count_attempts() == 1:
        send_message(get_current_thread(), "downloaded")
    wait_for_loss()
    return log
def consume():
    return join_thread(spawn_thread(work, labels = PRODUCER, retries = RETRY_COUNT))
`

// runWithLostOutputs starts the function work of source, and wipes its node while it is in wait_for_loss.
func runWithLostOutputs(t *testing.T, source string) (cluster *harness.Cluster, build string) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	cluster, directory := harness.StartCluster(t, 4), t.TempDir()
	build = cluster.SubmitProgram(undoneRewindPrelude+source, "directory="+directory)
	cluster.WaitForLog(build, "ready")
	wipeProducer(t, cluster, directory)
	return cluster, build
}

func TestJoinOfAnUndoneRunCollectsNoFailure(t *testing.T) {
	cluster, build := runWithLostOutputs(t, `
RETRY_COUNT = 0
def run_tests():
    fail("a test has failed")
def work():
    tests = spawn_thread(run_tests, labels = CONSUMER)
    if read_artifact(produce_log(), check = False) != None:
        join_thread(tests, check = False)
`)
	e2e.RequireFailure(t, cluster.WaitForBuild(build), "a test has failed")
}

func TestLineOfAnUndoneRunIsNotPrintedAgain(t *testing.T) {
	cluster, build := runWithLostOutputs(t, `
RETRY_COUNT = 0
def work():
    read_artifact(produce_log(), check = False)
    print("uploaded")
    print("uploaded")
`)
	e2e.RequireResult(t, `null`, cluster.WaitForBuild(build))
	require.Equal(t, 2, strings.Count(cluster.RunAllstop("logs", build).RequireSuccess(t), "uploaded"))
}

func TestFailureAfterARewindUsesARetry(t *testing.T) {
	cluster, build := runWithLostOutputs(t, `
RETRY_COUNT = 1
def work():
    package = produce_random()
    if count_attempts() == 2:
        fail("transient failure")
    send_message(get_current_thread(), "checked")
    wait_for_loss()
    return read_artifact(package, check = False) != None
`)
	e2e.RequireResult(t, `true`, cluster.WaitForBuild(build))
}

func TestRewindIsUndoneAfterItsLastRetry(t *testing.T) {
	cluster, build := runWithLostOutputs(t, `
RETRY_COUNT = 2
def work():
    send_message(get_current_thread(), 0)
    log = produce_random()
    if count_attempts() > 1:
        fail("permanent failure")
    for number in [1, 2]:
        send_message(get_current_thread(), number)
    first = receive_message()
    wait_for_loss()
    return [first, receive_message(), read_artifact(log, check = False), receive_message(), receive_message(timeout_ms = 0), count_attempts()]
`)
	e2e.RequireResult(t, `[0, 1, null, 2, null, 5]`, cluster.WaitForBuild(build))
}

func TestDivergenceAfterARewindUsesARetry(t *testing.T) {
	for name, statement := range map[string]string{"call": `send_message(get_current_thread(), "failed")`, "return": "return None"} {
		t.Run(name, func(t *testing.T) {
			cluster, build := runWithLostOutputs(t, `
RETRY_COUNT = 1
def work():
    package = produce_random()
    if count_attempts() == 2:
        `+statement+`
    send_message(get_current_thread(), "passed")
    wait_for_loss()
    return read_artifact(package, check = False) != None
`)
			e2e.RequireResult(t, `true`, cluster.WaitForBuild(build))
		})
	}
}

func TestRetryKeepsTheUndoUntilANewEffect(t *testing.T) {
	for name, statement := range map[string]string{"no effect": "pass", "repeated effect": "spawn_thread(do_nothing, labels = CONSUMER)"} {
		t.Run(name, func(t *testing.T) {
			cluster, build := runWithLostOutputs(t, `
RETRY_COUNT = 2
def do_nothing():
    pass
def work():
    for number in range(3):
        send_message(get_current_thread(), number)
    save_checkpoint()
    log = produce_random()
    `+statement+`
    first = receive_message()
    if count_attempts() > 1:
        fail("permanent failure")
    second = receive_message()
    wait_for_loss()
    return [first, second, read_artifact(log, check = False), receive_message(), receive_message(timeout_ms = 0), count_attempts()]
`)
			e2e.RequireResult(t, `[0, 1, null, 2, null, 5]`, cluster.WaitForBuild(build))
		})
	}
}

func TestFailureAfterTheCallThatFoundTheLossIsNotUndone(t *testing.T) {
	for name, testCase := range map[string]struct{ retryCount, statement string }{
		"retry":                 {"1", `fail("transient failure") if count_attempts() == 2 else send_message(get_current_thread(), "tested")`},
		"omitted time":          {"0", `get_time_ms() if count_attempts() == 1 else None`},
		"omitted time in retry": {"1", `[get_time_ms, fail, list][count_attempts() - 1]()`},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, build := runWithLostOutputs(t, `
RETRY_COUNT = `+testCase.retryCount+`
def work():
    report = produce_random()
    `+testCase.statement+`
    wait_for_loss()
    if read_artifact(report, check = False) != None:
        fail("the report has failed tests")
`)
			e2e.RequireFailure(t, cluster.WaitForBuild(build), "the report has failed tests")
		})
	}
}

func TestUndoRestoresTheRetries(t *testing.T) {
	cluster, build := runWithLostOutputs(t, `
RETRY_COUNT = 2
def work():
    produce_random()
    send_message(get_current_thread(), count_attempts() in [2, 3, 4])
    wait_for_loss()
    save_checkpoint()
    fail("run %d has failed" % count_attempts())
`)
	// Runs 2 to 4 diverge, and runs 5 to 7 follow the checkpoint.
	e2e.RequireFailure(t, cluster.WaitForBuild(build), "run 7 has failed")
}

func TestRetryOfARewindDoesNotSendADivergentMessage(t *testing.T) {
	cluster, build := runWithLostOutputs(t, `
RETRY_COUNT = 1
def work():
    send_message(get_current_thread(), "version")
    log = produce_random()
    if count_attempts() > 1:
        send_message(get_current_thread(), "error")
        fail("permanent failure")
    print(receive_message())
    wait_for_loss()
    return [read_artifact(log, check = False), receive_message(timeout_ms = 0)]
`)
	e2e.RequireResult(t, `[null, null]`, cluster.WaitForBuild(build))
}
