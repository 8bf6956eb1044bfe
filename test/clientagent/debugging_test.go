//go:build linux

package clientagent_test

import (
	"fmt"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// failureProgram has the thread "sleeper" in a local command, and fails in the thread "failer" once tick.sh is released.
const failureProgram = `
def run_script(name):
    if run_on_client(name):
        fail("the script", name, "has failed")

def main():
    spawn_thread(run_script, "sleep", name = "sleeper")
    join_thread(spawn_thread(run_script, "fail", name = "failer"))
`

var failureScripts = map[string]string{"sleep": "echo going to sleep; exec sleep 3599", "fail": ". ./tick.sh; echo no such luck >&2; exit 3"}

// sleeperInNanosleep matches a group of native stacks that has the thread "sleeper", and nanosleep in its frames.
var sleeperInNanosleep = regexp.MustCompile(`\(sleeper\).*\n(.+\n)*.*nanosleep`)

// startFailureProgram returns once both commands run, with the ids of their threads, and leaves the build stopped.
func startFailureProgram(t *testing.T) (b *testBuild, sleeper, failer string) {
	b = startBuild(t, harness.BorrowCluster(t), failureProgram, failureScripts)
	b.waitForTicks()
	var snapshot dapclient.Snapshot
	// The process has its command line while it is still in the dynamic loader. The other command runs sleep too, so the thread is named.
	isSleeping := func() bool { return sleeperInNanosleep.MatchString(b.runOnBuild("inspect", "native")) }
	harness.WaitUntil(t, "the command sleeps", func() bool {
		if snapshot = b.pauseCompletely(); strings.Contains(b.runOnBuild("inspect", "processes"), "sleep 3599\n") && isSleeping() {
			return true
		}
		b.runOnBuild("resume")
		return false
	})
	return b, fmt.Sprint(e2e.FindThread(t, snapshot, "sleeper").ID), fmt.Sprint(e2e.FindThread(t, snapshot, "failer").ID)
}

// runDebugger returns what allstop debug prints for input.
func (b *testBuild) runDebugger(input string, arguments ...string) string {
	command := b.NewCommand(append([]string{"debug"}, arguments...)...)
	command.Stdin = strings.NewReader(input)
	result := harness.RunCommand(b.t, command)
	return result.Stdout + result.Stderr
}

func requireSleeper(t *testing.T, output string) {
	t.Helper()
	require.Regexp(t, `(?s)nanosleep.*: sleep 3599>.*run_script at build.star:3`, output)
	require.Contains(t, output, `$1 = "sleep"`)
	require.Contains(t, output, `going to sleep\n`)
}

func getInspectionInput(thread string) string {
	return "thread " + thread + "\nbt\nprint name\ninfo command\n"
}

func TestFrozenCommandCanBeInspected(t *testing.T) {
	t.Parallel()
	b, sleeper, _ := startFailureProgram(t)
	require.Regexp(t, `\(sleeper\) +\(client\) .* sleep 3599\n`, b.runOnBuild("inspect", "processes"))
	stacks := b.runOnBuild("inspect", "native")
	require.Regexp(t, `(?s)nanosleep.*run_on_client\n +run_script at build.star:3`, stacks)
	require.Equal(t, stacks, b.runOnBuild("inspect", "native"))

	b.runOnBuild("dump", "--output", b.getPath("dump"))
	requireSleeper(t, b.runDebugger(getInspectionInput(sleeper), "--core", b.getPath("dump")))
	b.runOnBuild("inspect", "--html", b.getPath("report.html"))
	// The page details one of the two threads, which have the same Starlark stack.
	require.True(t, strings.Contains(b.readFile("report.html"), "__libc_start_main"), "the page has no native frame")

	require.Equal(t, b.directory+"\n", b.runOnBuild("shell", sleeper, "--", "pwd"))
	require.Contains(t, b.RunAllstop("export", b.id, sleeper, "--output-directory", t.TempDir()).Stderr, "nothing to export")
	if _, err := exec.LookPath("gdb"); err == nil {
		require.Contains(t, b.runOnBuild("gdb", sleeper, "--", "-batch", "-ex", "bt"), "nanosleep")
	}
	output := b.runDebugger(getInspectionInput(sleeper)+"reverse-step\n", "--attach", b.id)
	requireSleeper(t, output)
	require.NotContains(t, output, "no recording")
}

func TestShellIsRefusedFromAnotherNamespace(t *testing.T) {
	t.Parallel()
	b, sleeper, _ := startFailureProgram(t)
	command := b.NewCommand("shell", b.id, sleeper, "--", "touch", "opened")
	// As for a sandboxed command of a node on this machine.
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWPID}
	output, err := command.CombinedOutput()
	if command.ProcessState == nil {
		t.Skipf("cannot create a PID namespace: %v", err)
	}
	require.Error(t, err)
	require.Contains(t, string(output), "can be opened only on that machine, by the account that started the build")
	require.NoFileExists(t, b.getPath("opened"))
}

