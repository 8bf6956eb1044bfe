//go:build linux

package suites_test

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/knownbug"
)

// expectStatusMismatch requires expectedStatus from ctest, and marks another status on the pool as the known bug bugID.
func (c *comparison) expectStatusMismatch(bugID, setupScript, script, expectedStatus string) {
	directory := c.createCMakeProject("", setupScript, scriptTest{name: "unit", script: script})
	require.Equal(c.t, map[string]string{"unit": expectedStatus}, c.runCTest(directory))
	statuses, log := c.runOnPool(directory)
	require.Contains(c.t, []string{"passed", "failed"}, statuses["unit"], log)
	c.t.Log(log)
	knownbug.ExpectFailure(c.t, bugID, expectedStatus, statuses["unit"])
}

func TestVariableWithAComposedNameChangesNoOutcome(t *testing.T) {
	c := newComparison(t)
	c.variables = append(c.variables, "STRICT_MODE=1")
	c.expectStatusMismatch("review-1", "", `prefix=STRICT; test -z "$(printenv "${prefix}_MODE")"`, "failed")
}

func TestExecutableInputHasOneLink(t *testing.T) {
	newComparison(t).expectStatusMismatch("suites-4", "echo true >program; chmod +x program",
		`cat program && link_count=$(stat -c %h program) && echo "link count $link_count" && test "$link_count" = 1`, "passed")
}

func TestTestsOnNodesGetTheUsersOpenFileLimit(t *testing.T) {
	harness.SkipWithoutPrograms(t, "prlimit")
	c := newComparison(t)
	c.wrapper = append([]string{"prlimit", "--nofile=777:777"}, c.wrapper...)
	c.expectStatusMismatch("suites-4", "", `ulimit -n; test "$(ulimit -n)" = 777`, "passed")
}

func TestPassedTestWithALabelRepeatsNoRequestIfItsOutputCannotBeInstalled(t *testing.T) {
	c := newComparison(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	script := fmt.Sprintf("echo result >output; bash -c 'cat </dev/tcp/127.0.0.1/%d'", listener.Addr().(*net.TCPAddr).Port)
	directory := c.createCMakeProject("", "", scriptTest{name: "unit", script: script})

	// The server creates a nonempty directory at the path of the output before the first run exits.
	var requestCount atomic.Int64
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			if requestCount.Add(1) == 1 {
				assert.NoError(t, os.MkdirAll(filepath.Join(directory, "data/output/entry"), 0o755))
			}
			connection.Close()
		}
	}()
	statuses, log := c.runOnPool(directory, "--label", "os=linux")
	require.Equal(t, map[string]string{"unit": "passed"}, statuses, log)
	require.Positive(t, requestCount.Load(), log)
	t.Log(log)
	knownbug.ExpectFailure(t, "suites-6", int64(1), requestCount.Load())
}
