//go:build linux

package cli_test

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// endlessProgram prints until it is killed.
const endlessProgram = `
def main():
    while True:
        print("tick")
        sleep_ms(20)
`

// exitCauses holds ways to end a client from outside. output is the only reader of its stdout and stderr.
var exitCauses = map[string]func(pid int, output *os.File) error{
	"SIGHUP":      func(pid int, _ *os.File) error { return syscall.Kill(-pid, syscall.SIGHUP) },
	"SIGQUIT":     func(pid int, _ *os.File) error { return syscall.Kill(-pid, syscall.SIGQUIT) },
	"SIGKILL":     func(pid int, _ *os.File) error { return syscall.Kill(-pid, syscall.SIGKILL) },
	"closed pipe": func(_ int, output *os.File) error { return output.Close() },
}

// startUntilOutput starts command in a process group of its own, and returns its output once that contains expected.
func startUntilOutput(t *testing.T, command *exec.Cmd, expected string) (output *os.File, text string) {
	output, writer, err := os.Pipe()
	require.NoError(t, err)
	t.Cleanup(func() { output.Close() })
	command.Stdout, command.Stderr, command.SysProcAttr = writer, writer, &syscall.SysProcAttr{Setpgid: true}
	require.NoError(t, command.Start())
	require.NoError(t, writer.Close())
	for reader := bufio.NewReader(output); !strings.Contains(text, expected); {
		line, err := reader.ReadString('\n')
		require.NoError(t, err, text)
		text += line
	}
	// The stack dump of SIGQUIT can exceed the capacity of a pipe.
	go func() { _, _ = io.Copy(io.Discard, output) }()
	return output, text
}

// requireExit requires that command fails by itself, before a timeout kills it.
func requireExit(t *testing.T, command *exec.Cmd, description string) {
	timeout := time.AfterFunc(15*time.Second, func() { _ = command.Process.Kill() })
	require.Error(t, command.Wait(), description)
	require.True(t, timeout.Stop(), "the client did not exit: %s", description)
}

var buildPattern = regexp.MustCompile(`b-\d+`)

func TestEveryExitKillsTheBuild(t *testing.T) {
	t.Parallel()
	cluster, program := harness.StartCluster(t, 3, "--controllers", "1"), harness.WriteProgram(t, endlessProgram)
	for _, arguments := range [][]string{{"run"}, {"debug"}, {"run", "--report-on-failure", filepath.Join(t.TempDir(), "report.html")}} {
		for name, endClient := range exitCauses {
			command := cluster.NewCommand(append(arguments, program)...)
			command.Stdin = strings.NewReader("run\n")
			output, text := startUntilOutput(t, command, "tick")
			require.NoError(t, endClient(command.Process.Pid, output))
			requireExit(t, command, fmt.Sprint(arguments, name))
			require.Equal(t, "cancelled", cluster.WaitForBuild(buildPattern.FindString(text)).State, "%v, %s", arguments, name)
		}
	}
}

func TestEveryExitRemovesTheTemporaryCluster(t *testing.T) {
	t.Parallel()
	for name, endClient := range exitCauses {
		directory := t.TempDir()
		command := harness.NewCommand(harness.NewContext(t), "run", harness.WriteProgram(t, endlessProgram), "--nodes", "3")
		command.Env = append(command.Env, "TMPDIR="+directory)
		output, _ := startUntilOutput(t, command, "tick")
		require.NotEmpty(t, listProcessesIn(directory))
		require.NoError(t, endClient(command.Process.Pid, output))
		requireExit(t, command, name)
		harness.WaitUntil(t, "no file or process is left after "+name, func() bool {
			entries, err := os.ReadDir(directory)
			return err == nil && len(entries) == 0 && len(listProcessesIn(directory)) == 0
		})
	}
}

// listProcessesIn returns the processes whose TMPDIR is directory.
func listProcessesIn(directory string) (processes []string) {
	paths, _ := filepath.Glob("/proc/[0-9]*/environ")
	for _, path := range paths {
		if environment, _ := os.ReadFile(path); strings.Contains(string(environment), "TMPDIR="+directory+"\x00") {
			processes = append(processes, path)
		}
	}
	return processes
}

func TestKilledDebuggerReleasesAnAttachedBuild(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 3, "--controllers", "1")
	command := cluster.NewCommand("debug", "--attach", cluster.SubmitProgram(endlessProgram))
	input, err := command.StdinPipe()
	require.NoError(t, err)
	defer input.Close()
	startUntilOutput(t, command, "Attached")
	harness.WaitUntil(t, "the build is stopped", func() bool { return getBuildListing(t, cluster).State == "stopped" })
	require.NoError(t, command.Process.Kill())
	require.Error(t, command.Wait())
	harness.WaitUntil(t, "the build runs", func() bool { return getBuildListing(t, cluster).State == "running" })
}

func TestNohupAndSuspensionKeepTheBuild(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 3, "--controllers", "3")
	program := harness.WriteProgram(t, "def main():\n    print('ready')\n    sleep_ms(2000)\n")
	command := exec.CommandContext(harness.NewContext(t), "nohup", harness.GetBinary(), "run", program, "--config", cluster.ConfigPath)
	startUntilOutput(t, command, "ready")
	require.NoError(t, syscall.Kill(-command.Process.Pid, syscall.SIGHUP))
	require.NoError(t, syscall.Kill(-command.Process.Pid, syscall.SIGSTOP))
	cluster.KillMember(getBuildListing(t, cluster).Coordinator)
	require.Equal(t, "succeeded", cluster.WaitForBuild("b-1").State)
	require.NoError(t, syscall.Kill(-command.Process.Pid, syscall.SIGCONT))
	require.NoError(t, command.Wait())
}
