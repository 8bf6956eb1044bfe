//go:build linux

package suites_test

import (
	"crypto/rand"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// startCountingServer answers each connection with its number, from 1.
func startCountingServer(t *testing.T) (readScript string, connectionCount *atomic.Int64) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	connectionCount = &atomic.Int64{}
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			fmt.Fprintln(connection, connectionCount.Add(1))
			connection.Close()
		}
	}()
	return fmt.Sprintf("$(bash -c 'cat </dev/tcp/127.0.0.1/%d')", listener.Addr().(*net.TCPAddr).Port), connectionCount
}

func TestSecondRunHidesNoFailureAndRepeatsNoRequest(t *testing.T) {
	c := newComparison(t)
	readFirst, firstCount := startCountingServer(t)
	readSecond, secondCount := startCountingServer(t)
	statuses, log := c.runOnPool(c.createCMakeProject("", "",
		scriptTest{name: "fails_once", script: "test " + readFirst + " != 1"},
		scriptTest{name: "passes_once", script: "touch -d 2020-01-01 old && test " + readSecond + " = 1"}))
	require.Equal(t, map[string]string{"fails_once": "failed", "passes_once": "passed"}, statuses, log)
	require.EqualValues(t, []int64{1, 1}, []int64{firstCount.Load(), secondCount.Load()})

	// With a label, the test may use the network of a node.
	readThird, thirdCount := startCountingServer(t)
	statuses, log = c.runOnPool(c.createCMakeProject("", "", scriptTest{name: "fails_once", script: "test " + readThird + " != 1"}), "--label", "os=linux")
	require.Equal(t, map[string]string{"fails_once": "failed"}, statuses, log)
	require.EqualValues(t, 1, thirdCount.Load())
}

func TestRetryDoesNotMeetTheProcessesOfATimedOutRun(t *testing.T) {
	c := newComparison(t)
	readNumber, _ := startCountingServer(t)
	harness.SkipWithoutPrograms(t, "perl")
	// The first run keeps an abstract address, which belongs to the network of its node. An escape for its null byte would absorb a leading digit of the name.
	script := fmt.Sprintf(`exec perl -MSocket -e 'socket(S, AF_UNIX, SOCK_STREAM, 0); bind(S, pack_sockaddr_un(chr(0) . "%s")) or die $!; sleep 600 if $ARGV[0] == 1' %s`, rand.Text(), readNumber)
	statuses, log := c.runOnPool(c.createCMakeProject("", "", scriptTest{name: "server", script: script, properties: "TIMEOUT 5"}), "--label", "os=linux", "--retries", "1")
	require.Equal(t, "passed", statuses["server"], log)
}

func TestDebuggerShowsTheRunThatGaveTheOutcome(t *testing.T) {
	t.Parallel()
	cluster := harness.BorrowCluster(t)
	directory := configureCMake(t, `script(setup true FIXTURES_SETUP f)
script(client "test -d /allstop && kill -ABRT $$ || exec ../faulty crash" FIXTURES_REQUIRED f)`)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "../faulty.c"), []byte(faultyProgram), 0o644))
	compileProgram(t, filepath.Join(directory, "../faulty"))
	result := runOnPool(t, cluster, directory, "", "test", "-C", directory, "--json", "--explain")
	harness.RequireInOrder(t, result.Stderr, "it failed on node-", "signal 11")
	build := harness.DecodeJSON[struct{ Build string }](t, result.Stdout).Build
	require.Contains(t, runOnPool(t, cluster, directory, "", "inspect", build, "native", "client").RequireSuccess(t), "follow_null")
}

func TestTimeoutOnTheClientIsAFailureWhateverTheExitCode(t *testing.T) {
	statuses, log := func(c *comparison) (map[string]string, string) {
		return c.runOnPool(c.createCMakeProject("", "", scriptTest{name: "leaves_child", script: "sleep 100 &", properties: "TIMEOUT 1 FIXTURES_SETUP f"}))
	}(newComparison(t))
	require.Equal(t, "failed", statuses["leaves_child"], log)
	require.Contains(t, log, "timed out after 1s")
}

func TestCrashIsReportedAlthoughItsRepetitionHangs(t *testing.T) {
	c := newComparison(t)
	script := "until mkdir lock; do sleep 0.1; done; kill -SEGV $$"
	statuses, log := c.runOnPool(c.createCMakeProject("", "", scriptTest{name: "crashes", script: script, properties: "ENVIRONMENT_MODIFICATION HOME=unset:"}))
	require.Equal(t, "failed", statuses["crashes"], log)
	require.Contains(t, log, "signal 11")
}

func TestTestsOnNodesHaveDistinctProcessIDs(t *testing.T) {
	c := newComparison(t)
	var tests []scriptTest
	for index := range 8 {
		tests = append(tests, scriptTest{name: "unit" + strconv.Itoa(index), script: "echo >$$.profile"})
	}
	directory := c.createCMakeProject("", "", tests...)
	_, log := c.runOnPool(directory)
	require.Equal(t, len(tests), strings.Count(log, "it ran on node-"), log)
	require.Len(t, describeTree(t, directory+"/data"), 1+len(tests))
}

