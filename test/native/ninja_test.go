//go:build linux

package native_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// The edge crashes on a node, which keeps the evidence, and then again on the client.
func TestFailedNinjaEdge(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "cc", "gdb", "unshare")
	source := t.TempDir()
	for name, content := range map[string]string{
		"test.c":     "int main(void) {\n    return *(volatile int *)0;\n}\n",
		"unused.txt": "unused\n",
		"removed":    "",
		"build.ninja": `
rule compile
  command = cc -g $in -o $out
rule check
  command = echo partial >$out; rm removed; ln -s unused.txt link; cat link; ./test
build test: compile test.c
build result: check test
`} {
		require.NoError(t, os.WriteFile(filepath.Join(source, name), []byte(content), 0o644))
	}
	cluster := harness.StartCluster(t, 3, "--controllers", "1")
	build := cluster.WaitForBuild(harness.DecodeJSON[dapclient.Build](t, cluster.RunAllstop("ninja", "-C", source, "--json", "--remote", "test").Stdout).Build)
	e2e.RequireFailure(t, build, "exited with code 139")
	thread := regexp.MustCompile(`thread (\d+) \(result\)`).FindStringSubmatch(build.Error)[1]

	for range 2 {
		require.Equal(t, source+"\nunused\npartial\nlink\nresult\ntest\nunused.txt\n", cluster.RunAllstop("shell", build.Build, thread, "--",
			"sh", "-ec", "pwd; cat link result; ls | grep -v ninja; rm test; echo changed >result").RequireSuccess(t))
	}
	require.Contains(t, cluster.RunAllstop("gdb", build.Build, thread, "--", "-batch").RequireSuccess(t), "2\t    return *(volatile int *)0;")
	command := cluster.NewCommand("debug", "--attach", build.Build)
	command.Stdin = strings.NewReader("frame 0\n")
	require.Contains(t, harness.RunCommand(t, command).Stdout, "#0  main at "+source+"/test.c:2\n2\t    return *(volatile int *)0;")

	directory := filepath.Join(source, "export")
	cluster.RunAllstop("export", build.Build, thread, "--output-directory", directory).RequireSuccess(t)
	require.Equal(t, "partial\n", e2e.ReadFile(filepath.Join(directory, "outputs", source, "result")))
	require.NoFileExists(t, filepath.Join(directory, "outputs", source, "core"))
	result := harness.RunCommand(t, exec.Command(filepath.Join(directory, "rerun.sh")))
	require.Equal(t, "partial\n", e2e.ReadFile(filepath.Join(directory, "run", "work", source, "result")), result.Stderr)
	require.Contains(t, []int{139, -1}, result.ExitCode, "a shell may execute its last command directly")
	require.Equal(t, "partial\n", e2e.ReadFile(filepath.Join(source, "result")), "the shells must not change the user's files")
}

func TestCoreFileIsNoOutput(t *testing.T) {
	t.Parallel()
	e2e.RequireResult(t, `"file\n"`, harness.StartCluster(t, 3, "--controllers", "1").RunProgram(`
def main():
    outputs = run_command(["sh", "-c", "mkdir out; cd out; touch file; sh -c 'kill -SEGV $$'; true"], outputs = ["out"]).outputs
    return run_command(["ls", "out"], inputs = outputs).stdout
`))
}

// The kernel shows the tracer no signal before it kills such a process.
func TestCoreFileAfterASeccompKillIsNoOutput(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "cc")
	e2e.RequireResult(t, `"file\n"`, harness.StartCluster(t, 3, "--controllers", "1").RunProgram(`
SOURCE = """
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
int main(void) {
    struct sock_filter kill = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS);
    prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){1, &kill});
}
"""
def main():
    script = 'echo "$0" | cc -xc -o program - && mkdir out && cd out && touch file && ulimit -c $(ulimit -Hc) && ! ../program'
    outputs = run_command(["sh", "-c", script, SOURCE], outputs = ["out"]).outputs
    return run_command(["ls", "out"], inputs = outputs).stdout
`))
}
