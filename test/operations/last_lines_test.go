//go:build linux

package operations_test

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// printWithoutController returns a pool whose controller is down, and a build that has meanwhile printed a line on n0.
func printWithoutController(t *testing.T) (p *pool, build string) {
	p = startPool(t, poolOptions{nodeCount: 3})
	build = p.submitProgram(`
def work():
    print("started")
    wait_for_release()
    print("diagnostic")
    sleep_ms(1000)
    run_command(["touch", get_param("directory") + "/printed"])
    receive_message()

def main():
    spawn_thread(work, labels = {"name": "n0"})
    receive_message()
`)
	p.waitForLog(build, "started")
	p.controllers[0].killProcess()
	p.releaseThreads()
	harness.WaitUntil(t, "the thread has printed", func() bool {
		_, err := os.Stat(p.getPath("printed"))
		return err == nil
	})
	return p, build
}

func TestEndingBuildGetsLinesFromBackups(t *testing.T) {
	t.Parallel()
	p, build := printWithoutController(t)
	harness.SignalProcess(t, p.nodes[0].command.Process, syscall.SIGSTOP)
	p.controllers[0].startProcess()
	p.controllers[0].waitForMetric("allstop_coordinator_terms_total", 1)
	p.runAs("operator", "kill", build)
	log := p.runClient("logs", build)
	require.Equal(t, 1, strings.Count(log, "diagnostic"), log)
	require.NotContains(t, log, "missing")
}

func TestLogSaysThatLinesMayBeMissing(t *testing.T) {
	t.Parallel()
	p, build := printWithoutController(t)
	for _, node := range p.nodes {
		node.killProcess()
		node.startProcess()
	}
	p.controllers[0].startProcess()
	p.waitUntilHealthy()
	require.Equal(t, "failed", p.waitForBuild(build).State)
	require.Contains(t, p.runClient("logs", build), "the last lines of the threads on n0 may be missing")
}

func TestLongThreadNamesKeepSegmentsReadable(t *testing.T) {
	p := startPool(t, poolOptions{nodeCount: 3})
	build := p.submitProgram(`
def work():
    for index in range(20000):
        print(index)

def main():
    join_thread(spawn_thread(work, name = "x" * 8000))
`)
	p.requireResult(build, "null")
	require.Equal(t, 20000, strings.Count(p.runClient("logs", build), "\n"))
}
