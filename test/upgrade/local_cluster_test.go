//go:build linux

package upgrade_test

import (
	"archive/zip"
	"encoding/json"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// copyReleasedDirectory gives the stopped member name the data directory that release wrote for it. A node's has no trace, and so no proof of its pool.
func copyReleasedDirectory(t *testing.T, cluster *harness.Cluster, release, name string) {
	archive, err := zip.OpenReader(getArchivePath(release))
	require.NoError(t, err)
	defer archive.Close()
	data, err := fs.Sub(archive, name)
	require.NoError(t, err)
	directory := cluster.GetMember(name).DataDirectory
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.CopyFS(directory, data))
	removeSegments(t, directory)
}

// markAsReleased gives the stopped cluster the cluster.json of an earlier release.
func markAsReleased(t *testing.T, cluster *harness.Cluster) {
	path := filepath.Join(cluster.Directory, "cluster.json")
	settings := harness.DecodeJSON[map[string]any](t, harness.ReadFile(t, path))
	delete(settings, "has_pool_records")
	content, err := json.Marshal(settings)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, content, 0o644))
}

func TestLocalClusterAdoptsNoForeignDirectory(t *testing.T) {
	for _, isReleased := range []bool{false, true} {
		cluster := harness.StartCluster(t, 3)
		cluster.RunProgram("def main(): pass")
		if cluster.StopMembers(); isReleased {
			markAsReleased(t, cluster)
		}
		copyReleasedDirectory(t, cluster, "d0559017", "node-0")
		refusal := harness.RunAllstop(t, "cluster", "up", "--directory", cluster.Directory)
		require.NotZero(t, refusal.ExitCode)
		require.Contains(t, refusal.Stderr, "node-0 cannot join the cluster")
		require.Contains(t, refusal.Stderr, "allstop node adopt")

		harness.RunAllstop(t, "node", "adopt", "--data-directory", cluster.GetMember("node-0").DataDirectory).RequireSuccess(t)
		cluster.StartMembers()
	}
}

func TestLocalClusterWithoutPoolRecordsOpensWhole(t *testing.T) {
	cluster := harness.StartCluster(t, nodeCount)
	cluster.RunProgram(`def main(): sync_artifact(write_artifact("synced by b-1"))`)
	cluster.StopMembers()
	markAsReleased(t, cluster)
	for _, member := range cluster.ListMembers() {
		if removeSegments(t, member.DataDirectory); strings.HasPrefix(member.Name, "node") {
			records, err := filepath.Glob(filepath.Join(member.DataDirectory, "pool.*"))
			require.NoError(t, err)
			for _, path := range records {
				require.NoError(t, os.Remove(path))
			}
		}
	}
	cluster.StartMembers()
	cluster.RunAllstop("artifact", "get", computeSyncedDigest("b-1"), "--output", filepath.Join(t.TempDir(), "synced")).RequireSuccess(t)
}

func TestLocalClusterWithDamagedPoolRecordsOpensWhole(t *testing.T) {
	cluster := harness.StartCluster(t, 3)
	cluster.RunProgram(`def main(): sync_artifact(write_artifact("synced by b-1"))`)
	cluster.StopMembers()
	records, err := filepath.Glob(filepath.Join(cluster.Directory, "data", "node-*", "pool.*"))
	require.NoError(t, err)
	require.Len(t, records, 6)
	for _, path := range records {
		removeSegments(t, filepath.Dir(path))
		require.NoError(t, os.WriteFile(path, []byte("\xffdamage"), 0o600))
	}
	cluster.StartMembers()
	cluster.RunAllstop("artifact", "get", computeSyncedDigest("b-1"), "--output", filepath.Join(t.TempDir(), "synced")).RequireSuccess(t)
}
