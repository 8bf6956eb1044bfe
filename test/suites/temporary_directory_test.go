//go:build linux

package suites_test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestTestsShareTheTemporaryDirectoryOfTheUser(t *testing.T) {
	c := newComparison(t)
	temporaryDirectory := c.createProject(map[string]string{"data": "1"}, "mkdir lock nested; touch nested/file")
	c.variables = append(c.variables, "TMPDIR="+temporaryDirectory)
	tests := []scriptTest{
		{name: "reader", script: `cat "$TMPDIR/data"`},
		{name: "nested", script: `cat "$TMPDIR/nested/file"`},
		{name: "lock", script: `! mkdir "$TMPDIR/lock" || ! rmdir "$TMPDIR/lock"`},
		{name: "listing", script: `echo "$TMPDIR"/* | grep -q nested`},
		{name: "writer", script: `echo leak >"$TMPDIR/report"`},
		{name: "private", script: `d=$(mktemp -d); echo 1 >"$d/file"; rm -r "$d"`},
	}
	statuses, log := c.runOnPool(c.createCMakeProject("", "", tests...))
	for _, test := range tests {
		require.Equal(t, "passed", statuses[test.name], "%s\n%s", test.name, log)
	}
	require.FileExists(t, temporaryDirectory+"/report", log)
	require.Contains(t, log, "private: it ran on node-")
}

func TestTemporaryFileOfAFailedTestReachesTheClient(t *testing.T) {
	c := newComparison(t)
	temporaryDirectory := c.createProject(nil, "true")
	c.variables = append(c.variables, "TMPDIR="+temporaryDirectory)
	const script = `cd "$TMPDIR"; mkdir -m 700 logs; echo leak >logs/report; ln -s "$TMPDIR/logs" latest; false`
	directory := c.createCMakeProject("", "", scriptTest{name: "unit", script: script})
	c.runCTest(directory)
	expected := describeTree(t, temporaryDirectory)
	// With a label, the files are those of the run on a node.
	for _, arguments := range [][]string{nil, {"--label", "os=linux"}} {
		harness.RunCommand(t, c.newCommand(temporaryDirectory, "rm", "-r", "logs", "latest")).RequireSuccess(t)
		statuses, log := c.runOnPool(directory, arguments...)
		require.Equal(t, map[string]string{"unit": "failed"}, statuses, log)
		require.Equal(t, expected, describeTree(t, temporaryDirectory), log)
		require.Equal(t, arguments != nil, strings.Contains(log, "1 ran on nodes"), log)
	}
}

func TestTestsFindNoDirectoryOfAllstopInTheTemporaryDirectory(t *testing.T) {
	c := newComparison(t)
	c.variables = append(c.variables, "TMPDIR="+c.createProject(nil, "mkdir empty")+"/empty")
	c.requireStatus("", `test -z "$(ls -A "$TMPDIR")"`, "passed")
}

func TestTemporaryFilesOfAFailedTestDoNotFailLaterRuns(t *testing.T) {
	readNumber, _ := startCountingServer(t)
	for name, script := range map[string]string{
		"stored path": `[ -e "$TMPDIR/config" ] || echo "$TMPDIR" >"$TMPDIR/config"; test -e fixed && test "$(cat "$TMPDIR/config")" = "$TMPDIR"`,
		"socket":      `mkdir -p "$TMPDIR/suite"; test -e fixed && echo ` + readNumber,
	} {
		t.Run(name, func(t *testing.T) {
			c := newComparison(t)
			c.variables = append(c.variables, "TMPDIR="+c.createProject(nil, "true"))
			directory := c.createCMakeProject("", "", scriptTest{name: "unit", script: script})
			for _, expected := range []string{"failed", "passed"} {
				statuses, log := c.runOnPool(directory, "--label", "os=linux")
				require.Equal(t, map[string]string{"unit": expected}, statuses, log)
				require.NoError(t, os.WriteFile(directory+"/data/fixed", nil, 0o644))
			}
		})
	}
}

func TestFailedTestsWithOneTemporaryNameKeepAllReports(t *testing.T) {
	c := newComparison(t)
	temporaryDirectory := c.createProject(nil, "true")
	c.variables = append(c.variables, "TMPDIR="+temporaryDirectory)
	names, tests := []string{"first", "second", "third"}, []scriptTest{}
	for _, name := range names {
		tests = append(tests, scriptTest{name: name, script: "! echo " + name + ` >>"$TMPDIR/log"`})
	}
	_, log := c.runOnPool(c.createCMakeProject("", "", tests...), "--label", "os=linux")
	require.ElementsMatch(t, names, strings.Fields(harness.ReadFile(t, temporaryDirectory+"/log")), log)
}

func TestTemporaryFileOfALabelledTestWithASocketReachesTheClient(t *testing.T) {
	c := newComparison(t)
	temporaryDirectory := c.createProject(nil, "true")
	c.variables = append(c.variables, "TMPDIR="+temporaryDirectory)
	readNumber, _ := startCountingServer(t)
	directory := c.createCMakeProject("", "", scriptTest{name: "unit", script: "echo " + readNumber + `; echo leak >"$TMPDIR/report"`})
	statuses, log := c.runOnPool(directory, "--label", "os=linux")
	require.Equal(t, map[string]string{"unit": "passed"}, statuses, log)
	require.FileExists(t, temporaryDirectory+"/report", log)
}

func TestLabelledTestWithASocketPassesBesideAnExistingTemporaryDirectory(t *testing.T) {
	c := newComparison(t)
	c.variables = append(c.variables, "TMPDIR="+c.createProject(nil, "mkdir suite"))
	readNumber, requestCount := startCountingServer(t)
	directory := c.createCMakeProject("", "", scriptTest{name: "unit", script: "echo " + readNumber + `; mkdir -p "$TMPDIR/suite"`})
	statuses, log := c.runOnPool(directory, "--label", "os=linux")
	require.EqualValues(t, 1, requestCount.Load(), log)
	require.Equal(t, map[string]string{"unit": "passed"}, statuses)
}
