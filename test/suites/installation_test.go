//go:build linux

package suites_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestWriteProtectedDirectoriesLoseNoFile(t *testing.T) {
	newComparison(t).requireResultsOfCTest("", "mkdir archive; chmod 555 archive; echo only >samples",
		scriptTest{name: "moves", script: "chmod u+w archive && cp samples archive && chmod u-w archive && rm samples"},
		scriptTest{name: "protects", script: "echo run >>log && mkdir -p cache && echo 1 >cache/module && chmod 555 cache", properties: "DEPENDS moves"})
}

func TestWriteProtectionOfADirectoryArrives(t *testing.T) {
	newComparison(t).requireResultsOfCTest("", "mkdir results", scriptTest{name: "protects", script: "chmod u-w results"},
		scriptTest{name: "examines", script: "stat -c %a results >mode", properties: "DEPENDS protects"},
		scriptTest{name: "writes", script: "echo >results/late", properties: "DEPENDS protects"})
}

// blockedCommand is a shell command that lasts until its test case releases it, however often it runs.
type blockedCommand struct{ marker string }

func newBlockedCommand() blockedCommand { return blockedCommand{fmt.Sprint("600.", rand.Uint64())} }

func (b blockedCommand) formatScript() string { return "sleep " + b.marker + " || true" }

func (b blockedCommand) listProcesses() (pids []int) {
	paths, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, path := range paths {
		if line, _ := os.ReadFile(path); string(line) == "sleep\x00"+b.marker+"\x00" {
			pid, _ := strconv.Atoi(filepath.Base(filepath.Dir(path)))
			pids = append(pids, pid)
		}
	}
	return pids
}

func (b blockedCommand) waitForProcesses(t *testing.T, count int) {
	harness.WaitUntil(t, "the blocked commands run", func() bool { return len(b.listProcesses()) >= count })
}

// releaseUntilExit ends each run of the command until client has exited, and returns the result of its Wait.
func (b blockedCommand) releaseUntilExit(t *testing.T, client *exec.Cmd) error {
	exited := make(chan error, 1)
	go func() { exited <- client.Wait() }()
	harness.WaitUntil(t, "the client has exited", func() bool {
		for _, pid := range b.listProcesses() {
			_ = syscall.Kill(pid, syscall.SIGTERM) // It may have ended.
		}
		return len(exited) > 0
	})
	return <-exited
}

func TestChangesOfOtherProcessesDuringATestSurvive(t *testing.T) {
	c, blocked := newComparison(t), newBlockedCommand()
	directory := c.createCMakeProject("", "mkdir latest measurements; echo old | tee latest/old result log; echo only >measurements/run",
		scriptTest{name: "removes", script: "rm -rf latest; " + blocked.formatScript()},
		scriptTest{name: "overwrites", script: "echo new >result; " + blocked.formatScript()},
		scriptTest{name: "truncates", script: "echo test >log"})
	log, err := os.OpenFile(directory+"/data/log", os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(t, err)
	defer log.Close()
	var output strings.Builder
	command := c.newTestCommand(directory)
	command.Stderr = &output
	require.NoError(t, command.Start())
	blocked.waitForProcesses(t, 2)
	harness.RunCommand(t, c.newCommand(directory, "sh", "-ec", "cd data; rm -rf latest; mv measurements latest; chmod u+w result")).RequireSuccess(t)
	require.NoError(t, blocked.releaseUntilExit(t, command), &output)
	_, err = log.WriteString("server\n")
	require.NoError(t, err)
	for name, expected := range map[string]string{"result": "new\n", "log": "test\nserver\n"} {
		require.Equal(t, expected, harness.ReadFile(t, directory+"/data/"+name), &output)
	}
	// A run that is repeated counts as later than the rename.
	if !strings.Contains(output.String(), "removes: it runs again") {
		require.Equal(t, "only\n", harness.ReadFile(t, directory+"/data/latest/run"), &output)
	}
}

func TestKilledClientLosesNoMovedFile(t *testing.T) {
	const fileCount = 1000
	c := newComparison(t)
	directory := c.createCMakeProject("", fmt.Sprintf("mkdir inbox processed; for name in $(seq 1000 %d); do echo $name >inbox/$name; done", 999+fileCount),
		scriptTest{name: "moves", script: "cp inbox/* processed && rm inbox/*"})
	command := c.newTestCommand(directory, "--label", "os=linux")
	require.NoError(t, command.Start())
	// The installation takes milliseconds, so the poll must not pause.
	for ctx := harness.NewContext(t); ctx.Err() == nil; {
		if _, err := os.Stat(directory + "/data/inbox/1000"); err != nil {
			break
		}
	}
	require.NoError(t, command.Process.Kill())
	_ = command.Wait() // It may have ended before the signal.
	names := harness.RunCommand(t, exec.Command("sh", "-c", `find "$0" -type f -exec cat {} + | sort -u`, directory+"/data")).RequireSuccess(t)
	require.Equal(t, fileCount, strings.Count(names, "\n"))
}
