package recovery_test

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// listLinesAfterRetry runs the function compile of source with one retry, and returns the log lines that begin with "line_".
func listLinesAfterRetry(t *testing.T, source string) []string {
	harness.SkipUnlessLong(t)
	t.Parallel()
	cluster := harness.BorrowCluster(t)
	build := cluster.SubmitProgram(attemptCountFunction+source+"def main(): join_thread(spawn_thread(compile, retries = 1))", "directory="+t.TempDir())
	e2e.RequireResult(t, `null`, cluster.WaitForBuild(build))
	return regexp.MustCompile(`line_\w+`).FindAllString(cluster.RunAllstop("logs", build).RequireSuccess(t), -1)
}

func TestRetryPrintsALineWhoseTextAnEarlierAttemptHasPrintedElsewhere(t *testing.T) {
	for name, function := range map[string]string{"direct": "print", "wrapped": "lambda text: print(text)"} {
		t.Run(name, func(t *testing.T) {
			lines := listLinesAfterRetry(t, "write_line = "+function+`
def compile():
    if count_attempts() == 1:
        write_line("line_warning")
        fail("transient failure")
    save_checkpoint()
    write_line("line_link")
    write_line("line_warning")
`)
			require.Equal(t, []string{"line_warning", "line_link", "line_warning"}, lines)
		})
	}
}

func TestRetryPrintsALineThatAnEarlierAttemptHasPrintedInAnotherIteration(t *testing.T) {
	lines := listLinesAfterRetry(t, `
def compile():
    attempt = count_attempts()
    for index in [1, 2]:
        if index == attempt:
            print("line_warning")
        if attempt == 1:
            fail("transient failure")
        save_checkpoint()
`)
	require.Equal(t, []string{"line_warning", "line_warning"}, lines)
}

func TestRetryPrintsNoLineAgainAfterANewLine(t *testing.T) {
	require.Equal(t, []string{"line_0", "line_1", "line_new"}, listLinesAfterRetry(t, `
def compile():
    attempt = count_attempts()
    print("line_0")
    if attempt == 2:
        print("line_new")
    print("line_1")
    if attempt == 1:
        fail("transient failure")
`))
}

func TestRetryPrintsAnEqualLineOfAnotherSite(t *testing.T) {
	require.Equal(t, []string{"line_done", "line_link", "line_done"}, listLinesAfterRetry(t, `
def report_end():
    print("line_done")
def compile():
    if count_attempts() == 1:
        report_end()
        fail("transient failure")
    print("line_link")
    report_end()
`))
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
