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
	"allstop/test/harness/e2e"
)

// startClusterWithSmallDisks gives each of four nodes a tmpfs of 120 MiB.
func startClusterWithSmallDisks(t *testing.T) *harness.Cluster {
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
	t.Cleanup(cluster.StopMembers)
	return cluster
}

// The first build goes on after its failures, with smaller artifacts, and so takes all space that it can get.
func TestBuildThatStoresWithoutEndSparesOtherBuilds(t *testing.T) {
	cluster := startClusterWithSmallDisks(t)
	build := cluster.SubmitProgram(`
def store_artifacts(prefix, size):
    for index in range(10000):
        sync_artifact(write_artifact(("%d,%d," % (prefix, index) * size)[:size]))
def main():
    for size in [2000000, 200000]:
        for thread in [spawn_thread(store_artifacts, prefix, size) for prefix in range(4)]:
            print(join_thread(thread, check = False).error)
    print("all threads have failed")
    sleep_ms(1 << 30)
`)
	require.Contains(t, cluster.WaitForLog(build, "all threads have failed"), "no space left on device")

	e2e.RequireResult(t, "[2000000, 2000000, 2000000, 2000000]", cluster.RunProgram(`
def store_artifact(letter):
    artifact = write_artifact(letter * 2000000)
    sync_artifact(artifact)
    return artifact.size
def main(): return [join_thread(thread) for thread in [spawn_thread(store_artifact, letter) for letter in "abcd".elems()]]
`))
	cluster.RunAllstop("kill", build).RequireSuccess(t)
	require.Contains(t, cluster.RunAllstop("logs", build).RequireSuccess(t), "all threads have failed")
}

func TestDisksRecoverAfterBuildFailsForLackOfSpace(t *testing.T) {
	cluster := startClusterWithSmallDisks(t)
	members := cluster.ListMembers()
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