func TestSuspendedClientDoesNotHangAnInspection(t *testing.T) {
	t.Parallel()
	b, _, _ := startFailureProgram(t)
	b.signalClient(syscall.SIGSTOP)
	result := b.RunAllstop("inspect", b.id, "processes")
	require.NotContains(t, result.Stdout, "sleep 3599")
}

func TestFailureStopAndCutShowTheCommands(t *testing.T) {
	t.Parallel()
	b, sleeper, failer := startFailureProgram(t)
	editor, ctx := b.StartAdapter(), harness.NewContext(t)
	require.NoError(t, editor.BeginSession(ctx, "attach", dapclient.Object{"build": b.id, "config": b.ConfigPath}, nil))
	stopped, err := editor.WaitForStop(ctx)
	require.NoError(t, err)
	e2e.CreateFile(t, b.getPath("release"))
	require.NoError(t, editor.ContinueBuild(ctx, stopped.ThreadId))
	for stopped.Reason != "exception" {
		stopped, err = editor.WaitForStop(ctx)
		require.NoError(t, err)
	}
	b.waitForSnapshot("the stop is complete", func(snapshot dapclient.Snapshot) bool { return snapshot.Complete })
	require.Contains(t, b.runDebugger("thread "+failer+"\ninfo command\n", "--attach", b.id), `started\nno such luck\n`)
	require.Equal(t, b.directory+"\n", b.runOnBuild("shell", failer, "--", "pwd"))

	require.NoError(t, editor.CallAdapter(ctx, "disconnect", dapclient.Object{"terminateDebuggee": false}, nil))
	e2e.RequireFailure(t, b.WaitForBuild(b.id), "the script fail has failed")
	require.NoError(t, b.process.Wait())
	cut := b.InspectBuild(b.id)
	require.True(t, cut.Complete)
	require.Equal(t, "(client)", e2e.FindThread(t, cut, "sleeper").Node)
	requireSleeper(t, b.runDebugger(getInspectionInput(sleeper), "--attach", b.id))
	require.Contains(t, b.runDebugger("thread "+failer+"\ninfo command\n", "--attach", b.id), `started\nno such luck\n`)
	require.Equal(t, b.directory+"\n", b.runOnBuild("shell", failer, "--", "pwd"))
	require.Contains(t, b.RunAllstop("shell", b.id, sleeper).Stderr, "only on that machine")
}

func TestStepOverALocalCommand(t *testing.T) {
	t.Parallel()
	b := startBuild(t, harness.BorrowCluster(t), tickProgram, nil)
	b.waitForTicks()
	local := e2e.FindThread(t, b.pauseCompletely(), "local")
	e2e.CreateFile(t, b.getPath("release"))
	output := b.runDebugger(fmt.Sprintf("thread %d\nnext\nprint exit_code\nnext\n", local.ID), "--attach", b.id)
	require.Regexp(t, `(?s)call_client\("after"\).*\$1 = 0\n.*return exit_code`, output)
}
