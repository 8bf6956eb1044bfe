//go:build linux

package ninjaparity_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// `sudo allstop ninja install` leaves such a directory.
func TestBuildWithAnUnwritableStateDirectory(t *testing.T) {
	runInModes(t, []mode{withPool}, func(t *testing.T, p *project) {
		if os.Geteuid() == 0 {
			p.wrapper = []string{"setpriv", "--bounding-set", "-dac_override"}
		}
		p.addProgram("", `"text"`, "")
		p.runShell("mkdir -m 555 out/.allstop")
		result := p.runBuild()
		result.RequireSuccess(t)
		require.Regexp(t, `(?s)\.allstop/staging: permission denied.*; building on this machine`, result.Stdout+result.Stderr)
		p.requireProgramOutput("text")
	})
}
