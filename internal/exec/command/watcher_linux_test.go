package command

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/exec/command/inspector"
	"allstop/test/harness"
)

// With a pipe, every command is traced, and must behave as without.
func TestCorePatternWithPipe(t *testing.T) {
	harness.SkipUnlessLong(t) // It repeats most tests of the package.
	t.Parallel()
	path := filepath.Join(t.TempDir(), "core_pattern")
	require.NoError(t, os.WriteFile(path, []byte("|/usr/share/apport/apport -p%p\n"), 0o644))
	tests := exec.CommandContext(t.Context(), getExecutable(t), "-test.timeout=20m", "-test.run", "Crash|Freeze|Frozen|Thaw|OwnTracer|Held|Stacks|DieWith")
	tests.Env = append(os.Environ(), corePatternVariable+"="+path)
	output, err := tests.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestCommandUsesItsOwnTracer(t *testing.T) {
	t.Parallel()
	group := newTestRunner(t, Config{Slots: 1}).NewGroup("build")
	for program, test := range map[string]struct{ script, expected string }{
		"grep":   {`grep TracerPid /proc/self/status`, "TracerPid:\t0\n"},
		"strace": {`strace -f -e trace=chdir sh -c '(cd /)' 2>&1`, `chdir("/")`},
		"gdb":    {`gdb -nx -batch -ex run --args sh -c 'kill -SEGV $$'`, "Program received signal SIGSEGV"},
		// LeakSanitizer attaches to its process at the exit, and fails it if that is refused.
		"cc": {`echo 'int main() { return 0; }' | cc -fsanitize=address -x c - && ./a.out && echo checked`, "checked"},
	} {
		t.Run(program, func(t *testing.T) {
			harness.SkipWithoutPrograms(t, program)
			require.Contains(t, waitForSuccess(t, startScript(t, group, test.script)), test.expected)
		})
	}
}

func TestCrashesMeetFreezes(t *testing.T) {
	runForFreezers(t, func(t *testing.T, runner *Runner) {
		group := runner.NewGroup("build")
		command := newTestCommand(t, group)
		require.NoError(t, os.Mkdir(filepath.Join(command.GetDirectory(), "core"), 0o755))
		const script = `trap '' QUIT; trap : ABRT; kill -QUIT $$; kill -ABRT $$
			for i in $(seq 30); do sh -c 'kill -BUS $$'; [ $? = 135 ] || exit 1; done`
		require.NoError(t, command.StartProcess(t.Context(), Process{Argv: []string{"sh", "-c", script}}))
		freezeUntilDone(t, group, command)
		waitForSuccess(t, command)
		processes := describeCommand(t, command).Processes
		require.Len(t, processes, inspector.MaxCoreCount)
		require.Equal(t, "SIGBUS", processes[0].Signal)
	})
}
