//go:build linux

package suites_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/limits"
	"allstop/test/harness"
)

func TestStackOfACrashedTestSurvivesLaterFailures(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "cc")
	const nodeCount = 3
	c := newComparisonOn(t, harness.StartCluster(t, nodeCount, "--slots", "2"))
	definitions := fmt.Sprintf(`add_test(crash ${CMAKE_SOURCE_DIR}/crash)
foreach(index RANGE %d)
  add_test(other${index} false)
  set_tests_properties(other${index} PROPERTIES DEPENDS crash)
endforeach()`, 2*nodeCount*limits.RetainedCommandCount)
	directory := c.createCMakeProject(definitions, `cd ..; echo 'void write_null(void) { *(volatile int *)0 = 1; } int main(void) { write_null(); }' >crash.c; cc -g -o crash crash.c`)
	statuses, log := c.runOnPool(directory)
	require.Equal(t, "failed", statuses["crash"], log)
	result := harness.RunCommand(t, c.newCommand(directory, harness.GetBinary(), "inspect", "--config", c.configPath, "b-1", "native", "crash"))
	require.Contains(t, result.Stdout, "write_null", result.Stderr)
}
