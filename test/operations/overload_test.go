//go:build linux

package operations_test

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"allstop/test/harness"
)

func TestCongestedPoolSurvivesTheDeathOfItsBusiestRouter(t *testing.T) {
	checkDeathInCongestedPool(t, func(p *pool) []*daemon { return p.controllers })
}

func TestCongestedPoolSurvivesTheDeathOfItsBusiestNode(t *testing.T) {
	checkDeathInCongestedPool(t, func(p *pool) []*daemon { return p.nodes })
}

// checkDeathInCongestedPool kills the daemon of listCandidates that has sent the most packets.
func checkDeathInCongestedPool(t *testing.T, listCandidates func(*pool) []*daemon) {
	const nodeCount, packetSeries = 16, "allstop_mesh_packets_total"
	p := startPool(t, poolOptions{controllerCount: 3, nodeCount: nodeCount, controllerFlags: harness.ListCongestedFlags(nodeCount)})
	load := p.startLoad()
	p.runClient("run", harness.WriteProgram(t, harness.BackgroundProgram), "--detach", "--param", fmt.Sprint("node_count=", nodeCount))
	harness.WaitUntil(t, "the routers have delayed 20 packets for each node", func() bool {
		return sumMetric(p.controllers, "allstop_router_delayed_packets_total") >= 20*nodeCount
	})
	busiest := slices.MaxFunc(listCandidates(p), func(left, right *daemon) int {
		return cmp.Compare(left.readMetric(packetSeries), right.readMetric(packetSeries))
	})
	require.Positive(t, busiest.readMetric(packetSeries))
	busiest.killProcess()
	load.waitForProgress()
	p.runClient("pause", load.build)
	p.runClient("resume", load.build)
	load.finishLoad()
	survivors := slices.DeleteFunc(slices.Clone(p.controllers), func(controller *daemon) bool { return controller == busiest })
	require.Zero(t, sumMetric(survivors, "allstop_cut_violations_total"))
}

// confineToOneCPU also applies to the threads and processes that the daemon creates later.
func (d *daemon) confineToOneCPU() {
	var allowed, single unix.CPUSet
	require.NoError(d.pool.t, unix.SchedGetaffinity(0, &allowed))
	for cpu := 0; single.Count() == 0; cpu++ {
		if allowed.IsSet(cpu) {
			single.Set(cpu)
		}
	}
	tasks, err := os.ReadDir(filepath.Join("/proc", strconv.Itoa(d.command.Process.Pid), "task"))
	require.NoError(d.pool.t, err)
	for _, task := range tasks {
		tid, _ := strconv.Atoi(task.Name())
		require.NoError(d.pool.t, unix.SchedSetaffinity(tid, &single))
	}
}

func TestCPUSaturationCausesNoHealthChange(t *testing.T) {
	t.Setenv("GOMAXPROCS", "2")
	p := startPool(t, poolOptions{nodeCount: 3})
	p.nodes[0].confineToOneCPU()
	build := p.submitProgram(`
def compute(parent):
    send_message(parent, None)
    while True:
        sorted([str(index) for index in range(1000)])
def compile(parent):
    send_message(parent, None)
    run_command(["sh", "-c", "for job in 1 2 3 4; do while :; do :; done & done; wait"])
def flood(parent):
    send_message(parent, None)
    while True:
        send_message(parent, "x" * 100)
def main():
    for function in [compile] * 2 + [compute] * 200 + [flood] * 20:
        spawn_thread(function, get_current_thread(), labels = {"name": "n0"})
    started_count = 0
    while True:
        if receive_message() == None:
            started_count += 1
            print("started", started_count)
`)
	p.waitForLog(build, "started 222\n")
	// Longer than the timeout for a dead node.
	time.Sleep(5 * time.Second)
	for _, health := range []string{"unreachable", "dead"} {
		require.Zero(t, p.controllers[0].readMetric(fmt.Sprintf("allstop_node_verdicts_total{health=%q}", health)), health)
	}
	require.Equal(t, "running", p.getBuild(build).State)
	p.runClient("kill", build)

	// The metric does count a health change.
	p.nodes[0].killProcess()
	harness.WaitUntil(t, "a health change", func() bool {
		return p.controllers[0].readMetric(`allstop_node_verdicts_total{health="unreachable"}`) > 0
	})
}
