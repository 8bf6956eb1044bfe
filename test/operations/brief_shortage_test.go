package operations_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

func TestCommandSucceedsDespiteAShortageThatNoCheckHasSeen(t *testing.T) {
	p := startPool(t, poolOptions{nodeCount: 3})
	node := p.nodes[2]
	node.moveToSmallDisk()
	if strings.Contains(node.readLog(), "their system calls are traced") {
		t.Skip("a traced command does not run while its agent is paused")
	}
	// A paused agent holds up each fork and each open for writing, so the command does both before it waits for its input.
	fifoPath := filepath.Join(harness.CreateSearchableDirectory(t), "fifo")
	require.NoError(t, syscall.Mkfifo(fifoPath, 0o644))
	script := "exec cat " + fifoPath + " 2>/dev/null >out"
	build := p.submitProgram(fmt.Sprintf(`
def write():
    return run_command(["sh", "-c", %q]).exit_code
def main():
    return join_thread(spawn_thread(write, labels = {"name": "n2"}))
`, script))
	statusPath := fmt.Sprintf("/proc/%d/status", e2e.WaitForProcess(t, "cat", fifoPath))
	fifo, err := os.OpenFile(fifoPath, os.O_WRONLY, 0)
	require.NoError(t, err)
	// The pause stands for the time between two checks of the disk.
	harness.SignalProcess(t, node.command.Process, syscall.SIGSTOP)
	node.fillDisk()
	_, err = fifo.Write(make([]byte, 100000))
	require.NoError(t, errors.Join(err, fifo.Close()))
	harness.WaitUntil(t, "the command waits for its tracer at its exit", func() bool { return strings.Contains(e2e.ReadFile(statusPath), "State:\tt") })
	node.removeBallast()
	harness.SignalProcess(t, node.command.Process, syscall.SIGCONT)
	p.requireResult(build, "0")
}
