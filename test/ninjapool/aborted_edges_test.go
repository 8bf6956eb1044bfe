//go:build linux

package ninjapool_test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestAbortedBuildRemovesOnlyOutputsOfInterruptedCommands(t *testing.T) {
	runOnCluster(t, map[string]func(*testing.T, *harness.Cluster){
		"quit": testQuitKeepsOutputs, "remote edge": testInterruptKeepsOutputOfRemoteEdge,
	})
}

func testQuitKeepsOutputs(t *testing.T, cluster *harness.Cluster) {
	for script, expectedText := range map[string]string{"break run\nrun\nquit\n": "Paused", "run\nquit\n": "exited with code 7"} {
		p := newProject(t, cluster, "build ../catalog: run\n  script = exit 7\n  depfile = catalog.d\n  pool = console\n", map[string]string{"catalog": "translated"})
		require.Contains(t, p.runDebugger(script).Stdout, expectedText)
		require.Equal(t, "translated", p.readFile("catalog"), script)
	}
}

func testInterruptKeepsOutputOfRemoteEdge(t *testing.T, cluster *harness.Cluster) {
	p := newProject(t, cluster, "build a: run\n  script = ../a.tool\n", map[string]string{"a.tool": "exec sleep 600"})
	running := p.startNinja()
	build := running.waitForLine(`(b-\d+): started`)[0]
	harness.WaitUntil(t, "the command runs", func() bool {
		p.cluster.RunAllstop("pause", build).RequireSuccess(t)
		defer p.cluster.RunAllstop("resume", build)
		return strings.Contains(p.cluster.RunAllstop("inspect", build, "processes").Stdout, "sleep 600")
	})
	p.writeFile("out/a", "edited")
	require.NoError(t, running.command.Process.Signal(os.Interrupt))
	running.requireExit(130)
	require.Equal(t, "edited", p.readFile("out/a"))

	p.writeFile("a.tool", "#!/bin/sh\necho built >a")
	p.runNinja().RequireSuccess(t)
	require.Equal(t, "built\n", p.readFile("out/a"))
}
