//go:build linux

package suites_test

import "testing"

func TestProgramThatCannotStartIsNoExpectedFailure(t *testing.T) {
	const setupScript = `chmod -x ../not_executable.sh ../skip_code.sh; echo '#!/no/interpreter' >../no_interpreter.sh`
	newComparison(t).requireResultsOfCTest("", setupScript,
		scriptTest{name: "not_executable", properties: "WILL_FAIL ON"}, scriptTest{name: "no_interpreter", properties: "WILL_FAIL ON"},
		scriptTest{name: "skip_code", properties: "SKIP_RETURN_CODE 126"}, scriptTest{name: "control", script: "exit 127", properties: "WILL_FAIL ON"})
}
