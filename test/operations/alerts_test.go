//go:build linux

package operations_test

import (
	"os"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// PromQL's increase and rate need a sample from before the event.
func TestDocumentedAlertsSeeTheFirstEvent(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{nodeCount: 3})
	controller := p.controllers[0]
	manual, err := os.ReadFile(harness.GetRepositoryPath("docs", "operations.md"))
	require.NoError(t, err)
	alerts := listMatches("(?s)```promql\n(.*?)```", string(manual))[0]
	const partialStops = `allstop_stop_duration_seconds_count{complete="false"}`
	require.Contains(t, alerts, "increase("+partialStops)

	controller.waitForMetric("allstop_controller_ready", 1)
	_, controllerPage := controller.fetchPage("/metrics")
	_, nodePage := p.nodes[0].fetchPage("/metrics")
	for _, series := range listMatches(`(allstop_\w+(\{[^}]*\})?)`, alerts) {
		require.Regexp(t, `(?m)^`+regexp.QuoteMeta(series)+`[ {]`, controllerPage+nodePage)
	}
	for _, series := range []string{partialStops, `allstop_builds_ended_total{state="failed"}`, `allstop_node_verdicts_total{health="dead"}`} {
		require.True(t, strings.Contains(controllerPage, "\n"+series+" 0\n"), "%s is not 0 before the first event", series)
	}

	build := p.submitProgram(`
def main():
    print("started")
    receive_message()
`)
	p.waitForLog(build, "started")
	p.signalNodes(syscall.SIGSTOP)
	p.runClient("pause", build)
	p.signalNodes(syscall.SIGCONT)
	require.Equal(t, 1.0, controller.readMetric(partialStops))
}
