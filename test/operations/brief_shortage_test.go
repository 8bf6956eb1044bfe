package operations_test

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

func TestCommandSucceedsDespiteAShortageThatNoCheckHasSeen(t *testing.T) {
	p := startPool(t, poolOptions{nodeCount: 3})
	node := p.nodes[2]
	node.moveToSmallDisk()
	if strings.Contains(node.readLog(), "commands write to the disk") {
		t.Skip("a traced command does not run while its agent is paused")
	}
	script := fmt.Sprintf("sleep 1.0%d; head -c 100000 /dev/zero 2>/dev/null >out; exit $?", os.Getpid())
	build := p.submitProgram(fmt.Sprintf(`
def write():
    return run_command(["sh", "-c", %q]).exit_code
def main():
    return join_thread(spawn_thread(write, labels = {"name": "n2"}))
`, script))
	e2e.WaitForProcess(t, "sh", "-c", script)
	// The pause stands for the time between two checks of the disk.
	harness.SignalProcess(t, node.command.Process, syscall.SIGSTOP)
	node.fillDisk()
	harness.WaitUntil(t, "the command has ended", func() bool { return len(e2e.ListProcesses("sh", "-c", script)) == 0 })
	node.removeBallast()
	harness.SignalProcess(t, node.command.Process, syscall.SIGCONT)
	p.requireResult(build, "0")
}
