package recovery_test

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
	"allstop/test/harness/knownbug"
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
			require.Contains(t, [][]string{{"line_warning", "line_link"}, {"line_warning", "line_link", "line_warning"}}, lines)
			knownbug.ExpectFailure(t, "storage-7", []string{"line_warning", "line_link", "line_warning"}, lines)
		})
	}
}

func TestRetryWithAnEarlierContinueAsPrintsEachLineOnce(t *testing.T) {
	require.Equal(t, []string{"line_0", "line_1", "line_2"}, listLinesAfterRetry(t, `
def compile_from(first_index, attempt):
    for index in range(first_index, 3):
        print("line_%d" % index)
        if attempt == 2:
            continue_as(compile_from, index + 1, attempt)
def compile():
    compile_from(0, count_attempts())
    fail("transient failure")
`))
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
	require.NotEmpty(t, lines)
	knownbug.ExpectFailure(t, "storage-7", []string{"line_warning", "line_warning"}, lines)
}

func TestRetryPrintsNoLineAgainFromAnotherCaller(t *testing.T) {
	require.Equal(t, []string{"line_0", "line_1", "line_2"}, listLinesAfterRetry(t, `
def print_batch(batch):
    for text in batch:
        print(text)
    batch.clear()
def compile():
    attempt, batch = count_attempts(), []
    for index in range(3):
        batch.append("line_%d" % index)
        if attempt == 1:
            print_batch(batch)
        else:
            save_checkpoint()
    print_batch(batch)
    if attempt == 1:
        fail("transient failure")
`))
}

func TestRetryPrintsNoLineAgainAfterANewLine(t *testing.T) {
	require.Equal(t, []string{"line_0", "line_1", "line_saved"}, listLinesAfterRetry(t, `
def compile():
    attempt = count_attempts()
    print("line_0")
    if attempt == 2:
        save_checkpoint()
        print("line_saved")
    print("line_1")
    if attempt == 1:
        fail("transient failure")
`))
}
