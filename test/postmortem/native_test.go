//go:build linux

package postmortem_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

const crashSource = `#include <stdio.h>
#include <unistd.h>
void crash_now(int *pointer) {
    *pointer = 1; /* the crash */
}
void wait_forever(char *path) {
    fclose(fopen(path, "w"));
    for (;;) (void)(pause());
}
int main(int count, char **arguments) {
    if (count == 2) wait_forever(arguments[1]);
    while (access(arguments[1], F_OK)) usleep(1000);
    crash_now(0);
}
`

func TestCutHasNativeStacks(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("cc"); err != nil {
		t.Skip("the test needs cc")
	}
	cluster := harness.StartCluster(t, 3, "--slots", "2")
	program := harness.WriteProgram(t, `def run_test(binary, *arguments):
    run_command(["./test", get_param("marker")] + list(arguments), inputs = {"test": binary})

def main():
    binary = run_command(["cc", "-g", "-o", "test", "test.c"], inputs = {"test.c": get_source("test.c")}, outputs = ["test"]).outputs["test"]
    spawn_thread(run_test, binary, name = "waiter")
    join_thread(spawn_thread(run_test, binary, "crash", name = "crasher"))
`)
	require.NoError(t, os.WriteFile(filepath.Join(filepath.Dir(program), "test.c"), []byte(crashSource), 0o644))
	result := cluster.RunAllstop("run", program, "--json", "--param", "marker="+filepath.Join(t.TempDir(), "marker"))
	requireSessions(t, cluster, harness.DecodeJSON[dapclient.Build](t, result.Stdout).Build, `
		> (crasher)
		processes
		> (waiter)
		thread apply name=waiter frame function wait_forever
		> wait_forever at test.c:
		> ));`)
}

func TestFailedNinjaBuildShowsItsTargets(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, 3), t.TempDir()
	const manifest = "rule run\n  command = echo broken >&2; exit 7\nbuild part: run\nbuild all: phony part\n"
	require.NoError(t, os.WriteFile(filepath.Join(directory, "build.ninja"), []byte(manifest), 0o644))
	require.Equal(t, 1, cluster.RunAllstop("ninja", "-C", directory, "all").ExitCode)
	requireSessions(t, cluster, "b-1", `
		> exited with code 7
		> build part: run
		backtrace
		> all at build.ninja:4
		print outputs
		> ["part"]
		info command
		> broken`)
}
