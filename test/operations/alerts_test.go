//go:build linux

package operations_test

import (
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// requireSeries checks that a controller or a node exports each series that text names.
func (p *pool) requireSeries(t *testing.T, text string) {
	_, controllerPage := p.controllers[0].fetchPage("/metrics")
	_, nodePage := p.nodes[0].fetchPage("/metrics")
	names := listMatches(`(allstop_\w+(\{[^}]*)?)`, text)
	require.NotEmpty(t, names)
	for _, series := range names {
		require.Regexp(t, `(?m)^`+regexp.QuoteMeta(series)+`[ {},]`, controllerPage+nodePage)
	}
}

// PromQL's increase and rate need a sample from before the event.
func TestDocumentedAlertsSeeTheFirstEvent(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{nodeCount: 3})
	controller := p.controllers[0]
	alerts := harness.ReadFile(t, harness.GetRepositoryPath("packaging", "monitoring", "prometheus-alerts.yml"))
	const partialStops = `allstop_stop_duration_seconds_count{complete="false"}`
	require.Contains(t, alerts, "increase("+partialStops)

	controller.waitForMetric("allstop_controller_ready", 1)
	p.requireSeries(t, alerts)
	_, controllerPage := controller.fetchPage("/metrics")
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
