package congestion

import (
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/testnet"
)

// logLine is a line of logs --json.
type logLine struct {
	ThreadName string `json:"thread_name"`
	Text       string `json:"text"`
}

func parseLog(t *testing.T, output string) (lines []logLine) {
	for line := range strings.Lines(output) {
		lines = append(lines, harness.DecodeJSON[logLine](t, line))
	}
	return lines
}

func readLog(t *testing.T, cluster *harness.Cluster, build string) []logLine {
	t.Helper()
	result := cluster.RunAllstop("logs", build, "--json")
	require.Zero(t, result.ExitCode, result.Stderr)
	return parseLog(t, result.Stdout)
}

// countLines requires that each thread has printed 0, 1, 2 and so on, and returns the counts by thread name.
func countLines(t *testing.T, lines []logLine) map[string]int {
	t.Helper()
	counts := map[string]int{}
	for _, line := range lines {
		if line.Text != strconv.Itoa(counts[line.ThreadName]) {
			t.Fatalf("%s printed %q after %d lines", line.ThreadName, line.Text, counts[line.ThreadName])
		}
		counts[line.ThreadName]++
	}
	return counts
}

// logHistory holds what earlier calls of logs have printed of one build.
type logHistory struct {
	lineCounts map[string]int
	// stoppedLines is the log of the last stop, whose order is final.
	stoppedLines []logLine
}

// checkNext requires that lines has everything that earlier calls printed.
func (h *logHistory) checkNext(t *testing.T, lines []logLine, isStopped bool) {
	t.Helper()
	counts := countLines(t, lines)
	for name, count := range h.lineCounts {
		require.GreaterOrEqual(t, counts[name], count, "lines of %s that logs had printed are missing", name)
	}
	for index, line := range h.stoppedLines {
		if lines[index] != line {
			t.Fatalf("line %d changed from %+v, which logs printed during a stop, to %+v", index, line, lines[index])
		}
	}
	if h.lineCounts = counts; isStopped {
		h.stoppedLines = lines
	}
}

// TestLogsAcrossFailovers calls logs right after the coordinator's death, alone and while a node with unsaved
// lines is silent too.
func TestLogsAcrossFailovers(t *testing.T) {
	t.Parallel()
	pool, random := harness.StartNetworkPool(t, nil, make([][]string, 5)), newRandom()
	// A line waits for its event log, which uses direct links. A packet budget of the routers would not delay it.
	pool.Network.SetConditions("node-*", "node-*", testnet.Conditions{RoundTrip: 32 * time.Millisecond, Jitter: 32 * time.Millisecond})
	cluster := pool.Client
	build := cluster.SubmitProgram(`
def count():
    for line in range(1000000):
        print(line)
        sleep_ms(20)
def main():
    [spawn_thread(count, name = "count-%d" % index) for index in range(10)]
`)
	var history logHistory
	cluster.WaitForLog(build, `] 20`)
	for _, fault := range shuffleFaults(random, []string{"alone", "silent node", "node lost in a stop"}) {
		node, coordinator := chooseElement(random, pool.Nodes), pool.GetCoordinator(build)
		isStopped := fault == "node lost in a stop"
		if isStopped {
			cluster.RunAllstop("pause", build).RequireSuccess(t)
			node.KillProcess()
			time.Sleep(failureDetectionDuration + logRepairDuration)
		}
		history.checkNext(t, readLog(t, cluster, build), isStopped)
		if fault == "silent node" {
			node.SendSignal(syscall.SIGSTOP)
		}
		coordinator.KillProcess()
		start := time.Now()
		history.checkNext(t, readLog(t, cluster, build), isStopped)
		t.Logf("%s: logs took %v", fault, time.Since(start))
		coordinator.StartProcess()
		if isStopped {
			cluster.RunAllstop("resume", build).RequireSuccess(t)
			node.StartProcess()
		}
		node.SendSignal(syscall.SIGCONT)
		pool.WaitUntilHealthy()
		time.Sleep(logRepairDuration)
	}

	// The build ends while its new coordinator still collects lines.
	history.checkNext(t, readLog(t, cluster, build), false)
	pool.GetCoordinator(build).KillProcess()
	cluster.RunAllstop("kill", build).RequireSuccess(t)
	history.checkNext(t, readLog(t, cluster, build), false)
}
