//go:build linux

package operations_test

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// The kill arrives before the activation of the moved shard, or during the replay of its thread.
func TestFailureCutHasThreadThatADrainIsMoving(t *testing.T) {
	p := startPool(t, poolOptions{nodeCount: 2})
	addWorkerNode := func() {
		node := p.addNode()
		node.flags = append(node.flags, "--label", "kind=worker")
		node.startProcess()
		p.waitUntilHealthy()
	}
	build := p.submitProgram(`
def compute_total():
    total = 0
    for index in range(1000000):
        total += index % 7
    print("computed")
    receive_message()
def main():
    print("started")
    wait_for_release()
    join_thread(spawn_thread(compute_total, labels = {"kind": "worker"}))
`)
	p.waitForLog(build, "started")
	addWorkerNode()
	p.releaseThreads()
	p.waitForLog(build, "computed")
	addWorkerNode()
	p.runClient("drain", "n2", "--detach")
	movePattern := regexp.MustCompile(`shard handover planned.*n2.*n3`)
	harness.WaitUntil(t, "the shard is moving", func() bool { return movePattern.MatchString(p.controllers[0].readLog()) })
	p.runClient("kill", build)

	command := harness.NewCommand(harness.NewContext(t), "debug", "--attach", build, "--config", p.getPath("operator.credentials"))
	command.Stdin = strings.NewReader("thread apply name=compute_total print total\n")
	output, err := command.CombinedOutput()
	require.Contains(t, string(output), "2999997")
	require.NoError(t, err)
}
