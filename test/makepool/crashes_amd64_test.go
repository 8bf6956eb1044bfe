//go:build linux

package makepool_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

func TestCrashInARecipeStopsTheDebuggerAndLeavesACoreFile(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "gdb")
	cluster, ctx := harness.StartCluster(t, 3, "--controllers", "1"), harness.NewContext(t)
	p := newProject(t, cluster, map[string]string{
		"Makefile": "check: app\n>@touch waiting; until test -e begin; do sleep 0.05; done\n>./app\napp: main.c\n>$(CC) -g $< -o $@\n",
		"main.c":   "int main(void) {\n  int evidence = 4242;\n  return evidence + *(volatile int *)0;\n}\n",
	})
	client, build := p.startMake()
	p.waitForFile("waiting")
	editor := cluster.StartAdapter()
	require.NoError(t, editor.BeginSession(ctx, "attach", dapclient.Object{"build": build}, func() error { return nil }))
	p.writeFile("begin", "")
	stop, err := editor.WaitForStop(ctx)
	require.NoError(t, err)
	require.Contains(t, stop.Text, "(app) has received SIGSEGV")
	require.NoError(t, editor.ContinueBuild(ctx, stop.ThreadId))
	require.Error(t, client.Wait())
	require.Equal(t, 2, client.ProcessState.ExitCode(), p.readLog())
	require.Contains(t, p.readLog(), "check] Segmentation fault\n")

	debugger := cluster.NewCommand("debug", "--attach", build)
	debugger.Env = append(debugger.Environ(), "XDG_CACHE_HOME="+p.getPath("../cache"))
	debugger.Stdin = strings.NewReader("frame function main\nprint evidence\n")
	require.Contains(t, harness.RunCommand(t, debugger).RequireSuccess(t), "$1 = 4242")
}
