package operations_test

import (
	"fmt"
	"strings"
	"testing"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// exhaustAndFreeDisk returns once the node has measured a full disk and has recovered.
func (d *daemon) exhaustAndFreeDisk() {
	t := d.pool.t
	isImpaired := func() bool { return strings.Contains(d.pool.runClient("nodes"), "the disk of "+d.getDataPath()) }
	harness.WaitUntil(t, "the node has measured the full disk", func() bool {
		d.fillDisk()
		return isImpaired()
	})
	d.removeBallast()
	harness.WaitUntil(t, "the impairment has ended", func() bool { return !isImpaired() })
}

func (d *daemon) waitForDiscardedRuns(count int) {
	harness.WaitUntil(d.pool.t, fmt.Sprint("the node has discarded ", count, " runs"), func() bool {
		return strings.Count(d.readLog(), "discarding the run of a command") >= count
	})
}

func TestShortagesThatRefuseNoWriteRepeatNoCommand(t *testing.T) {
	p := startPool(t, poolOptions{nodeCount: 3})
	p.nodes[2].moveToSmallDisk()
	build := p.submitProgram(`
SCRIPT = "echo >>$0/runs; until [ -e $0/freed ]; do sleep 0.05; done; wc -l <$0/runs"
def count_runs(): return int(run_command(["sh", "-c", SCRIPT, get_param("directory")]).stdout.strip())
def main(): return join_thread(spawn_thread(count_runs, labels = {"name": "n2"}))
`)
	e2e.WaitForFile(t, p.getPath("runs"))
	for range 4 {
		p.nodes[2].exhaustAndFreeDisk()
	}
	e2e.CreateFile(t, p.getPath("freed"))
	p.requireResult(build, "1")
}
