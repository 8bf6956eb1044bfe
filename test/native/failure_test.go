//go:build linux

package native_test

import (
	"bytes"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/creack/pty"
	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/client"
	"allstop/internal/debug/debugger"
	"allstop/test/dapclient"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

func TestExport(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 3, "--controllers", "1")
	build := cluster.RunProgram(`
SCRIPT = """cat "dir é/it's" | tee out/partial; echo changed >"dir é/it's"; echo "$NAME $0" >&2; exit 7"""
def main():
    run_command(["sh", "-c", SCRIPT, "$(id) *"], env = {"NAME": "a'b\nc"}, inputs = {"dir é/it's": write_artifact("original\r\n")}, outputs = ["out/partial", "missing"])
`)
	e2e.RequireFailure(t, build, "exit code 7")
	directory := filepath.Join(t.TempDir(), "new directory")
	cluster.RunAllstop("export", build.Build, "1", "--output-directory", directory).RequireSuccess(t)
	const expectedStdout, expectedStderr = "original\r\n", "a'b\nc $(id) *\n"
	for name, content := range map[string]string{"inputs/dir é/it's": expectedStdout, "outputs/out/partial": expectedStdout, "stdout": expectedStdout, "stderr": expectedStderr} {
		require.Equal(t, content, e2e.ReadFile(filepath.Join(directory, name)), name)
	}
	for range 2 {
		result := harness.RunCommand(t, exec.Command(filepath.Join(directory, "rerun.sh")))
		require.Equal(t, []any{7, expectedStdout, expectedStderr}, []any{result.ExitCode, result.Stdout, result.Stderr})
	}
	require.Contains(t, cluster.RunAllstop("export", build.Build, "1", "--output-directory", directory).Stderr, "is not empty")
	result := cluster.RunAllstop("export", build.Build, "2", "--output-directory", directory+"2")
	require.Equal(t, 2, result.ExitCode)
	require.Contains(t, result.Stderr, "thread 2 of build b-1 is not in a command")
	require.NoDirExists(t, directory+"2")

	require.Equal(t, "changed\n", cluster.RunAllstop("shell", build.Build, "1", "--", "cat", "dir é/it's").RequireSuccess(t))
}

// With check=False the program goes on, and must not notice that the timed-out process had outlived the call.
func TestTimedOutProcessEndsBeforeNextEffect(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "flock")
	cluster := harness.StartCluster(t, 3, "--controllers", "1", "--slots", "1")
	e2e.RequireResult(t, `[true, 137, "locked\n", 0]`, cluster.RunProgram(`
LOCK = get_param("lock")
def hold_lock():
    result = run_command(["flock", LOCK, "sh", "-c", "echo locked; sleep 3600"], timeout_ms = 2000, check = False)
    return [result.timed_out, result.exit_code, result.stdout or "locked\n"]
def main():
    hold_lock()
    run_command(["flock", "--nonblock", LOCK, "true"])
    return join_thread(spawn_thread(hold_lock)) + [run_command(["flock", "--nonblock", LOCK, "true"]).exit_code]
`, "lock="+t.TempDir()+"/lock"))
	harness.WaitUntil(t, "no command has a directory", func() bool {
		directories, _ := filepath.Glob(filepath.Join(filepath.Dir(cluster.GetMember("node-0").DataDirectory), "*", "commands", "*"))
		return len(directories) == 0
	})
}

// terminalOutput collects what a program writes to its terminal.
type terminalOutput struct {
	mutex sync.Mutex
	text  []byte
}

func (o *terminalOutput) Write(content []byte) (int, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.text = append(o.text, content...)
	return len(content), nil
}

func (o *terminalOutput) containsText(text string) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return bytes.Contains(o.text, []byte(text))
}

