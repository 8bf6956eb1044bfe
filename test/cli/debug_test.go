//go:build linux

package cli_test

import (
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/creack/pty"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

const steppingProgram = `def double(value):
    result = value * 2
    return result

def work(count):
    total = 0
    for index in range(count):
        total += double(index)
    return {"six": 6}[get_param("key", "six")] + total

def main():
    thread = spawn_thread(work, 5, name = "worker")
    return join_thread(thread)
`

// runScript returns a result whose Stdout holds both streams, in order.
func runScript(t *testing.T, command *exec.Cmd, script ...string) harness.Result {
	command.Stdin = strings.NewReader(strings.Join(script, "\n"))
	output, _ := command.CombinedOutput()
	require.NotNil(t, command.ProcessState)
	return harness.Result{Stdout: string(output), ExitCode: command.ProcessState.ExitCode()}
}

func TestDebuggerScripts(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 3)
	program := harness.WriteProgram(t, steppingProgram)

	t.Run("breakpoints, frames and steps", func(t *testing.T) {
		result := runScript(t, cluster.NewCommand("debug", program),
			"# A comment.", "", "b double if value == 1", "break 99", "continue", "bt", "up", "p total + index", "down", "n", "info locals",
			"condition 1 value == 3", "c", "p value", "finish", "delete 1", "tbreak build.star:9", "c", "list", "info b", "c", "bt")
		requireInOrder(t, result.RequireSuccess(t),
			"Breakpoint 1 at build.star:2.", "Breakpoint 1: Paused on breakpoint", "Thread 2 (worker)", "2\t    result = value * 2",
			"#0  double at build.star:2\n#1  work at build.star:8\nSpawned by thread 1 (main)", "#1  work", "$1 = 1\n", "#0  double",
			"3\t    return result", "value = 1\nresult = 2\n", "$2 = 3\n", "work at build.star:8", "Breakpoint 2: Paused", "9 =>\t", "No breakpoints.",
			"succeeded]\nResult: 26\n", "has ended")
	})

	t.Run("ignore counts and logpoints", func(t *testing.T) {
		result := runScript(t, cluster.NewCommand("debug", program),
			"logpoint 9 total is {total}", "break 2", "ignore 2 3", "display value", "run", "disable 2", "c", "enable", "run", "quit")
		requireInOrder(t, result.RequireSuccess(t), "1: value = 3", "total is 20", "succeeded]", "Starting build", "1: value = 3", "Killing build")
	})

	t.Run("an ignore count applies once, from the command that sets it", func(t *testing.T) {
		for name, script := range map[string][]string{
			"repeated":         {"ignore 1 1", "run", "ignore 1 1", "c"},
			"repeated early":   {"ignore 1 2", "tbreak 3", "run", "ignore 1 2", "c"},
			"later condition":  {"ignore 1 2", "run", "condition 1 True", "c"},
			"later reenabling": {"ignore 1 2", "run", "disable 1", "enable 1", "c"},
		} {
			result := runScript(t, cluster.NewCommand("debug", program), slices.Concat([]string{"break 2"}, script, []string{"p value"})...)
			assert.Contains(t, result.RequireSuccess(t), "$1 = 3\n", name)
		}
	})

	t.Run("byte order mark and CRLF", func(t *testing.T) {
		result := runScript(t, cluster.NewCommand("debug", program), "\ufeffbreak double\r", "run\r", "p value\r")
		requireInOrder(t, result.RequireSuccess(t), "Breakpoint 1 at", "$1 = 0\n")
	})

	t.Run("step into a spawned thread", func(t *testing.T) {
		result := runScript(t, cluster.NewCommand("debug", program), "start", "step", "next 2", "thread apply 1 2 bt")
		requireInOrder(t, result.RequireSuccess(t), "Paused on entry", "12\t", "Thread 2 (worker)", "6\t", "7\t", "8\t", "#0  main", "#0  work")
	})

	t.Run("failure", func(t *testing.T) {
		result := runScript(t, cluster.NewCommand("debug", program, "--param", "key=ten"), "run", "p total", "catch failure off", "c")
		require.Equal(t, 1, result.ExitCode)
		requireInOrder(t, result.Stdout, "Paused on failure", `"ten"`, "work at build.star:9 [failed]", "$1 = 20", "failed]")
	})

	t.Run("propagated failures", func(t *testing.T) {
		chain := harness.WriteProgram(t, `def descend(depth, cause):
    return join_thread(spawn_thread(descend, depth - 1, cause)) if depth else fail(cause)

def main():
    join_thread(spawn_thread(descend, 4, "first"), check = False)
    descend(2, "second")
`)
		result := runScript(t, cluster.NewCommand("debug", chain), "run", "c", "catch failure root", "c", "p cause", "c")
		requireInOrder(t, result.Stdout, "fail: first", "`catch failure root` skips", "fail: second", `$1 = "second"`, "failed]\n")
		require.Equal(t, 3, strings.Count(result.Stdout, "Paused on failure"), result.Stdout)
	})

	t.Run("thread apply with a filter", func(t *testing.T) {
		result := runScript(t, cluster.NewCommand("debug", program), "break double", "run",
			"thread apply function=work p value == 0", "thread apply 1 2 hit call 7", "thread apply name=absent bt", "thread apply all")
		requireInOrder(t, result.RequireSuccess(t), "$1 = True", "$2 = 7", "no thread matches", "expected `thread apply THREADS COMMAND`")
		require.NotContains(t, result.Stdout, "Thread 1 (main):")
	})

	t.Run("errors name the alternative", func(t *testing.T) {
		result := runScript(t, cluster.NewCommand("debug", program), "info source", "break 99", "start", "p $1", "watch total", "run")
		requireInOrder(t, result.RequireSuccess(t), "* build.star", "build.star: line 99", "no value history", "`break LOCATION if CONDITION`", "`kill` followed by `run`")
	})

	t.Run("attach and detach", func(t *testing.T) {
		build := cluster.SubmitProgram(idleProgram)
		cluster.WaitForLog(build, "ready")
		output := runScript(t, cluster.NewCommand("debug", "--attach", build), "stacks", "thread 2", "messages", "refresh").RequireSuccess(t)
		requireInOrder(t, output, "Paused by", `server\x1b[2J`, `Thread 2 (server\x1b[2J)`, "0 pending messages", "No thread has confirmed", "Detached")
		requireFailure(t, cluster.RunAllstop("inspect", build), 2, "not stopped")
		runScript(t, cluster.NewCommand("debug", "--attach", build), "detach stopped").RequireSuccess(t)
		cluster.InspectBuild(build)
		require.Equal(t, 1, runScript(t, cluster.NewCommand("debug", "--attach", build), "kill").ExitCode)
		output = runScript(t, cluster.NewCommand("debug", "--attach", build), "thread serv", "thread 2", "thread mai").RequireSuccess(t)
		requireInOrder(t, output, "The build was cancelled", `"serv" matches 3 threads`, `Thread 2 (server\x1b[2J)`, "Thread 1 (main)")

		build = cluster.RunProgram("def main(): pass").Build
		requireFailure(t, cluster.RunAllstop("inspect", build), 2, "`allstop wait "+build+"` prints its outcome")
		requireFailure(t, cluster.RunAllstop("debug", "--attach", build), 2, "only a failed or cancelled build keeps its threads")
	})
}

