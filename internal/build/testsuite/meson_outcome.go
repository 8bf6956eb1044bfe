package testsuite

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
)

const (
	mesonSkipCode  = 77
	mesonErrorCode = 99
)

// mesonOutcomeScript prints the result that Meson gives a test. Its input is a line with the index of that test and its
// return code, followed by its stdout.
const mesonOutcomeScript = mesonHarnessScript + `
index, return_code = map(int, sys.stdin.buffer.readline().split())
run, messages = create_runner(tests[index]).runobj, []
async def read_lines():
    for line in sys.stdin.buffer:
        yield mtest.decode(line).replace('\r\n', '\n')
def log_subtest(test, name, result, *_):
    if result.is_bad():
        messages.append(f'{name}: {result.value}')
harness.log_subtest = log_subtest
run.start([])
asyncio.run(run.parse(harness, read_lines()))
run.returncode = return_code
run.complete()
print(json.dumps({'result': run.res.value, 'message': messages[0] if messages else run.additional_error}))
`

// evaluateMesonRun takes the index of the test among all of Meson's in directory.
func evaluateMesonRun(ctx context.Context, directory string, index int, protocol string, details mesonDetails, run *Run) Outcome {
	outcome := Outcome{Status: StatusPassed}
	switch {
	case protocol == "tap" && run.ExitCode == 0 && isPlainTAPSuccess(string(run.Stdout)):
	case details.SplitsOutput:
		return askMesonForOutcome(ctx, directory, index, run)
	case !run.IsSignaled && run.ExitCode == details.ExpectedExitCode:
	case run.ExitCode == mesonSkipCode:
		return Outcome{StatusSkipped, run.describeExit()}
	case run.ExitCode == mesonErrorCode:
		// should_fail does not cover an error.
		return newFailure("%s", run.describeExit())
	default:
		outcome = newFailure("%s", run.describeExit())
	}
	if details.ShouldFail {
		return invertOutcome(outcome)
	}
	return outcome
}

var tapSuccessPattern = regexp.MustCompile(`^ok ([0-9]+)(?: [^#]*(# SKIP(?: .*)?)?)?$`)

// isPlainTAPSuccess reports whether output is a stream of the Test Anything Protocol that passes under all versions of Meson: it has
// only comments, a plan at one end, and numbered cases that have passed or, not all, been skipped. That spares the start of Meson.
func isPlainTAPSuccess(output string) bool {
	var lines []string
	for line := range strings.Lines(strings.TrimPrefix(output, "TAP version 13\n")) {
		if line = strings.TrimSuffix(line, "\n"); line != "" && line[0] != '#' {
			lines = append(lines, line)
		}
	}
	switch plan := "1.." + strconv.Itoa(len(lines)-1); {
	case len(lines) > 1 && lines[0] == plan:
		lines = lines[1:]
	case len(lines) > 1 && lines[len(lines)-1] == plan:
		lines = lines[:len(lines)-1]
	default:
		return false
	}
	hasPassedCase := false
	for index, line := range lines {
		match := tapSuccessPattern.FindStringSubmatch(line)
		if match == nil || match[1] != strconv.Itoa(index+1) {
			return false
		}
		hasPassedCase = hasPassedCase || match[2] == ""
	}
	return hasPassedCase
}

// askMesonForOutcome passes run to Meson's own parser, whose rules differ between its versions.
func askMesonForOutcome(ctx context.Context, directory string, index int, run *Run) Outcome {
	returnCode := run.ExitCode
	if run.IsSignaled {
		returnCode = 128 - run.ExitCode
	}
	var stderr strings.Builder
	command := exec.CommandContext(ctx, "meson", listPythonArguments(mesonOutcomeScript)...)
	command.Dir, command.Stderr = directory, &stderr
	command.Stdin = bytes.NewReader(append([]byte(strconv.Itoa(index)+" "+strconv.Itoa(returnCode)+"\n"), run.Stdout...))
	var answer struct{ Result, Message string }
	output, err := command.Output()
	if err = cmp.Or(err, json.Unmarshal(output, &answer)); err != nil {
		return newFailure("meson cannot evaluate its output: %v: %s", err, strings.TrimSpace(stderr.String()))
	}
	switch answer.Result {
	case "OK":
		return Outcome{Status: StatusPassed}
	case "EXPECTEDFAIL":
		return invertOutcome(Outcome{Status: StatusFailed})
	case "UNEXPECTEDPASS":
		return invertOutcome(Outcome{Status: StatusPassed})
	case "SKIP":
		return Outcome{StatusSkipped, "it has skipped all its cases"}
	}
	return newFailure("%s", cmp.Or(answer.Message, run.describeExit()))
}
