//go:build linux

package operations_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestCompletionOffersCommandsAndBuilds(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{nodeCount: 2})
	build := p.submitProgram("def main(): pass")
	require.Contains(t, harness.RunAllstop(t, "__complete", "tr").RequireSuccess(t), "trace\t")
	require.Contains(t, harness.RunAllstop(t, "__complete", "trace", "--config", p.getPath("operator.credentials"), "").RequireSuccess(t), build)
}
