//go:build linux

package suites_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness/knownbug"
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
	const script = `cd "$TMPDIR"; mkdir -m 700 logs; echo leak >logs/report; : >empty; ln -s "$TMPDIR/logs" latest; mkfifo pipe; false`
	statuses, log := c.runOnPool(c.createCMakeProject("", "", scriptTest{name: "unit", script: script},
		scriptTest{name: "inverted", script: `echo 1 >"$TMPDIR/inverted"`, properties: "WILL_FAIL TRUE"}))
	require.Equal(t, map[string]string{"unit": "failed", "inverted": "failed"}, statuses, log)
	require.Contains(t, log, "unit: it ran on node-")
	for name, expected := range map[string]string{"latest/report": "leak\n", "empty": "", "inverted": "1\n"} {
		content, err := os.ReadFile(temporaryDirectory + "/" + name)
		require.NoError(t, err, log)
		require.Equal(t, expected, string(content))
	}
	info, err := os.Stat(temporaryDirectory + "/logs")
	require.NoError(t, err)
	require.Equal(t, os.ModeDir|0o700, info.Mode())
}

func TestTemporaryFileOfALabelledTestWithASocketReachesTheClient(t *testing.T) {
	c := newComparison(t)
	temporaryDirectory := c.createProject(nil, "true")
	c.variables = append(c.variables, "TMPDIR="+temporaryDirectory)
	readNumber, _ := startCountingServer(t)
	directory := c.createCMakeProject("", "", scriptTest{name: "unit", script: "echo " + readNumber + `; echo leak >"$TMPDIR/report"`})
	statuses, log := c.runOnPool(directory, "--label", "os=linux")
	require.Equal(t, map[string]string{"unit": "passed"}, statuses, log)
	_, err := os.Stat(temporaryDirectory + "/report")
	knownbug.ExpectFailure(t, "clients-37", true, err == nil)
}

func TestLabelledTestWithASocketPassesBesideAnExistingTemporaryDirectory(t *testing.T) {
	c := newComparison(t)
	c.variables = append(c.variables, "TMPDIR="+c.createProject(nil, "mkdir suite"))
	readNumber, requestCount := startCountingServer(t)
	directory := c.createCMakeProject("", "", scriptTest{name: "unit", script: "echo " + readNumber + `; mkdir -p "$TMPDIR/suite"`})
	statuses, log := c.runOnPool(directory, "--label", "os=linux")
	require.EqualValues(t, 1, requestCount.Load(), log)
	knownbug.ExpectFailure(t, "recheck-7", map[string]string{"unit": "passed"}, statuses)
}
