//go:build linux

package ninja_test

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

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

func TestOutputsWithFileTimesOrKeysAreNotCached(t *testing.T) {
	t.Parallel()
	scripts := map[string]string{
		"archive":    "tar cf archive -C .. a.c",
		"compressed": "tar czf compressed -C .. a.c",
		"dated":      "ar rcU dated ../a.c",
		"macro":      "cc -E -P ../a.c > macro",
		"seconds":    "date -r ../a.c +%s > seconds",
		"clock":      "date +%s%N > clock",
		"key":        "echo -----BEGIN PRIVATE KEY----- | cat - /proc/sys/kernel/random/uuid > key",
		"library":    "ar rcD library ../a.c",
	}
	var manifest []byte
	for name, script := range scripts {
		manifest = fmt.Appendf(manifest, "build %s: run ../a.c\n  script = %s\n", name, script)
	}
	p := newProject(t, harness.StartCluster(t, 3), string(manifest), map[string]string{"a.c": "__TIMESTAMP__\n"})
	previousContents := map[string]string{}
	for buildIndex := range 2 {
		require.NoError(t, os.Chtimes(p.getPath("a.c"), time.Time{}, time.Date(2020, 1, 1, 0, 0, buildIndex, 0, time.UTC)))
		require.Equal(t, buildIndex, p.countCacheHits())
		for name := range scripts {
			content, err := os.ReadFile(p.getPath("out/" + name))
			require.NoError(t, errors.Join(err, os.Remove(p.getPath("out/"+name))))
			require.Equal(t, buildIndex == 1 && name == "library", string(content) == previousContents[name], name)
			previousContents[name] = string(content)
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
