package recovery_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"allstop/test/harness"
	"allstop/test/harness/knownbug"
)

// The command outgrows its tmpfs first, and so runs on the disk, which refuses its allocation of 1 GiB.
func TestRefusedWriteOfACommandThatTracesItselfGivesNoResult(t *testing.T) {
	harness.SkipUnlessLong(t)
	harness.SkipWithoutPrograms(t, "perl", "unshare", "setpriv", "fallocate")
	t.Parallel()
	cluster, _ := startClusterWithSmallDisk(t, false)
	const program = `
def work():
    script = "while [ $(stat -f -c %b .) -gt 1000000000 ]; do fallocate -l 32M $(mktemp); sleep 0.05; done; " + get_param("script")
    return run_command(["sh", "-c", script]).stdout
def main(): return join_thread(spawn_thread(work, labels = {"os": "windows"}))`
	newScript := func(prefix string) string {
		return fmt.Sprintf(`script=perl -e '%s open(F, ">table"); syscall(%d, fileno(F), 0, 0, 1 << 30); print((stat(F))[7])'; true`, prefix, unix.SYS_FALLOCATE)
	}
	control := cluster.SubmitProgram(program, newScript(""))
	waitForDiscardedRun(t, cluster, control, "no space")
	cluster.RunAllstop("kill", control).RequireSuccess(t)

	build := cluster.RunProgram(program, newScript(fmt.Sprintf("syscall(%d, 0, 0, 0, 0) == 0 or exit;", unix.SYS_PTRACE)))
	require.NotEqual(t, `""`, string(build.Result), "PTRACE_TRACEME has failed")
	knownbug.ExpectFailure(t, "operator-52", false, string(build.Result) == `"0"`)
}
