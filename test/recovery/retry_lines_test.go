package recovery_test

import (
	"fmt"
	"regexp"
	"slices"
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

// batchProgram prints its lines in a loop in the first attempt. The second runs %s there instead, and prints them afterwards.
const batchProgram = `
def print_batch(batch):
    for text in batch:
        print(text)
    batch.clear()
def compile():
    attempt, batch = count_attempts(), []
    for index in range(3):
        batch.append("line_" + str(index))
        if attempt == 1:
            print_batch(batch)
        else:
            %s
    print_batch(batch)
    if attempt == 1:
        fail("transient failure")
`

func TestRetryPrintsNoLineAgainFromAnotherCaller(t *testing.T) {
	require.Equal(t, []string{"line_0", "line_1", "line_2"}, listLinesAfterRetry(t, fmt.Sprintf(batchProgram, "pass")))
}

func TestRetryPrintsNoLineAgainFromAnotherCallerAfterACheckpoint(t *testing.T) {
	lines := listLinesAfterRetry(t, fmt.Sprintf(batchProgram, "save_checkpoint()"))
	require.Equal(t, []string{"line_0", "line_1", "line_2"}, lines[:3])
	knownbug.ExpectFailure(t, "threads-7", []string{"line_0", "line_1", "line_2"}, lines)
}

func TestRetryPrintsAnEqualLineThroughAHelperAfterACheckpoint(t *testing.T) {
	for name, statement := range map[string]string{"first line": "pass", "after a repeated line": `warn("line_begin")`} {
		t.Run(name, func(t *testing.T) {
			lines := listLinesAfterRetry(t, `
def warn(text): print(text)
def fetch_library(): warn("line_unsigned")
def compile():
    `+statement+`
    if count_attempts() == 1:
        warn("line_unsigned")
        fail("transient failure")
    continue_as(fetch_library)
`)
			require.Equal(t, []string{"line_unsigned", "line_unsigned"}, slices.DeleteFunc(lines, func(line string) bool { return line == "line_begin" }))
		})
	}
}

func TestRetryPrintsTheLinesOfLaterCheckpoints(t *testing.T) {
	require.Equal(t, []string{"line_a", "line_slow", "line_slow", "line_b", "line_slow"}, listLinesAfterRetry(t, `
def compile():
    attempt = count_attempts()
    for package in ["a", "b"]:
        print("line_" + package)
        for _ in range(3 - attempt):
            print("line_slow")
        if attempt == 1:
            fail("transient failure")
        save_checkpoint()
`))
}

// The messages exceed the size from which the redo steps are spilled.
func TestRetryReceivesLargeMessagesAfterWaitAnyThread(t *testing.T) {
	require.Equal(t, []string{"line_received"}, listLinesAfterRetry(t, `
def send_messages(receiver):
    for _ in range(6):
        send_message(receiver, "x" * 1000000)
def return_none(): return None
def compile():
    other = spawn_thread(return_none)
    spawn_thread(send_messages, get_current_thread())
    save_checkpoint()
    wait_any_thread([other])
    for _ in range(6):
        receive_message()
    if count_attempts() == 1:
        fail("transient failure")
    print("line_received")
`))
}

func TestRetryPrintsAnEqualFirstLineOfAnotherPrint(t *testing.T) {
	require.Equal(t, []string{"line_unsigned", "line_unsigned"}, listLinesAfterRetry(t, `
def fetch_library():
    print("line_unsigned")
def compile():
    if count_attempts() == 1:
        print("line_unsigned")
        fail("transient failure")
    continue_as(fetch_library)
`))
}
