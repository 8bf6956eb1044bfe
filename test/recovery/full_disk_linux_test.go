package recovery_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"allstop/internal/node/health"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

var diskSeed = flag.Uint64("disk-seed", 1, "seed of the times at which TestDiskFilledAtRandomChangesNoOutput fills the disk")

// carelessProgram returns the digests of what testdata/careless_writer.c writes. With on_disk, each command first outgrows its tmpfs.
const carelessProgram = `
LEAVE_MEMORY = 'while [ $(stat -f -c %b .) -gt 1000000000 ]; do fallocate -l 32M $(mktemp); sleep 0.05; done; '
def write(method):
    script = (LEAVE_MEMORY if get_param("on_disk") == "true" else "") + 'exec "$0" "$1"'
    argv = ["sh", "-c", script, get_param("writer"), method]
    return run_command(argv, outputs = ["out"], cache = get_param("cache") == "true").outputs["out"].digest

def main():
    methods = ["write", "writev", "stdout", "fallocate", "create", "mkdir", "rename", "mmap"]
    threads = [spawn_thread(write, method, labels = {"os": get_param("os")}) for method in methods]
    return {method: join_thread(thread) for method, thread in zip(methods, threads)}
`

// startClusterWithSmallDisk gives node-2, which alone has the label os=windows, a tmpfs in a private mount namespace. diskPath leads there.
func startClusterWithSmallDisk(t *testing.T, isUnprivileged bool) (cluster *harness.Cluster, diskPath string) {
	// Each slot has 32 MiB, so that a command outgrows its tmpfs quickly.
	cluster = harness.StartCluster(t, 3, "--controllers", "1", "--slots", fmt.Sprint(health.GetMemorySize()>>25))
	directory := cluster.GetMember("node-2").DataDirectory
	cluster.StopMembers()
	ownerID, mountOwnerID, namespace, accountChange := os.Geteuid(), 0, []string{"unshare", "--mount"}, []string(nil)
	if ownerID != 0 {
		// mount(8) needs uid 0, which a second user namespace maps back.
		namespace = append(namespace, "--map-root-user")
		accountChange = []string{"unshare", fmt.Sprint("--map-user=", ownerID), fmt.Sprint("--map-group=", os.Getegid())}
	} else if isUnprivileged {
		ownerID, mountOwnerID, accountChange = harness.UnprivilegedID, harness.UnprivilegedID, harness.GetAccountChange()
	}
	if harness.RunCommand(t, harness.WrapCommand(t, exec.Command("true"), namespace)).ExitCode != 0 {
		t.Skip("this host has no mount namespaces")
	}
	script := fmt.Sprintf(`mount -t tmpfs -o size=64M,nr_inodes=2000,uid=%d,mode=755 disk "$0" && exec "$@"`, mountOwnerID)
	harness.StartWrappedMembers(t, cluster, ownerID, slices.Concat(namespace, []string{"sh", "-c", script, directory}, accountChange))
	return cluster, fmt.Sprint("/proc/", cluster.GetMember("node-2").PID, "/root", directory)
}

// fillDiskOnce takes all space or all inodes of the disk for a random time, and then leaves it alone for another.
func fillDiskOnce(t *testing.T, random *rand.Rand, diskPath string) {
	ballastPath := filepath.Join(diskPath, "ballast")
	content := make([]byte, random.IntN(2)<<22)
	err := os.Mkdir(ballastPath, 0o755)
	for index := 0; err == nil; index++ {
		err = os.WriteFile(fmt.Sprint(ballastPath, "/", index), content, 0o644)
	}
	require.ErrorIs(t, err, unix.ENOSPC)
	time.Sleep(time.Duration(random.IntN(40)) * time.Millisecond)
	require.NoError(t, os.RemoveAll(ballastPath))
	time.Sleep(time.Duration(random.IntN(150)) * time.Millisecond)
}

func TestDiskFilledAtRandomChangesNoOutput(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "cc", "unshare", "setpriv", "fallocate")
	writerPath := filepath.Join(harness.CreateSearchableDirectory(t), "writer")
	harness.RunCommand(t, exec.Command("cc", "-w", "-o", writerPath, "testdata/careless_writer.c")).RequireSuccess(t)
	for _, isUnprivileged := range []bool{false, true} {
		t.Run(fmt.Sprint("unprivileged=", isUnprivileged), func(t *testing.T) {
			if !isUnprivileged && os.Geteuid() != 0 {
				t.Skip("only root can start a privileged agent")
			}
			t.Parallel()
			cluster, diskPath := startClusterWithSmallDisk(t, isUnprivileged)
			submitProgram := func(system string, isOnDisk, isCached bool) string {
				return cluster.SubmitProgram(carelessProgram, "writer="+writerPath, "os="+system, fmt.Sprint("on_disk=", isOnDisk), fmt.Sprint("cache=", isCached))
			}
			expected := cluster.WaitForBuild(submitProgram("linux", false, false))
			require.Contains(t, string(expected.Result), "mmap", expected.Error)

			random := rand.New(rand.NewPCG(*diskSeed, 0))
			var builds []string
			for _, variant := range random.Perm(4) {
				builds = append(builds, submitProgram("windows", variant&1 != 0, variant&2 != 0))
				for range 6 {
					fillDiskOnce(t, random, diskPath)
				}
			}
			for _, build := range builds {
				e2e.RequireResult(t, string(expected.Result), cluster.WaitForBuild(build))
			}
			// These builds get what the others have cached.
			for _, isOnDisk := range []bool{false, true} {
				e2e.RequireResult(t, string(expected.Result), cluster.WaitForBuild(submitProgram("windows", isOnDisk, true)))
			}
			log := harness.ReadFile(t, filepath.Join(cluster.Directory, "logs", "node-2.log"))
			t.Logf("seed %d: %d runs were discarded for lack of space", *diskSeed, strings.Count(log, `no space left on device","is_repeated"`))
		})
	}
}
