package operations_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestDeadNodeIsNotDrainedButCanBeRemoved(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{nodeCount: 2})
	p.nodes[0].stopProcess()
	var output string
	harness.WaitUntil(t, "the drain notices the death of n0", func() bool {
		output = p.runClient("drain", "n0", "--detach")
		return !strings.Contains(output, "copying its artifacts")
	})
	require.NotContains(t, output, "drained")
	require.Contains(t, output, "allstop nodes remove")
	harness.WaitUntil(t, "n0 is removed", func() bool { return p.runAs("operator", "nodes", "remove", "n0").ExitCode == 0 })
}
