//go:build linux

package outages_test

import (
	"regexp"
	"testing"

	"github.com/google/go-dap"
	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// heldStop is a stopped build with the client that an engineer has left open.
type heldStop struct {
	name string
	// pids lists the client's processes.
	pids []int
	// requireNotice waits until the client has said pattern.
	requireNotice func(pattern string)
	// inspectStop checks that the client shows the same stop, which a refresh completes, and finishBuild resumes it and checks the outputs.
	inspectStop, finishBuild func()
}

// holdStops stops each kind of build under each kind of client.
func holdStops(t *testing.T, cluster *harness.Cluster) (stops []heldStop) {
	for workloadName, newWorkload := range workloadConstructors {
		for clientName, holdStop := range map[string]func(*testing.T, *harness.Cluster, *workload) heldStop{"terminal": holdInTerminal, "adapter": holdInAdapter, "pause": holdWithPause} {
			stop := holdStop(t, cluster, newWorkload(t))
			stop.name = workloadName + " under " + clientName
			stops = append(stops, stop)
		}
	}
	return stops
}

func holdInTerminal(t *testing.T, cluster *harness.Cluster, w *workload) heldStop {
	debugger := startProcess(t, cluster, "debug", w.program)
	debugger.writeInput("break target\nrun\n")
	build := debugger.waitForOutput(`as build (b-\d+)`)
	debugger.waitForOutput("Breakpoint 1: ")
	snapshot := cluster.WaitForCompleteStop(build)
	return heldStop{
		pids: listClientProcesses(t, debugger.command.Process.Pid), requireNotice: func(pattern string) { debugger.waitForOutput(pattern) },
		inspectStop: func() {
			debugger.writeInput("print " + w.expression + "\n")
			debugger.waitForOutput(`\$\d+ = ` + regexp.QuoteMeta(w.expectedValue))
			require.Equal(t, snapshot.Threads, cluster.WaitForCompleteStop(build).Threads)
		},
		finishBuild: func() {
			w.writeFile("open", "")
			debugger.writeInput("delete 1\ncontinue\nquit\n")
			require.Contains(t, debugger.requireExit(0), "[Build "+build+" succeeded]")
			w.requireOutputs()
		},
	}
}

func holdInAdapter(t *testing.T, cluster *harness.Cluster, w *workload) heldStop {
	adapter, err := dapclient.StartClient(newCommand(cluster, "dap"))
	require.NoError(t, err)
	t.Cleanup(adapter.Close)
	setBreakpoints := func(breakpoints ...dap.FunctionBreakpoint) error {
		return adapter.CallAdapter(harness.NewContext(t), "setFunctionBreakpoints", dapclient.Object{"breakpoints": append([]dap.FunctionBreakpoint{}, breakpoints...)}, nil)
	}
	require.NoError(t, adapter.BeginSession(harness.NewContext(t), "launch", dapclient.Object{"program": w.program, "config": cluster.ConfigPath}, func() error {
		return setBreakpoints(dap.FunctionBreakpoint{Name: "target"})
	}))
	stop, err := adapter.WaitForStop(harness.NewContext(t))
	require.NoError(t, err)
	snapshot := harness.WaitForCompleteSnapshot(t, adapter)
	return heldStop{
		pids: listClientProcesses(t, adapter.GetProcess().Pid),
		requireNotice: func(pattern string) {
			for ctx := harness.NewContext(t); ; {
				event, err := adapter.WaitForEvent(ctx, "output")
				require.NoError(t, err, pattern)
				if regexp.MustCompile(pattern).Match(event.Body) {
					return
				}
			}
		},
		inspectStop: func() {
			ctx := harness.NewContext(t)
			frames, err := adapter.GetStack(ctx, stop.ThreadId)
			require.NoError(t, err)
			value, err := adapter.EvaluateExpression(ctx, frames[0].Id, w.expression)
			require.NoError(t, err)
			require.Equal(t, w.expectedValue, value)
			require.Equal(t, snapshot.Threads, harness.WaitForCompleteSnapshot(t, adapter).Threads)
		},
		finishBuild: func() {
			w.writeFile("open", "")
			require.NoError(t, setBreakpoints())
			require.NoError(t, adapter.ContinueBuild(harness.NewContext(t), stop.ThreadId))
			build, err := adapter.WaitForEnd(harness.NewContext(t))
			require.NoError(t, err)
			require.Equal(t, []string{snapshot.Build, "succeeded"}, []string{build.Build, build.State}, build.Error)
			w.requireOutputs()
		},
	}
}

// startWorkload runs w without a debugger, and returns once it waits for the file "open".
func startWorkload(t *testing.T, cluster *harness.Cluster, w *workload) (client *process, build string) {
	if !w.hasLocalCommand {
		client = startProcess(t, cluster, append(w.arguments, "--param", "gate="+w.getPath("open"))...)
		build = client.waitForOutput(`(b-\d+): started`)
		client.waitForOutput("begun")
		return client, build
	}
	client = startProcess(t, cluster, w.arguments...)
	build = client.waitForOutput(`(b-\d+): started`)
	e2e.WaitForFile(t, w.getPath("out/target"))
	return client, build
}

// holdWithPause also follows the build with wait and logs.
func holdWithPause(t *testing.T, cluster *harness.Cluster, w *workload) heldStop {
	client, build := startWorkload(t, cluster, w)
	processes := []*process{client, startProcess(t, cluster, "wait", build)}
	// Only a line shows that logs has connected, and a test build has none.
	if w.arguments[0] != "test" {
		processes = append(processes, startProcess(t, cluster, "logs", build, "--follow"))
		processes[2].waitForOutput("begun")
	}
	var pids []int
	for _, p := range processes {
		pids = append(pids, listClientProcesses(t, p.command.Process.Pid)...)
	}
	snapshot := cluster.PauseBuild(build)
	processes[1].waitForOutput("stopped")
	return heldStop{
		pids: pids,
		requireNotice: func(pattern string) {
			for _, p := range processes {
				p.waitForOutput(pattern)
			}
		},
		inspectStop: func() {
			require.Equal(t, snapshot.Threads, cluster.WaitForCompleteStop(build).Threads)
		},
		finishBuild: func() {
			w.writeFile("open", "")
			cluster.RunAllstop("resume", build).RequireSuccess(t)
			for _, p := range processes {
				p.requireExit(0)
			}
			require.Contains(t, processes[1].getOutput(), build+": succeeded")
			w.requireOutputs()
		},
	}
}

func finishStops(t *testing.T, stops []heldStop) {
	for _, stop := range stops {
		t.Log("finishing", stop.name)
		stop.inspectStop()
		stop.finishBuild()
	}
}