// startInTerminal runs command on a pseudo-terminal, and returns its keyboard and its screen.
func startInTerminal(t *testing.T, command *exec.Cmd) (keyboard *os.File, screen *transcript) {
	command.Env = append(command.Env, "TERM=xterm")
	keyboard, err := pty.StartWithSize(command, &pty.Winsize{Rows: 40, Cols: 120})
	require.NoError(t, err)
	screen = &transcript{}
	go func() { _, _ = io.Copy(screen, keyboard) }()
	t.Cleanup(func() {
		keyboard.Close()
		if t.Failed() {
			t.Logf("%q", screen)
		}
	})
	return keyboard, screen
}

func TestDebuggerInATerminal(t *testing.T) {
	program := harness.WriteProgram(t, "def main():\n    first_value = 1\n    second_value = 2\n    print('idle')\n    sleep_ms(3600000)\n")
	cacheDirectory := t.TempDir()
	command := harness.NewCommand(harness.NewContext(t), "debug", program, "--nodes", "3")
	command.Env = append(command.Env, "XDG_CACHE_HOME="+cacheDirectory)
	keyboard, screen := startInTerminal(t, command)
	for _, exchange := range []struct{ keys, expected string }{
		{"tbr\t ma\t\r", "Breakpoint 1 at build.star:2"},
		{"kill\x03", "Quit"},
		{"run\r", "first_value = 1"},
		{"n\r", "second_value = 2"},
		{"\r", "print('idle')"},
		{"p 40 + sec\t\r", "$1 = 42"},
		{"\x1b[A\r", "$2 = 42"},
		{"detach\r", "cannot detach"},
		{"c\r", "] idle"},
	} {
		screen.expectText(t, "(allstop) ")
		_, err := keyboard.WriteString(exchange.keys)
		require.NoError(t, err)
		screen.expectText(t, exchange.expected)
	}
	_, err := keyboard.WriteString("\x03")
	require.NoError(t, err)
	screen.expectText(t, "Paused by")
	screen.expectText(t, "(allstop) ")
	_, err = keyboard.WriteString("\x04")
	require.NoError(t, err)
	require.Zero(t, waitForExitCode(command))
	require.Equal(t, "tbreak main\nrun\nn\np 40 + second_value\ndetach\nc\n", harness.ReadFile(t, filepath.Join(cacheDirectory, "allstop", "history")))
}

func TestTerminalBoundsTheUnfilteredThreadList(t *testing.T) {
	program := harness.WriteProgram(t, `def serve():
    receive_message()

def main():
    for index in range(150):
        spawn_thread(serve, name = "server-%d" % index)
    breakpoint()
`)
	command := harness.NewCommand(harness.NewContext(t), "debug", program, "--nodes", "3")
	command.Env = append(command.Env, "XDG_CACHE_HOME="+t.TempDir())
	keyboard, screen := startInTerminal(t, command)
	for _, line := range []string{"run", "info threads", "threads *", "quit"} {
		screen.expectText(t, "(allstop) ")
		_, err := keyboard.WriteString(line + "\r")
		require.NoError(t, err)
	}
	screen.expectText(t, "Killing build")
	require.Zero(t, waitForExitCode(command))
	_, unbounded, isTruncated := strings.Cut(screen.String(), "... and 51 more threads.")
	require.True(t, isTruncated)
	require.Equal(t, 150, strings.Count(unbounded, "server-"))
}

func TestRunRedrawsItsStatusInATerminal(t *testing.T) {
	command := harness.NewCommand(harness.NewContext(t), "run", harness.WriteProgram(t, idleProgram), "--nodes", "3")
	keyboard, screen := startInTerminal(t, command)
	screen.expectText(t, "] ready")
	screen.expectText(t, "\r\x1b[Jb-1: running")
	screen.expectText(t, "4 threads on")
	_, err := keyboard.WriteString("\x03")
	require.NoError(t, err)
	screen.expectText(t, "b-1: cancelled")
	require.Equal(t, 1, waitForExitCode(command))
}