func TestShell(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 3, "--controllers", "1")
	build := cluster.SubmitProgram(`
def main():
    run_command(["sleep", "3601"], env = {"NAME": "value"})
`)
	pauseAtReport(t, cluster, build, "processes", "sleep 3601")

	t.Run("pipes", func(t *testing.T) {
		content := strings.Repeat("\x00\xff\r\n", 4<<20)
		command := cluster.NewCommand("shell", build, "1", "--", "sh", "-c", `cat; echo $NAME >/dev/stderr; exit 42`)
		command.Stdin = strings.NewReader(content)
		result := harness.RunCommand(t, command)
		require.Equal(t, []any{42, "value\n", true}, []any{result.ExitCode, result.Stderr, result.Stdout == content})
		result = cluster.RunAllstop("shell", build, "1", "--", "no-such-program")
		require.Equal(t, 127, result.ExitCode)
		require.Contains(t, result.Stderr, `"no-such-program": executable not found`)
	})

	t.Run("terminal", func(t *testing.T) {
		command, output := cluster.NewCommand("shell", build, "1"), &terminalOutput{}
		command.SysProcAttr = nil
		terminal, err := pty.StartWithSize(command, &pty.Winsize{Rows: 30, Cols: 100})
		require.NoError(t, err)
		defer terminal.Close()
		go func() { _, _ = io.Copy(output, terminal) }()
		typeUntil := func(input, expected string) {
			harness.WaitUntil(t, "the terminal shows "+expected, func() bool {
				if output.containsText(expected) {
					return true
				}
				fmt.Fprint(terminal, input)
				return false
			})
		}
		typeUntil("", build+" thread 1 $ ")
		typeUntil("stty size\r", "30 100")
		require.NoError(t, pty.Setsize(terminal, &pty.Winsize{Rows: 40, Cols: 120}))
		typeUntil("stty size\r", "40 120")
		fmt.Fprint(terminal, "sleep 3602\r")
		pid := fmt.Sprint(e2e.WaitForProcess(t, "sleep", "3602"))
		fmt.Fprint(terminal, "\x03")
		harness.WaitUntil(t, "Ctrl-C has ended the foreground job", func() bool { return !e2e.IsProcessAlive(pid) })
		fmt.Fprint(terminal, "exit 5\r")
		require.ErrorContains(t, command.Wait(), "exit status 5")
	})

	t.Run("killed client", func(t *testing.T) {
		command := cluster.NewCommand("shell", build, "1", "--", "setsid", "--wait", "sleep", "3603")
		require.NoError(t, command.Start())
		pid := fmt.Sprint(e2e.WaitForProcess(t, "sleep", "3603"))
		require.NoError(t, command.Process.Kill())
		require.Error(t, command.Wait())
		harness.WaitUntil(t, "the session has ended", func() bool { return !e2e.IsProcessAlive(pid) })
	})

	cluster.RunAllstop("resume", build).RequireSuccess(t)
	harness.WaitUntil(t, "a shell is refused", func() bool {
		return strings.Contains(cluster.RunAllstop("shell", build, "1", "--", "true").Stderr, "the command is running; pause the build first")
	})
}

func TestLargeTimedOutProcessKeepsOnlyItsStack(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 3, "--controllers", "1")
	// dd fills its buffer, and then blocks on the pipe. A loaded host may not let it get there in time.
	const program = `
def main():
    script = "dd if=/dev/zero bs=300M count=1 iflag=fullblock | (head -c 1 >/dev/null; echo is filled; sleep 3600)"
    run_command(["sh", "-c", script], timeout_ms = get_param("timeout_ms", 0), memory_mib = 400)
`
	var build dapclient.Build
	for timeoutMs := 1000; !strings.Contains(build.Error, "stdout:"); timeoutMs *= 3 {
		build = cluster.RunProgram(program, fmt.Sprint("timeout_ms=", timeoutMs))
		e2e.RequireFailure(t, build, "timed out")
	}
	config, err := client.LoadConfig(cluster.ConfigPath)
	require.NoError(t, err)
	pool, err := client.New(config)
	require.NoError(t, err)
	defer pool.Close()
	id, err := client.ParseBuildID(build.Build)
	require.NoError(t, err)
	commands, err := debugger.InspectCommands(t.Context(), pool,
		&pb.InspectCommandsRequest{Build: id, Targets: []*pb.CommandTarget{{Thread: 1}}, Detail: pb.NativeDetail_NATIVE_DETAIL_STACKS})
	require.NoError(t, err)
	require.Contains(t, commands[0].Notice, "exceeds the limit")
	require.NotEmpty(t, commands[0].Processes[1].Threads[0].Frames)
	require.Contains(t, cluster.RunAllstop("gdb", build.Build, "1").Stderr, "exceeds the limit")
}

func TestSilentNodeHidesOnlyItsOwnCommands(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 4, "--controllers", "1", "--slots", "8")
	build := cluster.SubmitProgram(listingProgram, "commands=8")
	pauseAtReport(t, cluster, build, "native", "8 native threads of sleep")
	silent := e2e.FindThread(t, cluster.InspectBuild(build), "run_sleep").Node
	cluster.SendSignal(silent, syscall.SIGSTOP)
	defer cluster.SendSignal(silent, syscall.SIGCONT)
	report := cluster.RunAllstop("inspect", build, "native").RequireSuccess(t)
	require.Regexp(t, `[2-7] native threads of sleep`, report)
	require.Contains(t, report, silent)
}
