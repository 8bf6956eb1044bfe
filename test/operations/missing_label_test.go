//go:build linux

package operations_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/knownbug"
)

func TestDeadNodeIsRemovedWhileABuildWaitsForItsLabel(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{nodeCount: 3})
	build := p.submitProgram(`
def run_worker():
    print("started")
    wait_for_release()
    return 1
def main(): return join_thread(spawn_thread(run_worker, labels = {"name": "n0"}))
`)
	p.waitForLog(build, "started")
	p.nodes[0].killProcess()
	harness.WaitUntil(t, "the build waits for the label", func() bool { return strings.Contains(p.getBuild(build).WaitingReason, "with the labels") })
	p.runClient("nodes", "remove", "n0")
	require.NotContains(t, p.runClient("nodes"), "name=n0")

	p.nodes[0].startProcess()
	p.releaseThreads()
	p.requireResult(build, "1")
}

func TestThreadWithoutANodeIsNotLost(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{nodeCount: 3})
	p.runClient("drain", "n0")
	build := p.submitProgram(`
def run_worker(): pass
def main():
    worker = spawn_thread(run_worker, labels = {"name": "n0"})
    print("spawned")
    join_thread(worker)
`)
	p.waitForLog(build, "spawned")
	for _, command := range []string{"pause", "kill"} {
		p.runClient(command, build)
		summary := p.runClient("inspect", build, "summary")
		require.Regexp(t, `unconfirmed \(.*waiting for a node\)`, summary)
		require.Contains(t, summary, "2 threads on 1 node:")
		require.NotContains(t, summary, "lost")
	}
}

func TestSenderContinuesWhileItsReceiversWaitForANode(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{nodeCount: 3})
	p.runClient("drain", "n0")
	build := p.submitProgram(`
def run_worker(): receive_message()
def main():
    for index in range(20):
        send_message(spawn_thread(run_worker, labels = {"name": "n0"}), "x" * (1 << 20))
        print("sent", index)
`)
	p.waitForLog(build, "sent 0")
	hasSentAll := false
	for deadline := time.Now().Add(5 * time.Second); !hasSentAll && time.Now().Before(deadline); time.Sleep(250 * time.Millisecond) {
		hasSentAll = strings.Contains(p.runClient("logs", build), "sent 19")
	}
	p.runClient("drain", "n0", "--undo")
	require.Equal(t, "succeeded", p.waitForBuild(build).State)
	knownbug.ExpectFailure(t, "core-63", true, hasSentAll)
}