func TestTestsSeeWhatEarlierOnesHaveLeft(t *testing.T) {
	c := newComparison(t)
	temporaryDirectory := c.createProject(nil, "true")
	c.variables = append(c.variables, "TMPDIR="+temporaryDirectory)
	// Each pair has its own files, and a hang is a timeout.
	const startDaemon = "(sleep 1; echo >../%[1]s.ready; exec sleep 20) >/dev/null 2>&1 & echo $! >../%[1]s.pid"
	c.requireResultsOfCTest("", "",
		scriptTest{name: "produce", script: "test -e ready || echo >ready"},
		scriptTest{name: "consume", script: "until test -e ready; do sleep 0.1; done", properties: "DEPENDS produce TIMEOUT 10"},
		scriptTest{name: "fixture", script: fmt.Sprintf(startDaemon, "fixture"), properties: "FIXTURES_SETUP f"},
		scriptTest{name: "polls", script: "until test -e ../fixture.ready; do sleep 0.1; done", properties: "FIXTURES_REQUIRED f TIMEOUT 10"},
		scriptTest{name: "prints", script: "kill -0 $(cat ../fixture.pid) || echo absent", properties: "FIXTURES_REQUIRED f SKIP_REGULAR_EXPRESSION absent"},
		scriptTest{name: "cleanup", script: "kill $(cat ../fixture.pid)", properties: "FIXTURES_CLEANUP f"},
		scriptTest{name: "starts", script: fmt.Sprintf(startDaemon, "server")},
		scriptTest{name: "stops", script: "kill $(cat ../server.pid)", properties: "DEPENDS starts"},
		scriptTest{name: "local", script: `echo 1 >"$TMPDIR/local"`, properties: "ENVIRONMENT_MODIFICATION HOME=unset:"},
		scriptTest{name: "follows_local", script: `rm "$TMPDIR/local"`, properties: "DEPENDS local"},
		scriptTest{name: "renders", script: `echo 1 >"$TMPDIR/image"`},
		scriptTest{name: "compares", script: `rm "$TMPDIR/image"`, properties: "DEPENDS renders"})
}

func TestFileOperationsThatANodeLacksWork(t *testing.T) {
	harness.SkipWithoutPrograms(t, "perl")
	log := newComparison(t).requireResultsOfCTest("", "mkdir old; echo 1 >old/file",
		scriptTest{name: "renames_directory", script: `perl -e 'rename("old", "new") or die $!'`, properties: "DEPENDS sets_time"},
		scriptTest{name: "sets_time", script: "touch -d @86400 dated"},
		scriptTest{name: "reads_time", script: "test $(stat -c %Y dated) = 86400", properties: "DEPENDS sets_time"})
	require.Contains(t, log, "sets_time: it ran on node-")
}

func TestTestsOnNodesGetTheUsersLimitsAndSanitizerOptions(t *testing.T) {
	c := newComparison(t)
	harness.SkipWithoutPrograms(t, "prlimit")
	c.wrapper = append([]string{"prlimit", "--stack=4194304:"}, c.wrapper...)
	c.variables = append(c.variables, "UBSAN_OPTIONS=halt_on_error=1")
	log := c.requireResultsOfCTest("", "", scriptTest{name: "limit", script: "ulimit -s >limit"}, scriptTest{name: "options", script: "echo $UBSAN_OPTIONS >options"})
	require.Equal(t, 2, strings.Count(log, "it ran on node-"), log)
}

func TestInputsHaveOneLinkAndTheirDirectoriesStayUnchanged(t *testing.T) {
	harness.SkipWithoutPrograms(t, "gzip", "tar")
	log := newComparison(t).requireResultsOfCTest("", "echo text >report; mkdir -p tree/inner; echo 1 | tee tree/a tree/inner/b",
		scriptTest{name: "compresses", script: "gzip -n report"}, scriptTest{name: "archives", script: "tar -cf ../tree.tar tree"})
	require.Equal(t, 2, strings.Count(log, "it ran on node-"), log)
}

func TestMaskedVariableChangesNoOutcome(t *testing.T) {
	c := newComparison(t)
	c.variables = append(c.variables, "STRICT_MODE=possibly-secret")
	const setupScript = `echo 'test -z "$STRICT_MODE"' >library; echo '#include <stdlib.h>
int main(void) { return getenv("STRICT_MODE") != 0; }' | cc -xc -o ../program -`
	log := c.requireResultsOfCTest("", setupScript, scriptTest{name: "script", script: `test -z "$STRICT_MODE"`}, scriptTest{name: "library", script: ". ./library"},
		scriptTest{name: "program", script: "../program"}, scriptTest{name: "overrides", script: "../program", properties: "ENVIRONMENT STRICT_MODE=2"})
	require.Contains(t, log, "overrides: it ran on node-")
}

func TestTimeoutLeavesOutTheWaitForFiles(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.BorrowCluster(t), configureCMake(t, `script(reads "cat ../large >/dev/null" TIMEOUT 3)`)
	// The upload takes 6 s.
	require.NoError(t, os.WriteFile(filepath.Join(directory, "../large"), []byte(createRandomText(6<<20)), 0o644))
	result := runOnPool(t, cluster, directory, "", "test", "-C", directory, "--explain", "--config", cluster.WriteSlowConfig(640<<10))
	result.RequireSuccess(t)
	require.Contains(t, result.Stderr, "reads: it ran on node-")
}

// createRandomText returns size characters with five random bits each.
func createRandomText(size int) string {
	var text strings.Builder
	for text.Len() < size {
		text.WriteString(rand.Text())
	}
	return text.String()
}
