//go:build linux

package ninjaparity_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// Only the missing output makes the edge run, so its old line in the log matches the partial one.
func TestPartialOutputOfAKilledBuildIsOutOfDate(t *testing.T) {
	type scenario struct {
		binding  string
		nextMode mode
	}
	runCases(t, []mode{withoutPool, withPool}, map[string]scenario{
		"thenAllstop": {"restat =", withoutPool}, "thenNinja": {"restat =", underNinja},
		"restat": {"restat = 1", underNinja}, "generator": {"generator = 1", underNinja},
	}, func(t *testing.T, p *project, scenario scenario) {
		p.writeFile("source", "")
		p.addEdge("table: ../source", "echo partial > table && "+waitAtGate+" && test ! -e ../killed && echo complete > table", scenario.binding)
		p.runNinja()
		p.runShell("rm out/table; touch killed")
		build := p.startUntilGate()
		require.NoError(t, build.command.Process.Signal(syscall.SIGKILL))
		build.waitForExit()
		p.requireFile("out/table", "partial\n")
		next := startCommand(t, p.newBuildCommand(scenario.nextMode, "-n"))
		next.requireSuccess()
		require.Contains(t, next.output.String(), "RUN table")
	})
}
