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
	"allstop/test/harness/knownbug"
)

func TestReleasedNodeDirectoryOfAnotherPoolIsRefused(t *testing.T) {
	require.True(t, isForeignDirectoryRefused(t, true))
}

func TestReleasedNodeDirectoryThatIsReplacedDuringTheUpgradeIsRefused(t *testing.T) {
	knownbug.ExpectFailure(t, "operator-11", true, isForeignDirectoryRefused(t, false))
}

// isForeignDirectoryRefused starts a node of an upgraded pool with the directory that an earlier release wrote for
// another pool. With isMigrated, the node has first joined with its own directory.
func isForeignDirectoryRefused(t *testing.T, isMigrated bool) bool {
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
	if isMigrated {
		node.StartProcess()
	} else {
		p.startDaemons()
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
