//go:build linux

package ninjaparity_test

import (
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

// observationTime is how long a test watches for progress that must not happen. The ticker writes every 5 ms.
const observationTime = 300 * time.Millisecond

// tickScript appends to ticks until the file ../finish exists. A process in a session of its own does the writing.
const tickScript = "setsid -w sh -c 'until test -e ../finish; do echo >> ticks; sleep 0.005; done' && touch ticker"

func newScript(lines ...string) io.Reader { return strings.NewReader(strings.Join(lines, "\n") + "\n") }

func (p *project) countTicks() int {
	content, _ := os.ReadFile(p.getPath("out/ticks")) // The file is absent before the first tick.
	return len(content)
}

func (p *project) waitForTick() {
	p.t.Helper()
	tickCount := p.countTicks()
	harness.WaitUntil(p.t, "the local command makes progress", func() bool { return p.countTicks() > tickCount })
}

// findRunningBuild returns the id of the only build of the project's cluster that has not ended.
func (p *project) findRunningBuild() string {
	p.t.Helper()
	listing := harness.DecodeJSON[struct{ Builds []dapclient.Build }](p.t, p.cluster.RunAllstop("ps", "--json").RequireSuccess(p.t))
	running := slices.DeleteFunc(listing.Builds, func(build dapclient.Build) bool { return build.State != "running" })
	require.Len(p.t, running, 1)
	return running[0].Build
}

func findThread(t *testing.T, snapshot dapclient.Snapshot, name string) dapclient.Thread {
	t.Helper()
	index := slices.IndexFunc(snapshot.Threads, func(thread dapclient.Thread) bool { return thread.Name == name })
	require.GreaterOrEqual(t, index, 0, "no thread is called %q: %+v", name, snapshot)
	return snapshot.Threads[index]
}

func TestStopFreezesALocalEdge(t *testing.T) {
	runCases(t, []mode{withPool}, map[string]string{"ordinary": "pool =", "console": "pool = console"}, func(t *testing.T, p *project, binding string) {
		p.addEdge("ticker:", tickScript, binding)
		client := startCommand(t, p.newBuildCommand(p.mode))
		p.waitForTick()
		build := p.findRunningBuild()
		for range 3 {
			snapshot := p.cluster.PauseBuildWithoutRefresh(build)
			tickCount, thread := p.countTicks(), findThread(t, snapshot, "ticker")
			require.Equal(t, []string{"stopped", "command"}, []string{thread.State, thread.Activity})
			require.Contains(t, p.cluster.RunAllstop("inspect", build, "processes", fmt.Sprint(thread.ID)).RequireSuccess(t), "until test -e")
			time.Sleep(observationTime)
			require.Equal(t, tickCount, p.countTicks())
			require.Equal(t, snapshot, p.cluster.InspectBuild(build))
			p.cluster.RunAllstop("resume", build).RequireSuccess(t)
			p.waitForTick()
		}
		p.writeFile("finish", "")
		client.requireSuccess()
		p.requireNoWork()
	})
}

// The command of a suspended client goes on running, so its thread must not be shown as stopped.
func TestSuspendedClientMakesAStopPartial(t *testing.T) {
	runInModes(t, []mode{withPool}, func(t *testing.T, p *project) {
		// A fork would wait for the client, which is its tracer.
		p.addEdge("ticker:", strings.Replace(tickScript, "sleep 0.005", "for digit in "+strings.Repeat("0 ", 3000)+"; do :; done", 1))
		p.addStatements(formatEdge("remote:", wrapScript(waitAtGate+" && touch remote")))
		client := p.startUntilGate("--remote", "evaluate")
		p.waitForTick()
		build := p.findRunningBuild()
		harness.SignalProcess(t, client.command.Process, syscall.SIGSTOP)
		p.waitForTick()
		harness.WaitUntil(t, "the remote thread is stopped without a refresh", func() bool {
			p.cluster.RunAllstop("pause", build).RequireSuccess(t)
			snapshot := p.cluster.InspectBuild(build)
			require.False(t, snapshot.Complete)
			states := map[string]string{} // A late node's threads may be missing.
			for _, thread := range snapshot.Threads {
				states[thread.Name] = thread.State
			}
			require.NotEqual(t, "stopped", states["ticker"])
			isConfirmed := states["remote"] == "stopped" && states["ticker"] != ""
			if !isConfirmed {
				p.cluster.RunAllstop("resume", build).RequireSuccess(t)
			}
			return isConfirmed
		})
		harness.WaitUntil(t, "the local thread is unreachable", func() bool {
			return findThread(t, p.cluster.InspectBuild(build), "ticker").State == "unreachable"
		})

		require.NoError(t, client.command.Process.Signal(syscall.SIGCONT))
		p.cluster.RunAllstop("resume", build).RequireSuccess(t)
		p.gate.openGate()
		p.writeFile("finish", "")
		client.requireSuccess()
		p.requireNoWork()
	})
}

func TestBuildOfADeadClientEnds(t *testing.T) {
	runInModes(t, []mode{withPool}, func(t *testing.T, p *project) {
		p.addEdge("stamp:", waitAtGate)
		client := p.startUntilGate()
		build := p.findRunningBuild()
		require.NoError(t, client.command.Process.Kill())
		require.Contains(t, []string{"failed", "cancelled"}, p.cluster.WaitForBuild(build).State)
	})
}

func TestKilledBuildEndsItsLocalCommands(t *testing.T) {
	runInModes(t, []mode{withPool}, func(t *testing.T, p *project) {
		p.addEdge("ticker:", strings.TrimPrefix(tickScript, "setsid -w "))
		client := startCommand(t, p.newBuildCommand(p.mode))
		p.waitForTick()
		p.cluster.RunAllstop("kill", p.findRunningBuild()).RequireSuccess(t)
		require.NotZero(t, client.waitForExit())
		tickCount := p.countTicks()
		time.Sleep(observationTime)
		require.Equal(t, tickCount, p.countTicks())
	})
}

func TestDetachedBuildRunsLocalEdges(t *testing.T) {
	runInModes(t, []mode{withPool}, func(t *testing.T, p *project) {
		p.environment = []string{"SUFFIX=of the user"}
		p.addProgram("", `"text"`, "")
		p.addEdge("result: app", waitAtGate+` && echo "$(./app) $SUFFIX" > result`)
		p.gate.closeGate()
		build := harness.DecodeJSON[dapclient.Build](t, p.requireBuild("--detach", "--json")).Build
		require.NoFileExists(t, p.getPath("out/result"))
		p.gate.openGate()
		require.Equal(t, "succeeded", p.cluster.WaitForBuild(build).State)
		p.requireFile("out/result", "text of the user\n")
		p.requireNoWork()
	})
}

func TestFailedLocalEdgeIsInTheCut(t *testing.T) {
	runInModes(t, []mode{withPool}, func(t *testing.T, p *project) {
		p.addEdge("broken:", "echo cause; exit 7")
		build := harness.DecodeJSON[dapclient.Build](t, p.requireFailedBuild("--json"))
		require.Equal(t, "failed", build.State)
		require.Equal(t, "failed", findThread(t, p.cluster.InspectBuild(build.Build), "broken").Activity)
	})
}

func TestSummaryNamesTheSlowestLocalProgram(t *testing.T) {
	runInModes(t, []mode{withPool}, func(t *testing.T, p *project) {
		p.writeFile("tools/table-generator", "#!/bin/sh\nsleep 1.5; touch table\n")
		p.addEdge("table:", "../tools/table-generator")
		result := p.runBuild()
		result.RequireSuccess(t)
		require.Contains(t, result.Stderr, "table-generator")
		require.Regexp(t, `--remote|\.allstopremote`, result.Stderr)
	})
}
