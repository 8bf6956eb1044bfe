//go:build linux

package ninjapool_test

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/knownbug"
)

// createFailedGeneratorProject returns a project whose generator has left a partial out/result, and would now succeed.
func createFailedGeneratorProject(t *testing.T) *project {
	p := newProject(t, harness.BorrowCluster(t), `build result: run
  script = echo partial >result; echo result: >result.d; test -e repaired && echo complete >result
  depfile = result.d
  generator = 1
`, nil)
	require.Equal(t, 1, p.runNinja().ExitCode)
	p.writeFile("out/repaired", "")
	return p
}

func TestFailedGeneratorWithoutInputsRunsAgain(t *testing.T) {
	t.Parallel()
	p := createFailedGeneratorProject(t)
	p.runNinja().RequireSuccess(t)
	knownbug.ExpectFailure(t, "signals-6", "complete\n", p.readFile("out/result"))
}

func TestFailedGeneratorWithoutInputsRunsAgainAfterRestat(t *testing.T) {
	t.Parallel()
	p := createFailedGeneratorProject(t)
	p.runNinja("-t", "restat").RequireSuccess(t)
	p.runNinja().RequireSuccess(t)
	knownbug.ExpectFailure(t, "signals-9", "complete\n", p.readFile("out/result"))
}

func TestFailedGeneratorKeepsSuppliedOutput(t *testing.T) {
	t.Parallel()
	p := newProject(t, harness.BorrowCluster(t), "build archive: run\n  script = cat absent >archive\n  generator = 1\n", nil)
	require.Equal(t, 1, p.runNinja().ExitCode)
	p.writeFile("out/archive", "supplied")
	p.runNinja().RequireSuccess(t)
	require.Equal(t, "supplied", p.readFile("out/archive"))
}

func TestGeneratorKeepsOutputThatWasTemporarilyAbsent(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "ninja")
	p := newProject(t, harness.BorrowCluster(t), `build settings: run
  script = echo default >settings
  generator = 1
build other: run
  script = echo >other
`, nil)
	harness.RunCommand(t, exec.CommandContext(t.Context(), "ninja", "-C", p.getPath("out"), "settings")).RequireSuccess(t)
	require.NoError(t, os.Remove(p.getPath("out/settings")))
	p.runNinja("other").RequireSuccess(t)
	p.writeFile("out/settings", "edited")
	p.runNinja().RequireSuccess(t)
	require.Equal(t, "edited", p.readFile("out/settings"))
}
