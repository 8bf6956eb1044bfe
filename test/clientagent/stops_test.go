//go:build linux

package clientagent_test

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// observationDuration is 30 periods of tick.sh.
const observationDuration = 300 * time.Millisecond

func (b *testBuild) requireNoTicks() {
	b.t.Helper()
	ticks := b.readFile("ticks")
	time.Sleep(observationDuration)
	require.Equal(b.t, ticks, b.readFile("ticks"))
}

func TestStopFreezesTheCommand(t *testing.T) {
	t.Parallel()
	b := startBuild(t, harness.BorrowCluster(t), tickProgram, nil)
	for range 3 {
		b.waitForTicks()
		snapshot := b.pauseCompletely()
		local := e2e.FindThread(t, snapshot, "local")
		require.Equal(t, []string{"(client)", "command", "run_local"}, []string{local.Node, local.Activity, local.Frames[0].Function})
		b.requireNoTicks()
		require.Equal(t, snapshot, b.InspectBuild(b.id))
		b.runOnBuild("resume")
	}
	b.releaseCommand("0")
}

func TestStopSurvivesFailover(t *testing.T) {
	t.Parallel()
	b := startBuild(t, harness.StartCluster(t, 3, "--controllers", "3"), tickProgram, nil)
	b.waitForTicks()
	snapshot, ticks := b.pauseCompletely(), b.readFile("ticks")
	b.KillMember(b.findCoordinator())
	require.Equal(t, snapshot.Threads, b.pauseCompletely().Threads)
	require.Equal(t, ticks, b.readFile("ticks"))
	b.runOnBuild("resume")
	b.waitForTicks()
	b.releaseCommand("0")
}

func TestSuspendedClientCostsAPartialStop(t *testing.T) {
	t.Parallel()
	// A fork would wait for the client, which is its tracer.
	script := strings.Replace(tickScript, "sleep 0.01", "count=0; while [ $((count += 1)) -lt 3000 ]; do :; done", 1)
	b := startBuild(t, harness.BorrowCluster(t), tickProgram, map[string]string{"tick": script})
	b.waitForTicks()
	b.signalClient(syscall.SIGSTOP)
	b.runOnBuild("pause")
	snapshot := b.InspectBuild(b.id)
	require.False(t, snapshot.Complete)
	require.NotEqual(t, "stopped", e2e.FindThread(t, snapshot, "local").State)
	b.waitForTicks()
	snapshot = b.waitForSnapshot("the client is unreachable, and main is stopped", func(snapshot dapclient.Snapshot) bool {
		return e2e.FindThread(t, snapshot, "local").State == "unreachable" && e2e.FindThread(t, snapshot, "main").State == "stopped"
	})
	require.False(t, snapshot.Complete)
	require.Empty(t, e2e.FindThread(t, snapshot, "local").Frames)

	b.signalClient(syscall.SIGCONT)
	require.Equal(t, snapshot.Epoch, b.pauseCompletely().Epoch)
	b.requireNoTicks()
	b.runOnBuild("resume")
	b.releaseCommand("0")
}

func TestSuspendedClientWithoutCommandsLeavesTheStopIncomplete(t *testing.T) {
	t.Parallel()
	b := startBuild(t, harness.BorrowCluster(t), "def main():\n    call_client('joined')\n    receive_message()\n", nil)
	e2e.WaitForFile(t, b.getPath("calls"))
	b.signalClient(syscall.SIGSTOP)
	b.runOnBuild("pause")
	snapshot := b.waitForSnapshot("main is stopped", func(snapshot dapclient.Snapshot) bool { return snapshot.Threads[0].State == "stopped" })
	require.False(t, snapshot.Complete)
}

func TestKilledClientBecomesUnreachable(t *testing.T) {
	t.Parallel()
	b := startBuild(t, harness.BorrowCluster(t), tickProgram, nil)
	b.waitForTicks()
	b.pauseCompletely()
	ticks := b.readFile("ticks")
	b.signalClient(syscall.SIGKILL)
	snapshot := b.waitForSnapshot("the client is unreachable", func(snapshot dapclient.Snapshot) bool { return !snapshot.Complete })
	require.Equal(t, "unreachable", e2e.FindThread(t, snapshot, "local").State)
	harness.WaitUntil(t, "the command is dead", func() bool { return !e2e.IsProcessAlive(b.readFile("starts")) })
	require.Equal(t, ticks, b.readFile("ticks"))
}

func TestDeadClientEndsItsBuild(t *testing.T) {
	t.Parallel()
	b := startBuild(t, harness.BorrowCluster(t), tickProgram, nil)
	b.waitForTicks()
	b.signalClient(syscall.SIGKILL)
	build := b.WaitForBuild(b.id)
	require.Equal(t, "cancelled", build.State)
	require.Contains(t, build.Error, "the client of the build has closed its connection, and opened no other for 30s")
}
