//go:build linux

package makepool_test

import (
	"strings"
	"syscall"
	"testing"

	"github.com/google/go-dap"
	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

func TestBreakpointsStopMakeAndTheBuildSurvivesANode(t *testing.T) {
	t.Parallel()
	cluster, ctx := harness.StartCluster(t, 4), harness.NewContext(t)
	p := newProject(t, cluster, map[string]string{
		"Makefile": "printed: app\n>./app >$@\napp: main.o\n>$(CC) $< -o $@\nmain.o: begin\n>$(CC) -g -c main.c\nbegin:\n>@touch waiting; until test -e begin; do sleep 0.05; done\n",
		"main.c":   "#include <stdio.h>\nvoid greet(void) {\n  puts(\"hello\");\n}\nint main(void) { greet(); }\n",
	})
	client, build := p.startMake()
	p.waitForFile("waiting")
	require.Contains(t, cluster.RunAllstop("ps").RequireSuccess(t), "make -C ")
	editor := cluster.StartAdapter()
	require.NoError(t, editor.BeginSession(ctx, "attach", dapclient.Object{"build": build}, func() error {
		return editor.CallAdapter(ctx, "setFunctionBreakpoints", dapclient.Object{"breakpoints": []dap.FunctionBreakpoint{{Name: "./app"}, {Name: "greet"}}}, nil)
	}))
	p.writeFile("begin", "")

	stop, err := editor.WaitForStop(ctx)
	require.NoError(t, err)
	var names []string
	var hitNode string
	for _, thread := range cluster.InspectBuild(build).Threads {
		if names = append(names, thread.Name); thread.Hit {
			require.Equal(t, "app", thread.Name)
			hitNode = thread.Node
		}
	}
	require.Contains(t, names, "make")
	require.NoFileExists(t, p.getPath("app"))
	require.Contains(t, cluster.RunAllstop("inspect", build, "processes").RequireSuccess(t), "cc main.o -o app")
	cluster.KillMember(hitNode)
	require.NoError(t, editor.ContinueBuild(ctx, stop.ThreadId))

	for topFrame := ""; !strings.HasPrefix(topFrame, "greet"); {
		// A revision for the lost node announces the first stop again.
		epoch := stop.Epoch
		for stop.Epoch == epoch {
			stop, err = editor.WaitForStop(ctx)
			require.NoError(t, err, p.readLog())
		}
		frames, err := editor.GetStack(ctx, stop.ThreadId)
		require.NoError(t, err)
		topFrame = frames[0].Name
		require.NoError(t, editor.ContinueBuild(ctx, stop.ThreadId))
	}
	require.NoError(t, client.Wait(), p.readLog())
	require.Equal(t, "hello\n", harness.ReadFile(t, p.getPath("printed")))
}

func TestInterruptRemovesThePartialTarget(t *testing.T) {
	t.Parallel()
	cluster := harness.BorrowCluster(t)
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGQUIT} {
		p := newProject(t, cluster, map[string]string{"Makefile": "partial: unit.o\n>@ulimit -c 0; touch $@ waiting; exec sleep 3600\n", "unit.c": "int unit;\n"})
		client, _ := p.startMake()
		p.waitForFile("waiting")
		require.NoError(t, syscall.Kill(-client.Process.Pid, signal))
		require.Error(t, client.Wait())
		require.Equal(t, 128+int(signal), client.ProcessState.ExitCode(), p.readLog())
		require.Contains(t, p.readLog(), "Deleting file 'partial'")
		require.NoFileExists(t, p.getPath("partial"))
		require.FileExists(t, p.getPath("unit.o"))
	}
}

func TestRestartRemovesThePartialTargetAndKeepsTheTokens(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 3, "--slots", "1")
	blocker := takeAllSlots(t, cluster)
	p := newProject(t, cluster, map[string]string{
		"Makefile": ".PHONY: all\nall: 1.o 2.o 3.o 4.o table\n%.o:\n>@$(CC) -c unit.c -o $@\n" +
			"table:\n>@(echo first; echo >>starts; until test -e gate; do sleep 0.05; done; echo second) >$@\n",
		"unit.c": "int unit;\n",
	})
	client, build := p.startMake()
	p.waitForFile("starts")
	debugger := cluster.NewCommand("debug", "--attach", build)
	debugger.Stdin = strings.NewReader("thread apply name=make restart\ndetach\n")
	harness.RunCommand(t, debugger).RequireSuccess(t)
	harness.WaitUntil(t, "the recipe has started again", func() bool { return harness.ReadFile(t, p.getPath("starts")) == "\n\n" })
	cluster.RunAllstop("kill", blocker).RequireSuccess(t)
	p.writeFile("gate", "")
	require.NoError(t, client.Wait(), p.readLog())
	require.Equal(t, "first\nsecond\n", harness.ReadFile(t, p.getPath("table")))
}
