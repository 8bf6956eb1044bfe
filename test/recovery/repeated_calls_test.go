package recovery_test

import (
	"testing"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

func TestRepeatedLineDoesNotCountTowardsTheLogLimit(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	const source = attemptCountFunction + `
def fill_log():
    for _ in range(1023):
        print("x" * 65536)
    fail("run %d has printed all lines" % count_attempts())
def main():
    join_thread(spawn_thread(fill_log, retries = 1))
`
	cluster := harness.StartCluster(t, 3)
	e2e.RequireFailure(t, cluster.WaitForBuild(cluster.SubmitProgram(source, "directory="+t.TempDir())), "run 2 has printed all lines")
}

func TestRetryOnAnotherProcessorRepeatsMathResults(t *testing.T) {
	harness.SkipUnlessLong(t)
	const source = artifactLossPrelude + attemptCountFunction + `
def work():
    attempt = count_attempts()
    # The retry has other arguments, first in fewer calls and then in more.
    for count in [3 - attempt, attempt]:
        if [math.pow(attempt, 2) for _ in range(count)] != [attempt * attempt] * count:
            return "the result of other arguments"
        send_message(get_current_thread(), [get_time_ms(), [math.exp(index / 7) for index in range(300)]])
    wait_for_loss()
    return "repeated" if attempt == 2 else fail("transient failure")
def consume():
    return join_thread(spawn_thread(work, labels = PRODUCER, retries = 1))
`
	cluster, directory := harness.StartCluster(t, 4), t.TempDir()
	build := cluster.SubmitProgram(source, "directory="+directory)
	cluster.WaitForLog(build, "ready")
	// On amd64, this changes the last bit of some results of math.exp.
	t.Setenv("GODEBUG", "cpu.fma=off")
	wipeProducer(t, cluster, directory)
	e2e.RequireResult(t, `"repeated"`, cluster.WaitForBuild(build))
}
