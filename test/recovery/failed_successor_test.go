//go:build linux

package recovery_test

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func (p handoverPool) waitForDeadNode() {
	harness.WaitUntil(p.t, "a node is dead", func() bool {
		return strings.Contains(p.Client.RunAllstop("nodes", "--json").RequireSuccess(p.t), `"dead"`)
	})
}

// listNodesStartingWith returns all nodes, with first at index 0.
func (p handoverPool) listNodesStartingWith(first *harness.Daemon) []*harness.Daemon {
	index := slices.Index(p.Nodes, first)
	return slices.Concat(p.Nodes[index:], p.Nodes[:index])
}

func TestLeavingNodeWithThreadsWaitsForAFailedSuccessor(t *testing.T) {
	for _, nodeCount := range []int{3, 5} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			harness.SkipUnlessLong(t)
			p := startHandoverPool(t, nodeCount, "--leave-timeout", "1h")
			build := p.submitProgram(ringProgram)
			p.Client.WaitForLog(build, "value 60")
			nodes := p.listNodesStartingWith(p.findNode(p.Client.PauseBuild(build), "main"))
			p.Client.RunAllstop("resume", build).RequireSuccess(t)
			leaving, paused := nodes[:nodeCount-2], nodes[nodeCount-1]
			paused.SendSignal(syscall.SIGSTOP)
			p.waitForDeadNode()
			for _, node := range leaving {
				node.BeginDeparture()
			}
			harness.WaitUntil(t, "a node waits for its second successor", func() bool {
				require.NotContains(t, leaving[0].ReadLog(), "exiting without a complete handover")
				return slices.ContainsFunc(leaving, func(node *harness.Daemon) bool {
					return strings.Contains(node.ReadLog(), "waiting for the dead nodes")
				})
			})
			paused.SendSignal(syscall.SIGCONT)
			for _, node := range leaving {
				node.WaitForExit()
			}
			require.Contains(t, leaving[0].ReadLog(), "left the pool")
			p.requireResult(build, "20")
		})
	}
}

func TestLeavingNodeWaitsForAFailedSuccessorOnlyUntilItsTimeout(t *testing.T) {
	harness.SkipUnlessLong(t)
	p := startHandoverPool(t, 3, "--leave-timeout", "10s")
	build, owner := p.submitWaitingCommand()
	dead := p.listNodesStartingWith(owner)[1]
	dead.KillProcess()
	p.waitForDeadNode()
	owner.BeginDeparture()
	owner.WaitForExit()
	require.Contains(t, owner.ReadLog(), "--leave-timeout of 10s has passed")
	dead.StartProcess()
	p.requireResult(build, "0")
}
