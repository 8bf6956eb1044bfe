package operations_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"allstop/test/harness"
	"allstop/test/harness/knownbug"
)

// exhaustAndFreeDisk returns once the node, which must be running a command, has measured a full disk and has recovered.
func (d *daemon) exhaustAndFreeDisk() {
	t := d.pool.t
	isImpaired := func() bool { return strings.Contains(d.pool.runClient("nodes"), "the disk of "+d.getDataPath()) }
	countWarnings := func() int { return strings.Count(d.readLog(), "disk is exhausted") }
	warningCount := countWarnings()
	harness.WaitUntil(t, "the node has measured the full disk", func() bool {
		d.fillDisk()
		return countWarnings() > warningCount && isImpaired()
	})
	d.removeBallast()
	harness.WaitUntil(t, "the impairment has ended", func() bool { return !isImpaired() })
}

// submitWithDiskShortages exhausts the disk during the first shortageCount runs of a command. The build returns the run count.
func (p *pool) submitWithDiskShortages(shortageCount int) (build string) {
	p.nodes[2].moveToSmallDisk()
	build = p.submitProgram(fmt.Sprintf(`
SCRIPT = """
echo >>$0/runs; count=$(wc -l <$0/runs); touch $0/started$count
until [ $count -gt %d ] || [ -e $0/freed$count ]; do sleep 0.05; done
echo $count
"""
def count_runs(): return int(run_command(["sh", "-c", SCRIPT, %q]).stdout.strip())
def main(): return join_thread(spawn_thread(count_runs, labels = {"name": "n2"}))
`, shortageCount, p.directory))
	for count := 1; count <= shortageCount; count++ {
		harness.WaitUntil(p.t, fmt.Sprintf("run %d has started", count), func() bool {
			return unix.Access(p.getPath(fmt.Sprint("started", count)), unix.F_OK) == nil
		})
		p.nodes[2].exhaustAndFreeDisk()
		require.NoError(p.t, os.WriteFile(p.getPath(fmt.Sprint("freed", count)), nil, 0o644))
	}
	return build
}

func TestCommandSucceedsAfterTwoRunsWithAFullDisk(t *testing.T) {
	p := startPool(t, poolOptions{nodeCount: 3})
	p.requireResult(p.submitWithDiskShortages(2), "3")
}

func TestCommandSucceedsAfterFourRunsWithAFullDisk(t *testing.T) {
	p := startPool(t, poolOptions{nodeCount: 3})
	message := p.waitForBuild(p.submitWithDiskShortages(4)).Error
	require.Regexp(t, "^$|may be truncated", message)
	knownbug.ExpectFailure(t, "recheck-17", "", message)
}
