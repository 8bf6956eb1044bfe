//go:build linux

package suites_test

import (
	"fmt"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// isOnNode is a condition of the shell.
const isOnNode = "test -d /allstop"

// A quarter of the runs on nodes need the client before they can fail. On the client, only the 60th run fails.
func TestRepetitionCountsNoPassBesideARefusedRun(t *testing.T) {
	c := newComparison(t)
	directory := c.createCMakeProject("", "", scriptTest{name: "unit", script: "if " + isOnNode + `
		then test $(od -An -N1 -tu1 /dev/urandom) -ge 64 || { ls /proc; exit 1; }
		else echo >>runs; test $(wc -l <runs) != 60; fi`})
	statuses, log := c.runOnPool(directory, "--repeat", "until-fail:60", "-j", "1")
	require.Equal(t, map[string]string{"unit": "failed"}, statuses, log)
}

func TestRefusedConfirmationRefutesNoFailure(t *testing.T) {
	c := newComparison(t)
	directory := c.createCMakeProject("", ": >state", scriptTest{name: "unit", script: "if " + isOnNode + "; then test -s state && ls /proc; else echo 1 >state; fi"})
	statuses, log := c.runOnPool(directory)
	require.Equal(t, map[string]string{"unit": "failed"}, statuses, log)
	require.Contains(t, log, "a second run on a node gave no result: it lists the processes")
}

func TestTimeoutAfterManyInterceptedCallsDoesNotStand(t *testing.T) {
	harness.SkipWithoutPrograms(t, "perl")
	const timeoutSeconds = 20
	c := newComparison(t)
	script := fmt.Sprintf(`%s || exit 0; exec perl -e 'stat "." for 0..%d; sleep'`, isOnNode, 1000*timeoutSeconds)
	directory := c.createCMakeProject("", "", scriptTest{name: "unit", script: script, properties: fmt.Sprint("TIMEOUT ", timeoutSeconds)})
	statuses, log := c.runOnPool(directory, "--repeat", "until-fail:2")
	require.Equal(t, map[string]string{"unit": "passed"}, statuses, log)
}

func TestTestGetsNoVariableThatItsUserLacks(t *testing.T) {
	c := newComparison(t)
	c.wrapper = append(c.wrapper, "env", "-u", "PYTHONDONTWRITEBYTECODE")
	c.requirePassesOnNodes(":", map[string]string{"unit": `test -z "${PYTHONDONTWRITEBYTECODE+set}"`})
}

func TestErrorOfATestTellsItsTwoFailedRunsApart(t *testing.T) {
	c := newComparison(t)
	directory := c.createCMakeProject("", "", scriptTest{name: "unit", script: "if " + isOnNode + "; then echo first $((6 * 7)); else echo second $((6 * 8)); fi; exit 3"})
	_, log := c.runOnPool(directory)
	build := regexp.MustCompile(`b-\d+`).FindString(log)
	result := harness.RunCommand(t, c.newCommand(directory, harness.GetBinary(), "wait", build, "--config", c.configPath))
	harness.RequireInOrder(t, result.Stderr, "on (client)", "second 48", "which failed on node-", "first 42")
}

func TestConfirmationDoesNotSeeWhatTheLocalRunHasLeftInTheTemporaryDirectory(t *testing.T) {
	c := newComparison(t)
	c.variables = append(c.variables, "TMPDIR="+c.createProject(nil, "true"))
	const leaveFiles = `set -e; mkdir "$TMPDIR/$name"; echo 1 >"$TMPDIR/$name/log"; echo 2 >"$TMPDIR/$name.log"; `
	statuses, log := c.runOnPool(c.createCMakeProject("", "",
		scriptTest{name: "local", script: "name=local; " + leaveFiles + "! " + isOnNode},
		scriptTest{name: "flaky", script: "name=flaky; " + leaveFiles + "if " + isOnNode + "; then test -e marker; else touch marker; fi"}))
	require.Equal(t, map[string]string{"local": "passed", "flaky": "failed"}, statuses, log)
	require.Contains(t, log, "it then passed on this machine and on a node")
}

func TestLeftoversOfTheLocalRunFailNoTestThatAlwaysFailsOnNodes(t *testing.T) {
	const check = "! " + isOnNode + " || exit 1; "
	c := newComparison(t)
	statuses, log := c.runOnPool(c.createCMakeProject("", "mkdir kept",
		scriptTest{name: "rotate", script: "if test -d rotate; then mv rotate rotate.old; fi; mkdir rotate; " + check},
		scriptTest{name: "fifo", script: "rm -rf fifo; mkdir fifo; " + check + "mkfifo fifo/pipe"},
		scriptTest{name: "link", script: "cat kept/*; " + check + "echo 1 >kept/a; ln kept/a kept/b"}))
	require.Equal(t, map[string]string{"rotate": "passed", "fifo": "passed", "link": "passed"}, statuses, log)
}

func TestRunAfterATimeoutOnANodeHasNoTracer(t *testing.T) {
	c := newComparison(t)
	// A program that mentions the name of the field is released from the tracer.
	script := "! " + isOnNode + ` || exec sleep 100000; while read name value; do case $name in Tra*:) test $value = 0; exit; esac; done </proc/$$/status`
	statuses, log := c.runOnPool(c.createCMakeProject("", "", scriptTest{name: "unit", script: script, properties: "TIMEOUT 8"}))
	require.Equal(t, map[string]string{"unit": "passed"}, statuses, log)
}

// A fixture begins on the client. Its timeout allows 60,000 stops.
func TestTracerOfTheClientReleasesATestWithManySignals(t *testing.T) {
	c := newComparison(t)
	script := `trap : USR1; for index in $(seq 61000); do kill -USR1 $$; done; while read name value; do case $name in Tra*:) test $value = 0; exit; esac; done </proc/$$/status`
	statuses, log := c.runOnPool(c.createCMakeProject("", "", scriptTest{name: "unit", script: script, properties: "TIMEOUT 60 FIXTURES_SETUP fixture"}))
	require.Equal(t, map[string]string{"unit": "passed"}, statuses, log)
}

func TestLabelledTestWritesNoBytecode(t *testing.T) {
	c := newComparison(t)
	c.wrapper = append(c.wrapper, "env", "-u", "PYTHONDONTWRITEBYTECODE")
	statuses, log := c.runOnPool(c.createCMakeProject("", "", scriptTest{name: "unit", script: `test "$PYTHONDONTWRITEBYTECODE" = 1`}), "--label", "os=linux")
	require.Equal(t, map[string]string{"unit": "passed"}, statuses, log)
}
