//go:build linux

package operations_test

import (
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// listMatches returns the distinct values of the first group of pattern in text, sorted.
func listMatches(pattern, text string) (values []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		values = append(values, match[1])
	}
	slices.Sort(values)
	return slices.Compact(values)
}

func TestMetricsAndLogsDescribeThePool(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{nodeCount: 4})
	controller := p.controllers[0]
	build := p.submitProgram(`
def wait(): run_command(["sh", "-c", "until [ -e $0/released ]; do sleep 0.05; done", get_param("directory")])

def receive_later():
    wait_for_release()
    return [receive_message() for _ in range(3)]

def main():
    waiters = [spawn_thread(wait, labels = {"name": "n0"}) for _ in range(5)]
    receiver = spawn_thread(receive_later, labels = {"name": "n1"})
    for index in range(3):
        send_message(receiver, index)
    sync_artifact(write_artifact("content"))
    print("ready")
    return join_thread(receiver)
`)
	p.waitForLog(build, "ready")
	require.Equal(t, 3.0, sumMetric(p.nodes, "allstop_node_messages_sent_total"))
	p.nodes[0].waitForMetric("allstop_node_commands_queued", 3)
	p.nodes[0].waitForMetric("allstop_node_slots_free", 0)
	p.nodes[1].waitForMetric("allstop_node_messages_pending", 3)
	require.Positive(t, sumMetric(p.nodes, "allstop_artifact_sync_duration_seconds_count"))
	require.Greater(t, controller.readMetric("allstop_credentials_expiry_timestamp_seconds"), float64(time.Now().AddDate(0, 11, 0).Unix()))

	p.runClient("pause", build)
	controller.waitForMetric(`allstop_builds{state="stopped"}`, 1)
	require.Equal(t, 1.0, controller.readMetric(`allstop_stop_duration_seconds_count{complete="true"}`)+
		controller.readMetric(`allstop_stop_duration_seconds_count{complete="false"}`))
	require.Positive(t, p.nodes[0].readMetric("allstop_node_stop_duration_seconds_count"))
	p.runClient("resume", build)

	p.nodes[1].killProcess()
	controller.waitForMetric(`allstop_node_verdicts_total{health="dead"}`, 1)
	controller.waitForMetric(`allstop_nodes{health="dead"}`, 1)
	p.nodes[1].startProcess()
	p.releaseThreads()
	p.requireResult(build, "[0, 1, 2]")
	require.Equal(t, 3.0, sumMetric(p.nodes, "allstop_node_messages_received_total"))
	require.Positive(t, sumMetric(p.nodes, "allstop_node_shards_recovered_total"))
	require.Positive(t, controller.readMetric("allstop_shard_reassignments_total"))
	require.Equal(t, 1.0, controller.readMetric(`allstop_builds_ended_total{state="succeeded"}`))

	t.Run("the metrics that the manual names are exported, and each has a description", func(t *testing.T) {
		manual, err := os.ReadFile(harness.GetRepositoryPath("docs", "operations.md"))
		require.NoError(t, err)
		_, controllerPage := controller.fetchPage("/metrics")
		_, nodePage := p.nodes[0].fetchPage("/metrics")
		exported := listMatches(`(?m)^# TYPE (allstop_\w+)`, controllerPage+nodePage)
		documented := listMatches(`(allstop_\w+)`, string(manual))
		require.NotEmpty(t, documented)
		require.Subset(t, exported, documented)
		require.Equal(t, exported, listMatches(`(?m)^# HELP (allstop_\w+) \S`, controllerPage+nodePage))
	})

	t.Run("each log line is a JSON object", func(t *testing.T) {
		for _, d := range slices.Concat(p.controllers, p.nodes) {
			for line := range strings.Lines(d.readLog()) {
				record := harness.DecodeJSON[struct {
					Time       time.Time
					Level, Msg string
				}](t, line)
				require.True(t, !record.Time.IsZero() && record.Level != "" && record.Msg != "", line)
			}
		}
		require.Contains(t, controller.readLog(), `"msg":"node health changed","node":"n1","health":"dead"`)
		require.Contains(t, controller.readLog(), `"msg":"build ended","build":`+strings.TrimPrefix(build, "b-"))
	})
}

func TestHealthChecksFollowTheQuorum(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{controllerCount: 3, nodeCount: 1})
	p.controllers[1].stopProcess()
	p.controllers[2].stopProcess()
	require.NotEmpty(t, strings.TrimSpace(p.controllers[0].waitForHealth(http.StatusServiceUnavailable)))
	require.Contains(t, p.nodes[0].waitForHealth(http.StatusServiceUnavailable), "quorum")
	p.controllers[0].waitForMetric("allstop_controller_ready", 0)
	p.controllers[1].startProcess()
	p.controllers[2].startProcess()
	p.waitUntilHealthy()
}
