//go:build linux

package userfiles_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInputThatIsDamagedDuringABuildGivesNoResult(t *testing.T) {
	t.Parallel()
	const content = "#define LIMIT 1000\n"
	cluster := startCluster(t)
	p := newProject(t, cluster, "alice", files{"src/limit.h": content})
	p.system = "windows"
	p.requireLocalResult("wc SRC/limit.h")
	paths, err := filepath.Glob(filepath.Join(cluster.Directory, "data/*/views/file-*"))
	require.NoError(t, err)
	damagedCount := 0
	for _, path := range paths {
		if stored, _ := os.ReadFile(path); string(stored) == content {
			require.NoError(t, os.WriteFile(path, []byte("#define LIMIT 3000\n"), 0o644))
			damagedCount++
		}
	}
	require.Equal(t, 1, damagedCount)
	require.False(t, p.requireLocalResult("cat SRC/limit.h").isCached)
	require.True(t, p.requireLocalResult("cat SRC/limit.h").isCached)
}
