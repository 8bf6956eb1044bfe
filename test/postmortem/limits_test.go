//go:build linux

package postmortem_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

func TestSummaryCountsTheFailedThreadsThatTheCutOmits(t *testing.T) {
	t.Parallel()
	cluster := harness.BorrowCluster(t)
	build := cluster.SubmitProgram(`def fail_step(index): fail("step %d" % index)
def main():
    for thread in [spawn_thread(fail_step, index) for index in range(1200)]:
        join_thread(thread, check = False)
    fail("the end")
`)
	e2e.RequireFailure(t, cluster.WaitForBuild(build), "the end")
	require.Contains(t, cluster.RunAllstop("inspect", build, "summary").RequireSuccess(t), "1,201 threads failed, of which 1,000 are listed")
}

func TestThreadsThatAreCancelledTogetherKeepTheirRecordings(t *testing.T) {
	t.Parallel()
	const threadCount = 60
	cluster := harness.BorrowCluster(t)
	build := cluster.SubmitProgram(fmt.Sprintf(`def run_worker(parent, content):
    send_message(parent, None)
    receive_message()
def main():
    workers = [spawn_thread(run_worker, get_current_thread(), "d" * 1000000, labels = {"os": "macos"}) for _ in range(%d)]
    [receive_message() for _ in workers]
    [cancel_thread(worker) for worker in workers]
    [join_thread(worker, check = False) for worker in workers]
    fail("the end")
`, threadCount))
	e2e.RequireFailure(t, cluster.WaitForBuild(build), "the end")
	var input strings.Builder
	for index := range threadCount {
		fmt.Fprintln(&input, "thread", index+2)
	}
	command := cluster.NewCommand("debug", "--attach", build)
	command.Stdin = strings.NewReader(input.String())
	require.Equal(t, threadCount, strings.Count(harness.RunCommand(t, command).Stdout, "[past]"))
}
