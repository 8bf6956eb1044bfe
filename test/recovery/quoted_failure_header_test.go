package recovery_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestFailuresThatQuoteAFailureHeaderAreShown(t *testing.T) {
	harness.SkipUnlessLong(t)
	program := harness.WriteProgram(t, `
def run_case(number):
    run_command(["sh", "-c", "echo \"$0 case-$(($1))\" >&2; exit 1", get_param("prefix"), str(number)])

def main():
    for thread in [spawn_thread(run_case, number) for number in range(3)]:
        join_thread(thread, check = False)
    sleep_ms(500)
`)
	cluster := harness.BorrowCluster(t)
	countShownFailures := func(prefix string) int {
		return strings.Count(cluster.RunAllstop("run", program, "--param", "prefix="+prefix).Stderr, prefix+" case-")
	}
	require.Equal(t, 3, countShownFailures("error:"))
	require.Equal(t, 3, countShownFailures("thread 1 (main) on node-0 failed:"))
}

func TestFailuresThatBeginWithAFailureHeaderAreShown(t *testing.T) {
	harness.SkipUnlessLong(t)
	program := harness.WriteProgram(t, `
def run_case(number):
    fail("%s case-%d" % (get_param("prefix"), number))

def main():
    threads = [spawn_thread(run_case, number) for number in range(3)]
    for thread in threads:
        wait_any_thread([thread])
    join_thread(threads[0])
`)
	cluster := harness.BorrowCluster(t)
	countShownFailures := func(prefix string) int {
		return strings.Count(cluster.RunAllstop("run", program, "--param", "prefix="+prefix).Stderr, prefix+" case-")
	}
	require.Equal(t, 3, countShownFailures("error:"))
	require.Equal(t, 3, countShownFailures("thread 1 (main) on node-0 failed:"))
	require.Equal(t, 3, countShownFailures("thread 1 (main) on node-0 failed: join_thread: thread 2 (run_case) on node-1 failed:"))
}

func TestCollectedFailureThatManyThreadsPassOnIsListedOnce(t *testing.T) {
	harness.SkipUnlessLong(t)
	ended := harness.BorrowCluster(t).RunProgram(`
def compile():
    fail("root cause")
def link(library):
    fail("cannot link: " + join_thread(library, check = False).error)
def main():
    library = spawn_thread(compile)
    for _ in range(10):
        spawn_thread(link, library)
`)
	require.Equal(t, 1, strings.Count(ended.Error, "root cause"), ended.Error)
}

func TestFailureOfAThreadWithANewlineInItsNameIsShownOnce(t *testing.T) {
	harness.SkipUnlessLong(t)
	result := harness.BorrowCluster(t).RunAllstop("run", harness.WriteProgram(t, `
def compile():
    fail("root " + "cause")
def link(library):
    join_thread(library)
def main():
    library = spawn_thread(compile, name = "compile\nlibrary")
    join_thread(spawn_thread(link, library, name = "link\nprogram"), check = False)
`))
	require.Zero(t, result.ExitCode, result.Stderr)
	require.Equal(t, 1, strings.Count(result.Stderr, "FAILED:"), result.Stderr)
	require.Contains(t, result.Stderr, `(compile\nlibrary)`)
	require.Equal(t, 1, strings.Count(result.Stderr, "root cause"), result.Stderr)
}
