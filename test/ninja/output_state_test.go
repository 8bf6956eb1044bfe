//go:build linux

package ninja_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestOutputsWithTheClockAreNotCached(t *testing.T) {
	t.Parallel()
	p := newProject(t, harness.StartCluster(t, 3), `
build time: run
  script = echo __TIME__ | cc -E -P - > time
build date: run
  script = TZ=Asia/Kathmandu date +%F > date
build constant: run
  script = date -d @86400 +%F > constant
`, nil)
	for _, expectedHitCount := range []int{0, 1} {
		output := p.runNinja("--json").RequireSuccess(t)
		require.Equal(t, expectedHitCount, harness.DecodeJSON[struct{ Result struct{ Cached int } }](t, output).Result.Cached)
		for _, name := range []string{"time", "date", "constant"} {
			require.NoError(t, os.Remove(p.getPath("out/"+name)))
		}
	}
}

func TestPrivateOutputStaysPrivate(t *testing.T) {
	t.Parallel()
	p := newProject(t, harness.StartCluster(t, 3), `
build key tool: run
  script = umask 077 && echo secret > key && echo secret > tool && chmod u+x tool
`, nil)
	// The cache answers the second build.
	for range 2 {
		p.runNinja().RequireSuccess(t)
		for name, expectedMode := range map[string]os.FileMode{"out/key": 0o600, "out/tool": 0o700} {
			info, err := os.Stat(p.getPath(name))
			require.NoError(t, err)
			require.Equal(t, expectedMode, info.Mode(), name)
			require.NoError(t, os.Remove(p.getPath(name)))
		}
	}
}
