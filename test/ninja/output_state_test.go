//go:build linux

package ninja_test

import (
	"errors"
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
		require.Equal(t, expectedHitCount, p.countCacheHits())
		for _, name := range []string{"time", "date", "constant"} {
			require.NoError(t, os.Remove(p.getPath("out/"+name)))
		}
	}
}

func TestOutputsKeepTheirPermissions(t *testing.T) {
	t.Parallel()
	p := newProject(t, harness.StartCluster(t, 3), `
build public key tool constant: run
  script = for name in public key tool constant; do echo equal > $$name; done && chmod 600 key && chmod 700 tool && chmod 400 constant && $
    mkdir -m 700 private && touch private/file && chmod 700 existing
build stamp: run key ../secret
  script = cp -p ../secret secret && cp -p key key2 && cp -a private private2 && cp -a ../vault vault && touch stamp
`, map[string]string{"secret": "", "vault/file": ""})
	require.NoError(t, errors.Join(os.Chmod(p.getPath("secret"), 0o600), os.Chmod(p.getPath("vault"), 0o700), os.WriteFile(p.getPath("public"), nil, 0o644)))
	getPermissions := func(name string) os.FileMode {
		info, err := os.Stat(p.getPath(name))
		require.NoError(t, err)
		return info.Mode().Perm()
	}
	for _, expectedHitCount := range []int{0, 2} {
		require.NoError(t, os.Mkdir(p.getPath("out/existing"), 0o755))
		require.Equal(t, expectedHitCount, p.countCacheHits())
		for name, expectedPermissions := range map[string]os.FileMode{
			"public": getPermissions("public"), "key": 0o600, "tool": 0o700, "constant": 0o400, "private": 0o700, "existing": 0o700,
			"secret": 0o600, "key2": 0o600, "private2": 0o700, "vault": 0o700,
		} {
			require.Equal(t, expectedPermissions, getPermissions("out/"+name), name)
			require.NoError(t, os.RemoveAll(p.getPath("out/"+name)))
		}
	}
}

// countCacheHits runs a build.
func (p *project) countCacheHits() int {
	output := p.runNinja("--json").RequireSuccess(p.t)
	return harness.DecodeJSON[struct{ Result struct{ Cached int } }](p.t, output).Result.Cached
}
