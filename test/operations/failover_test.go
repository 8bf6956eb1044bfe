//go:build linux

package operations_test

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// startSuccessorBeforeNodes returns a build with a new coordinator that has
// heard from no node because all are paused, and the log that its predecessor has served.
func startSuccessorBeforeNodes(t *testing.T) (p *pool, build, log string) {
	p = startPool(t, poolOptions{nodeCount: 3})
	build = p.submitProgram(`
def work(index):
    print("worker", index)
    receive_message()

def main():
    for index in range(3):
        spawn_thread(work, index, labels = {"name": "n%d" % index})
    receive_message()
`)
	harness.WaitUntil(t, "all workers have printed", func() bool {
		log = p.runClient("logs", build)
		return strings.Count(log, "worker") == 3
	})
	p.controllers[0].killProcess()
	p.signalNodes(syscall.SIGSTOP)
	p.controllers[0].startProcess()
	p.controllers[0].waitForMetric("allstop_coordinator_terms_total", 1)
	return p, build, log
}

func (p *pool) signalNodes(signal syscall.Signal) {
	for _, node := range p.nodes {
		require.NoError(p.t, node.command.Process.Signal(signal))
	}
}

func TestLogKeepsItsLinesAcrossAFailover(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"logs", "kill"} {
		t.Run(command, func(t *testing.T) {
			p, build, log := startSuccessorBeforeNodes(t)
			client := harness.NewCommand(harness.NewContext(t), command, build, "--config", p.getPath("operator.credentials"))
			var output strings.Builder
			client.Stdout = &output
			require.NoError(t, client.Start())
			time.Sleep(300 * time.Millisecond)
			p.signalNodes(syscall.SIGCONT)
			require.NoError(t, client.Wait())
			laterLog := output.String()
			if command == "kill" {
				laterLog = p.runClient("logs", build)
			}
			require.ElementsMatch(t, strings.Split(log, "\n"), strings.Split(laterLog, "\n"))
		})
	}
}

func TestSuccessorServesTheWholeLogWithoutAnyNode(t *testing.T) {
	t.Parallel()
	p, build, log := startSuccessorBeforeNodes(t)
	require.Equal(t, log, p.runClient("logs", build))
}
