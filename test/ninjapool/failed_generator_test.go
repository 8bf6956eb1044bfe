//go:build linux

package ninjapool_test

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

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
