//go:build linux

package recovery_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

var (
	departureNodeCount = flag.Int("departure-nodes", groupNodeCount, "nodes of BenchmarkDepartures")
	departureDuration  = flag.Duration("departure-duration", time.Minute, "time for which BenchmarkDepartures starts builds")
)

// departureProgram passes a counter round 30 threads. Each runs a command and syncs its output in every tenth round, and reads all of those at its end.
const departureProgram = `
def relay(index, successor):
    outputs = []
    for round in range(40):
        value = receive_message()
        if value != 30 * round + index:
            fail("got", value, "in round", round)
        send_message(successor, value + 1)
        if (round + index) % 10 == 0:
            outputs.append(sync_artifact(run_command(["sh", "-c", "sleep 0.2; head -c 4096 /dev/urandom > output"], outputs = ["output"]).outputs["output"]))
    return len([output for output in outputs if compute_sha256(read_artifact(output)) == output.digest])

def main():
    threads = []
    for index in reversed(range(30)):
        threads.insert(0, spawn_thread(relay, index, threads[0] if threads else get_current_thread()))
    value = 0
    for _ in range(40):
        send_message(threads[0], value)
        value = receive_message()
    return len([thread for thread in threads if join_thread(thread) == 4])
`

// departureLoad runs builds, pauses them, and counts the outcomes.
type departureLoad struct {
	b    *testing.B
	pool *harness.Pool

	mutex  sync.Mutex
	counts map[string]float64
}

func (l *departureLoad) addCount(key string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.counts[key]++
}

func (l *departureLoad) setCount(key string, value float64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.counts[key] = value
}

func (l *departureLoad) reportCounts() {
	for key, count := range l.counts {
		l.b.ReportMetric(count, key)
	}
}

// logPartialStop logs the nodes whose threads are not stopped.
func (l *departureLoad) logPartialStop(snapshot dapclient.Snapshot) {
	states := map[string]string{}
	for _, thread := range snapshot.Threads {
		if thread.State != "stopped" {
			states[thread.Node] = thread.State
		}
	}
	l.b.Logf("%s: epoch %d of %s is partial: %v", time.Now().Format("15:04:05.000"), snapshot.Epoch, snapshot.Build, states)
}

// runDebuggedBuild holds each stop for stopDuration, and makes none after endTime.
func (l *departureLoad) runDebuggedBuild(stopDuration time.Duration, endTime time.Time) {
	client := l.pool.Client
	build := client.SubmitProgram(departureProgram)
	for time.Now().Before(endTime) {
		time.Sleep(rand.N(time.Second))
		pause := client.RunAllstop("pause", build, "--json")
		if pause.ExitCode != 0 {
			break
		}
		snapshot := harness.DecodeJSON[dapclient.Snapshot](l.b, pause.Stdout)
		if l.addCount("stops"); !snapshot.Complete {
			l.addCount("partial-stops")
			l.logPartialStop(snapshot)
		}
		time.Sleep(stopDuration)
		last := client.InspectBuild(build)
		if last.Revision > 1 {
			l.addCount("revised-stops")
		}
		if slices.ContainsFunc(append(snapshot.Threads, last.Threads...), func(thread dapclient.Thread) bool { return thread.State == "lost" }) {
			l.addCount("stops-with-lost-threads")
		}
		client.RunAllstop("resume", build)
	}
	outcome := client.WaitForBuild(build)
	if l.addCount("builds"); !assert.Equal(l.b, "30", string(outcome.Result), outcome.Error) {
		l.addCount("failed-builds")
	}
}

func (l *departureLoad) runNinjaBuild() {
	directory, manifest := harness.CreateSearchableDirectory(l.b), "rule cc\n  command = cc -c $in -o $out\n"
	for index := range 40 {
		manifest += fmt.Sprintf("build %d.o: cc %d.c\n", index, index)
		assert.NoError(l.b, os.WriteFile(filepath.Join(directory, fmt.Sprint(index, ".c")), fmt.Appendf(nil, "long value = %d;\n", rand.Int64()), 0o644))
	}
	assert.NoError(l.b, os.WriteFile(filepath.Join(directory, "build.ninja"), []byte(manifest), 0o644))
	result := l.pool.Client.RunAllstop("ninja", "-C", directory)
	if l.addCount("ninja-builds"); !assert.Zero(l.b, result.ExitCode, result.Stdout+result.Stderr) {
		l.addCount("failed-builds")
	}
}

// BenchmarkDepartures counts failed builds and partial stops while nodes are replaced. Run it with -benchtime 1x.
func BenchmarkDepartures(b *testing.B) {
	harness.SkipWithoutPrograms(b, "cc")
	for _, test := range []struct {
		name                   string
		interval, stopDuration time.Duration
		groupSize              int
		drains, kills          bool
	}{
		{name: "none", interval: time.Second},
		{name: "SIGTERM every 2 s", interval: 2 * time.Second, groupSize: 1},
		{name: "SIGKILL every 2 s", interval: 2 * time.Second, groupSize: 1, kills: true},
		{name: "10% at once", interval: 5 * time.Second, groupSize: *departureNodeCount / 10},
		{name: "10% drained at once", interval: 5 * time.Second, groupSize: *departureNodeCount / 10, drains: true},
		{name: "drain during pauses", interval: 2 * time.Second, stopDuration: 8 * time.Second, groupSize: 1, drains: true},
	} {
		b.Run(test.name, func(b *testing.B) {
			l := &departureLoad{b: b, pool: harness.StartPool(b, nil, make([][]string, *departureNodeCount)), counts: map[string]float64{}}
			endTime := time.Now().Add(*departureDuration)
			var builds, departures sync.WaitGroup
			for index := range 5 {
				builds.Go(func() {
					for time.Now().Before(endTime) {
						if index == 0 {
							l.runNinjaBuild()
						} else {
							l.runDebuggedBuild(test.stopDuration, endTime)
						}
					}
				})
			}
			var durations []float64
			for inService, ticks := slices.Clone(l.pool.Nodes), time.Tick(test.interval); (<-ticks).Before(endTime); {
				rand.Shuffle(len(inService), func(i, j int) { inService[i], inService[j] = inService[j], inService[i] })
				for index, node := range inService[:test.groupSize] {
					departures.Go(func() {
						if test.kills {
							node.KillProcess()
							return
						}
						startTime := time.Now()
						if test.drains {
							assert.Zero(b, l.pool.Client.RunAllstop("drain", node.Name).ExitCode)
						}
						node.BeginDeparture()
						if node.WaitForExit(); strings.Contains(node.ReadLog(), "exiting without a complete handover") {
							l.addCount("incomplete-departures")
						}
						l.mutex.Lock()
						defer l.mutex.Unlock()
						durations = append(durations, time.Since(startTime).Seconds())
					})
					inService[index] = l.pool.AddNode()
				}
			}
			departures.Wait()
			builds.Wait()
			require.Positive(b, l.counts["stops"])
			l.reportCounts()
			if slices.Sort(durations); len(durations) > 0 {
				b.ReportMetric(float64(len(durations)), "departures")
				b.ReportMetric(durations[len(durations)/2], "departure-p50-s")
				b.ReportMetric(durations[len(durations)-1], "departure-max-s")
			}
		})
	}
}
