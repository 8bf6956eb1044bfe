//go:build linux

package recovery_test

import (
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestDisksRecoverAfterBuildFailsForLackOfSpace(t *testing.T) {
	harness.SkipUnlessLong(t)
	cluster := harness.StartCluster(t, 4)
	members := cluster.ListMembers()
	cluster.StopMembers()
	for _, member := range members {
		if member.Role != "node" {
			continue
		}
		path := member.DataDirectory
		require.NoError(t, os.Rename(path, path+".saved"))
		require.NoError(t, os.Mkdir(path, 0o755))
		if err := syscall.Mount("tmpfs", path, "tmpfs", 0, "size=120m,mode=755"); err != nil {
			t.Skipf("mounting a tmpfs needs privilege: %v", err)
		}
		t.Cleanup(func() { require.NoError(t, syscall.Unmount(path, syscall.MNT_DETACH)) })
		require.NoError(t, os.CopyFS(path, os.DirFS(path+".saved")))
	}
	cluster.StartMembers()
	defer cluster.StopMembers()
	build := cluster.RunProgram(`
def main():
    return [write_artifact(letter * 60000000) for letter in ["a", "b", "c", "d", "e", "f"]][0].size
`)
	require.Equal(t, "failed", build.State)
	t.Log(build.Error)
	areDisksRecovered := func() bool {
		for _, member := range members {
			var statistics syscall.Statfs_t
			require.NoError(t, syscall.Statfs(member.DataDirectory, &statistics))
			if int64(statistics.Bavail)*statistics.Bsize < 100<<20 {
				return false
			}
		}
		return !strings.Contains(cluster.RunAllstop("nodes").RequireSuccess(t), "impaired")
	}
	deadline := time.Now().Add(8 * time.Second)
	harness.WaitUntil(t, "every disk has room for another artifact, and no node is impaired", func() bool {
		isRecovered := areDisksRecovered()
		require.True(t, isRecovered || time.Now().Before(deadline), "the disks have not recovered within 8 s")
		return isRecovered
	})
}
