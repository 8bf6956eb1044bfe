//go:build linux

package ninjapool_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestFailedGeneratorWithoutInputsRunsAgain(t *testing.T) {
	t.Parallel()
	p := newProject(t, harness.BorrowCluster(t), `build result: run
  script = echo partial >result; echo result: >result.d; test -e repaired && echo complete >result
  depfile = result.d
  generator = 1
`, nil)
	require.Equal(t, 1, p.runNinja().ExitCode)
	p.writeFile("out/repaired", "")
	p.runNinja().RequireSuccess(t)
	content, err := os.ReadFile(p.getPath("out/result"))
	require.NoError(t, err)
	require.Equal(t, "complete\n", string(content))
	p.requireRuns(map[string]string{})
}
