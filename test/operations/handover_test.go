//go:build linux

package operations_test

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

// counterProgram has one thread, which prints each number once, and names its node first.
const counterProgram = `
def main():
    print("started on", get_node().name)
    count = 0
    while not is_released():
        print("count", count)
        count += 1
        sleep_ms(20)
    return "done"
`

// startCounter returns a build of counterProgram, the node that has it, and the two that are its backups.
func startCounter(t *testing.T) (p *pool, build string, owner *daemon, backups []*daemon) {
	p = startPool(t, poolOptions{nodeCount: 3})
	build = p.submitProgram(counterProgram)
	p.waitForLog(build, "count 3")
	log := p.runClient("logs", build)
	for _, node := range p.nodes {
		if strings.Contains(log, "started on "+node.name) {
			owner = node
		} else {
			backups = append(backups, node)
		}
	}
	for range 2 {
		p.addNode().startProcess()
	}
	p.waitUntilHealthy()
	return p, build, owner, backups
}

func (p *pool) finishCounter(build string) {
	p.releaseThreads()
	p.requireResult(build, `"done"`)
	lines := strings.Split(strings.TrimSpace(p.runClient("logs", build)), "\n")
	for count, line := range lines[1:] {
		require.True(p.t, strings.HasSuffix(line, fmt.Sprint("count ", count)), line)
	}
}

func TestDrainSurvivesTheDeathOfABackup(t *testing.T) {
	for name, restarts := range map[string]bool{"it stays down": false, "it restarts": true} {
		t.Run(name, func(t *testing.T) {
			p, build, owner, backups := startCounter(t)
			backups[0].killProcess()
			p.runClient("drain", owner.name, "--detach")
			if restarts {
				backups[0].startProcess()
			}
			p.runClient("drain", owner.name)
			owner.stopProcess()
			p.finishCounter(build)
		})
	}
}

func TestOwnerThatWasDeclaredDeadOutlivesItsBackup(t *testing.T) {
	p, build, owner, backups := startCounter(t)
	harness.SignalProcess(t, owner.command.Process, syscall.SIGSTOP)
	// The backup falls silent later, so the shard has been given away when it is declared dead.
	p.controllers[0].waitForMetric(`allstop_nodes{health="unreachable"}`, 1)
	backups[0].killProcess()
	p.controllers[0].waitForMetric(`allstop_nodes{health="dead"}`, 2)
	require.NoError(t, owner.command.Process.Signal(syscall.SIGCONT))
	p.finishCounter(build)
}

func TestDrainsDoNotCountAsCrashes(t *testing.T) {
	harness.SkipUnlessLong(t)
	p := startPool(t, poolOptions{nodeCount: 4})
	build := p.submitProgram(`
def main():
    return run_command(["sh", "-c", "cd %s; echo >> runs; until test -e released; do sleep 0.05; done" % get_param("directory")]).exit_code
`)
	waitForRunCount := func(expected int) {
		harness.WaitUntil(t, "the command runs again", func() bool {
			runs, _ := os.ReadFile(p.getPath("runs"))
			require.NotEqual(t, "failed", p.getBuild(build).State)
			return len(runs) >= expected
		})
	}
	for runCount := 1; runCount <= 6; runCount++ {
		waitForRunCount(runCount)
		node := harness.DecodeJSON[dapclient.Snapshot](t, p.runClient("pause", build, "--json")).Threads[0].Node
		// A drain ends only a frozen command.
		p.runClient("drain", node)
		p.runClient("drain", node, "--undo")
		p.runClient("resume", build)
	}
	p.releaseThreads()
	p.requireResult(build, "0")
}
