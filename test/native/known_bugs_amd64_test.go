//go:build linux

package native_test

import (
	"fmt"
	"net"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
	"allstop/test/harness/knownbug"
)

func TestBreakpointAppliesToOneOfTwoSourcesThatAreStagedUnderOneName(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "cc")
	directory := t.TempDir()
	runScript(t, directory, `for name in first second; do mkdir $name; printf 'int main(void) {\n  return !"%s";\n}\n' $name >$name/main.c; done`)
	require.NoError(t, os.WriteFile(directory+"/build.star", []byte(`
def main():
    for name in ["first", "second"]:
        compiled = run_command(["cc", "-g", "main.c", "-o", "test"], inputs = {"main.c": get_source(name + "/main.c")}, outputs = ["test"])
        run_command(["./test"], inputs = compiled.outputs)
`), 0o644))
	output := debugInTerminal(t, harness.BorrowCluster(t).NewCommand("debug", directory+"/build.star"), "logpoint second/main.c:2 reached\nrun\n")
	require.Contains(t, output, "] reached")
	knownbug.ExpectFailure(t, "native-5", 1, strings.Count(output, "] reached"))
}

// The command crashes only while the listener exists.
func TestDrainKeepsTheVerdictOfACrashThatHasStoppedTheDebugger(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "bash")
	for _, isDrained := range []bool{false, true} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		program := harness.WriteProgram(t, fmt.Sprintf(`
def main():
    run_command(["bash", "-c", "if true </dev/tcp/127.0.0.1/%d; then kill -SEGV $$; fi"])
`, listener.Addr().(*net.TCPAddr).Port))
		cluster, ctx := harness.StartCluster(t, 4, "--controllers", "1"), harness.NewContext(t)
		adapter := cluster.StartAdapter()
		require.NoError(t, adapter.BeginSession(ctx, "launch", dapclient.Object{"program": program}, func() error { return nil }))
		stop, err := adapter.WaitForStop(ctx)
		require.NoError(t, err)
		require.Equal(t, "exception", stop.Reason)
		require.NoError(t, listener.Close())
		snapshot := harness.WaitForCompleteSnapshot(t, adapter)
		if isDrained {
			cluster.RunAllstop("drain", e2e.FindThread(t, snapshot, "main").Node).RequireSuccess(t)
		}
		require.NoError(t, adapter.ContinueBuild(ctx, stop.ThreadId))
		if state := cluster.WaitForBuild(snapshot.Build).State; isDrained {
			knownbug.ExpectFailure(t, "crashes-2", "failed", state)
		} else {
			require.Equal(t, "failed", state)
		}
	}
}
