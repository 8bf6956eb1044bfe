//go:build linux

package recovery_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

const groupNodeCount = 60

// lapProgram passes a counter round 60 threads. Each syncs an artifact in every tenth lap, and reads all of those at its end.
const lapProgram = `
def relay(index, successor):
    artifacts = []
    for lap in range(30):
        value = receive_message()
        if value != 60 * lap + index:
            fail("got", value, "in lap", lap)
        send_message(successor, value + 1)
        if (lap + index) % 10 == 0:
            content = "%d %s" % (value, get_param("name"))
            artifacts.append(sync_artifact(run_command(["sh", "-c", "echo %s > output" % content], outputs = ["output"]).outputs["output"]))
    return len([artifact for artifact in artifacts if compute_sha256(read_artifact(artifact)) == artifact.digest])

def main():
    threads = []
    for index in reversed(range(60)):
        threads.insert(0, spawn_thread(relay, index, threads[0] if threads else get_current_thread()))
    value = 0
    for lap in range(30):
        send_message(threads[0], value)
        value = receive_message()
        print("lap", lap)
        sleep_ms(100)
    return len([thread for thread in threads if join_thread(thread) == 3])
`

// groupFault is the failure of the first nodeCount nodes.
type groupFault struct {
	name      string
	nodeCount int
	// isZone puts each nodeCount nodes in a zone. The first also has two of four routers, and the coordinator of the paused build.
	isZone, isSpot bool
}

// startPool returns the pool, and the nodes and routers that are to fail.
func (f groupFault) startPool(b *testing.B) (*harness.Pool, []*harness.Daemon) {
	flags := make([][]string, groupNodeCount)
	for index := range flags {
		if f.isZone {
			flags[index] = []string{"--label", fmt.Sprint("zone=", index/f.nodeCount)}
		} else if f.isSpot && index < f.nodeCount {
			flags[index] = []string{"--spot"}
		}
	}
	for _, zone := range []string{"0", "0", "1", "2"} {
		flags = append(flags, []string{"--router", "--label", "zone=" + zone})
	}
	pool := harness.StartPool(b, nil, flags)
	victims := slices.Clone(pool.Nodes[:f.nodeCount])
	if f.isZone {
		victims = append(victims, pool.Nodes[groupNodeCount:groupNodeCount+2]...)
	}
	return pool, victims
}

// measureRecovery silences the group without closing its connections, as a loss of power does.
func (f groupFault) measureRecovery(b *testing.B) {
	pool, victims := f.startPool(b)
	client := pool.Client
	var builds []string
	for index := range 4 {
		builds = append(builds, client.SubmitProgram(lapProgram, fmt.Sprint("name=", index)))
	}
	pausedBuild, stoppedBuild, runningBuilds := builds[0], builds[1], builds[2:]
	for _, build := range builds {
		client.WaitForLog(build, "lap 1")
		client.PauseBuild(build)
	}
	if f.isZone {
		victims = append(victims, pool.GetCoordinator(pausedBuild))
	}
	for _, build := range builds[1:] {
		client.RunAllstop("resume", build).RequireSuccess(b)
	}
	load := &departureLoad{b: b, pool: pool, counts: map[string]float64{}}
	var probes sync.WaitGroup
	probes.Go(load.runNinjaBuild)
	faultTime := time.Now()
	for _, victim := range victims {
		require.NoError(b, syscall.Kill(victim.GetPID(), syscall.SIGSTOP))
	}
	isRecovered := func(snapshot dapclient.Snapshot) bool {
		return snapshot.Complete && !slices.ContainsFunc(snapshot.Threads, func(thread dapclient.Thread) bool {
			return slices.Contains(victims, pool.GetDaemon(thread.Node))
		})
	}
	measureWait := func(unit string, condition func() bool) {
		probes.Go(func() {
			harness.WaitUntil(b, unit, condition)
			load.setCount(unit, time.Since(faultTime).Seconds())
		})
	}
	measureWait("paused-build-complete-s", func() bool {
		client.RunAllstop("refresh", pausedBuild)
		return isRecovered(client.InspectBuild(pausedBuild))
	})
	measureWait("new-stop-complete-s", func() bool {
		snapshot := harness.DecodeJSON[dapclient.Snapshot](b, client.RunAllstop("pause", stoppedBuild, "--json").RequireSuccess(b))
		if !isRecovered(snapshot) {
			client.RunAllstop("resume", stoppedBuild)
		}
		return isRecovered(snapshot)
	})
	for index, build := range runningBuilds {
		// The first lap that ends may have passed the victims before the fault.
		countLaps, firstCount := func() int { return strings.Count(client.RunAllstop("logs", build).Stdout, "lap") }, 0
		measureWait(fmt.Sprintf("ring-%d-runs-s", index), func() bool {
			count := countLaps()
			if firstCount == 0 {
				firstCount = count
			}
			return count >= firstCount+2
		})
	}
	probes.Wait()
	for _, build := range builds[:2] {
		client.RunAllstop("resume", build).RequireSuccess(b)
	}
	for _, build := range builds {
		outcome := client.WaitForBuild(build)
		require.Equal(b, "60", string(outcome.Result), outcome.Error)
	}
	load.reportCounts()
}

// BenchmarkGroupFailures measures the time from the failure of a group until stops are complete and threads run. Run it with -benchtime 1x.
func BenchmarkGroupFailures(b *testing.B) {
	harness.SkipWithoutPrograms(b, "cc")
	for _, fault := range []groupFault{
		{name: "two nodes", nodeCount: 2},
		{name: "zone of 4", nodeCount: 4, isZone: true},
		{name: "zone of 10", nodeCount: 10, isZone: true},
		{name: "zone of 20", nodeCount: 20, isZone: true},
		{name: "40 spot nodes", nodeCount: 40, isSpot: true},
	} {
		b.Run(fault.name, fault.measureRecovery)
	}
}
