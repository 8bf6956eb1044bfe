//go:build linux

package upgrade_test

import (
	"archive/zip"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestReleasedNodeDirectoryOfAnotherPoolIsRefused(t *testing.T) {
	require.True(t, isForeignDirectoryRefused(t, true, true))
}

func TestReleasedNodeDirectoryThatIsReplacedDuringTheUpgradeIsRefused(t *testing.T) {
	require.True(t, isForeignDirectoryRefused(t, false, true))
}

func TestReleasedNodeDirectoryWithoutTracesThatIsReplacedDuringTheUpgradeIsRefused(t *testing.T) {
	require.True(t, isForeignDirectoryRefused(t, false, false))
}

// isForeignDirectoryRefused starts a node of an upgraded pool with the directory that an earlier release wrote for
// another pool. With isMigrated, the node has first joined with its own directory.
func isForeignDirectoryRefused(t *testing.T, isMigrated, hasTraces bool) bool {
	archives := map[string]fs.FS{}
	for _, release := range []string{"d0559017", "0962a31"} {
		archive, err := zip.OpenReader(getArchivePath(release))
		require.NoError(t, err)
		t.Cleanup(func() { archive.Close() })
		archives[release] = archive
	}
	p := startPool(t)
	p.restoreDataDirectories(archives["d0559017"])
	node := p.Nodes[0]
	if isMigrated {
		p.startDaemons()
		node.KillProcess()
	}
	data, err := fs.Sub(archives["0962a31"], node.Name)
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(node.DataDirectory))
	require.NoError(t, os.CopyFS(node.DataDirectory, data))
	if !hasTraces {
		removeSegments(t, node.DataDirectory)
	}
	for _, daemon := range p.listDaemons() {
		if daemon == node || !isMigrated {
			daemon.StartProcess()
		}
	}

	isRefused := false
	harness.WaitUntil(t, "the node has decided", func() bool {
		log, _ := os.ReadFile(filepath.Join(p.Client.Directory, "logs", node.Name))
		isRefused = strings.Contains(string(log), "cannot join the pool")
		_, err := os.Stat(filepath.Join(node.DataDirectory, "pool.json"))
		return isRefused || err == nil
	})
	return isRefused
}

// removeSegments deletes the artifacts in a node's directory that begin with the encoding of format_version 1.
func removeSegments(t *testing.T, directory string) {
	paths, err := filepath.Glob(filepath.Join(directory, "artifacts", "objects", "*"))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		if strings.HasPrefix(string(content), "\x08\x01") {
			require.NoError(t, os.Remove(path))
		}
	}
}
