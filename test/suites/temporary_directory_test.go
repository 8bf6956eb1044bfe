//go:build linux

package suites_test

import (
	"os"
	"path/filepath"
	"regexp"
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
	unitCopy, invertedCopy := findTemporaryCopy(t, log, "unit"), findTemporaryCopy(t, log, "inverted")
	require.Equal(t, temporaryDirectory, filepath.Dir(unitCopy))
	for path, expected := range map[string]string{unitCopy + "/latest/report": "leak\n", unitCopy + "/empty": "", invertedCopy + "/inverted": "1\n"} {
		content, err := os.ReadFile(path)
		require.NoError(t, err, log)
		require.Equal(t, expected, string(content))
	}
	info, err := os.Stat(unitCopy + "/logs")
	require.NoError(t, err)
	require.Equal(t, os.ModeDir|0o700, info.Mode())
}

// findTemporaryCopy returns the directory that log names as the copy of the TMPDIR of testName.
func findTemporaryCopy(t *testing.T, log, testName string) string {
	match := regexp.MustCompile(testName + `: its TMPDIR on \S+ was copied to (.+)`).FindStringSubmatch(log)
	require.NotNil(t, match, log)
	return match[1]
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
	c.variables = append(c.variables, "TMPDIR="+c.createProject(nil, "true"))
	var tests []scriptTest
	for _, name := range []string{"first", "second", "third"} {
		tests = append(tests, scriptTest{name: name, script: "! echo " + name + ` >>"$TMPDIR/log"`})
	}
	_, log := c.runOnPool(c.createCMakeProject("", "", tests...))
	for _, test := range tests {
		content, err := os.ReadFile(findTemporaryCopy(t, log, test.name) + "/log")
		require.NoError(t, err, log)
		require.Equal(t, test.name+"\n", string(content))
	}
}

func TestUnreadableTemporaryFileDoesNotEndTheCopy(t *testing.T) {
	c := newRootClientComparison(t)
	c.variables = append(c.variables, "TMPDIR="+c.createProject(nil, "true"))
	const script = `(umask 777; : >"$TMPDIR/denied"; mkdir "$TMPDIR/locked"); ! echo leak >"$TMPDIR/report"`
	_, log := c.runOnPool(c.createCMakeProject("", "", scriptTest{name: "unit", script: script}))
	require.Contains(t, log, "not all files that it left in TMPDIR were copied")
	require.FileExists(t, findTemporaryCopy(t, log, "unit")+"/report", log)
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
