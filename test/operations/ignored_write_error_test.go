package operations_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"allstop/test/harness"
)

func TestCommandThatIgnoresAFullDiskYieldsNoTruncatedOutput(t *testing.T) {
	checkIgnoredWriteError(t, (*daemon).fillDisk, (*daemon).removeBallast)
}

func TestCommandThatIgnoresALackOfInodesYieldsNoTruncatedOutput(t *testing.T) {
	limitInodes := func(node *daemon, freeCount uint64) {
		harness.WaitUntil(t, "the remount succeeds", func() bool {
			var status unix.Statfs_t
			require.NoError(t, unix.Statfs(node.getDataPath(), &status))
			return unix.Mount("", node.getDataPath(), "", unix.MS_REMOUNT, fmt.Sprint("nr_inodes=", status.Files-status.Ffree+freeCount)) == nil
		})
	}
	checkIgnoredWriteError(t, func(node *daemon) {
		limitInodes(node, 1000)
		var err error
		for index := 0; err == nil; index++ {
			err = os.WriteFile(node.getDataPath(fmt.Sprint("ballast-", index)), nil, 0o600)
		}
		require.ErrorIs(t, err, unix.ENOSPC)
	}, func(node *daemon) { limitInodes(node, 100_000) })
}

// checkIgnoredWriteError calls beginFault while a command that ignores write errors waits on the only node with its labels.
func checkIgnoredWriteError(t *testing.T, beginFault, endFault func(*daemon)) {
	p := startPool(t, poolOptions{nodeCount: 3})
	p.nodes[2].moveToSmallDisk()
	fifoPath := filepath.Join(p.directory, "fifo")
	require.NoError(t, unix.Mkfifo(fifoPath, 0o644))
	program := fmt.Sprintf(`
SCRIPT = "[ ! -e $0 ] || cat $0; seq 200000 >table 2>/dev/null; true"
def generate(): return run_command(["sh", "-c", SCRIPT, %q], outputs = ["table"], cache = True).outputs["table"].size
def main(): return join_thread(spawn_thread(generate, labels = {"name": "n2"}))
`, fifoPath)
	build := p.submitProgram(program)
	var fifo *os.File
	harness.WaitUntil(t, "the command reads the FIFO", func() bool {
		fifo, _ = os.OpenFile(fifoPath, os.O_WRONLY|unix.O_NONBLOCK, 0) // It fails with ENXIO while there is no reader.
		return fifo != nil
	})
	require.NoError(t, os.Remove(fifoPath))
	beginFault(p.nodes[2])
	require.NoError(t, fifo.Close())
	p.nodes[2].waitForDiscardedRuns(5)

	endFault(p.nodes[2])
	p.requireResult(build, "1288895")
	p.requireResult(p.submitProgram(program), "1288895")
}

func TestSilentWriteErrorThatLeavesFreeSpaceChangesNoOutput(t *testing.T) {
	p := startPool(t, poolOptions{nodeCount: 3})
	p.nodes[2].moveToSmallDisk()
	const program = `
def generate(): return run_command(["sh", "-c", "fallocate -l 32M table 2>/dev/null; true"], outputs = ["table"]).outputs["table"].size
def main(): return join_thread(spawn_thread(generate, labels = {"name": %q}))
`
	p.requireResult(p.submitProgram(fmt.Sprintf(program, "n0")), "33554432")
	p.requireResult(p.submitProgram(fmt.Sprintf(program, "n2")), "33554432")
}

func TestOutputIsWholeIfTheDiskWasFullWhileItWasWritten(t *testing.T) {
	p := startPool(t, poolOptions{nodeCount: 3})
	p.nodes[2].moveToSmallDisk()
	build := p.submitProgram(fmt.Sprintf(`
SCRIPT = """
wait_for_file() { until [ -e $1 ]; do sleep 0.05; done; }
touch $0/started; wait_for_file $0/filled
seq 5000 >table 2>/dev/null
touch $0/written; wait_for_file $0/freed
"""
def generate(): return run_command(["sh", "-c", SCRIPT, %q], outputs = ["table"]).outputs["table"].size
def main(): return join_thread(spawn_thread(generate, labels = {"name": "n2"}))
`, p.directory))
	waitForFile := func(name string) {
		harness.WaitUntil(t, "the command has created "+name, func() bool { return unix.Access(p.getPath(name), unix.F_OK) == nil })
	}
	isImpaired := func() bool { return strings.Contains(p.runClient("nodes"), "the disk of "+p.nodes[2].getDataPath()) }
	waitForFile("started")
	p.nodes[2].fillDisk()
	harness.WaitUntil(t, "the node is impaired", isImpaired)
	require.NoError(t, os.WriteFile(p.getPath("filled"), nil, 0o644))
	waitForFile("written")
	p.nodes[2].removeBallast()
	harness.WaitUntil(t, "the impairment has ended", func() bool { return !isImpaired() })
	require.NoError(t, os.WriteFile(p.getPath("freed"), nil, 0o644))
	p.requireResult(build, "23893")
}
