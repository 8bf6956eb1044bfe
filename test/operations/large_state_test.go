//go:build linux

package operations_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// The names take 96 MB, on one node, which exceeds transport.MaxFrameSize.
func TestLargeThreadTableSurvivesAFailoverAndAStop(t *testing.T) {
	p := startPool(t, poolOptions{nodeCount: 3})
	build := p.submitProgram(`
def wait_for_message():
    receive_message()

def main():
    threads = [spawn_thread(wait_for_message, name = "x" * 8000, labels = {"name": "n0"}) for _ in range(12000)]
    print("spawned")
    wait_for_release()
    for thread in threads:
        send_message(thread, None)
    return len(threads)
`)
	p.waitForLog(build, "spawned")
	p.controllers[0].killProcess()
	p.controllers[0].startProcess()
	harness.WaitUntil(t, "the new coordinator has all threads", func() bool {
		return strings.Contains(p.runClient("ps", "--json"), `"live_thread_count":12001`)
	})
	p.runClient("pause", build)
	p.runClient("resume", build)
	p.releaseThreads()
	p.requireResult(build, "12000")
	require.NotContains(t, p.nodes[0].readLog(), "closing link")
}
