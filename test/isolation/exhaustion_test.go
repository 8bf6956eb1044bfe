//go:build linux

package isolation_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// neighborProgram forks and writes on node-2, which its thread cannot leave, until a file exists.
// Each write needs space, but the contents repeat, so that the program cannot fill the disk by itself.
const neighborProgram = `
SCRIPT = 'head -c 100000 /dev/urandom | cat > output && if [ -e "$0" ]; then echo done; fi'
def work():
    for index in range(1 << 30):
        if index == 1:
            print("started")
        write_artifact("%d," % (index % 500) * 5000)
        if run_command(["sh", "-c", SCRIPT, get_param("path")]).stdout:
            return "done"
        sleep_ms(10)

def main(): return join_thread(spawn_thread(work, labels = {"os": "windows"}))
`

// requireContainedFailures runs each script beside neighborProgram, which must outlive all their failures, as must the agent.
func requireContainedFailures(t *testing.T, cluster *harness.Cluster, expectedTexts []string, scripts ...string) {
	path := filepath.Join(createSharedDirectory(t), "done")
	neighbor := cluster.SubmitProgram(neighborProgram, "path="+path)
	cluster.WaitForLog(neighbor, "started")
	for _, script := range scripts {
		e2e.RequireFailure(t, cluster.RunProgram(`
def work(): run_command(["bash", "-c", get_param("script")], timeout_ms = 60000)
def main(): join_thread(spawn_thread(work, labels = {"os": "windows"}))`, "script="+script), expectedTexts...)
	}
	e2e.CreateFile(t, path)
	e2e.RequireResult(t, `"done"`, cluster.WaitForBuild(neighbor))
	require.True(t, cluster.GetMember("node-2").Running)
}

func TestForkLoopsSpareOtherBuilds(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("only root can give the cluster a limit of its own")
	}
	scripts := []string{`while :; do sleep 600 & done`, `exec sh -c 'while :; do sleep 600 & done'`, `f() { f | f; }; f`}
	t.Run("limit of the account", func(t *testing.T) {
		// No other test has this account, whose threads the kernel counts together.
		id := fmt.Sprint(harness.UnprivilegedID + 1)
		cluster := harness.StartWrappedCluster(t, harness.UnprivilegedID+1, "prlimit", "--nproc=1200", "setpriv", "--reuid", id, "--regid", id, "--clear-groups")
		requireContainedFailures(t, cluster, []string{"exit code 137", "more than 400 processes and threads"}, scripts...)
	})
	t.Run("limit of the cgroup", func(t *testing.T) {
		cgroup := fmt.Sprint("/sys/fs/cgroup/pids/allstop-test-", os.Getpid())
		if err := os.Mkdir(cgroup, 0o755); err != nil {
			t.Skip(err)
		}
		t.Cleanup(func() { harness.WaitUntil(t, "the cgroup is empty", func() bool { return os.Remove(cgroup) == nil }) })
		require.NoError(t, os.WriteFile(cgroup+"/pids.max", []byte("1200"), 0))
		cluster := harness.StartWrappedCluster(t, 0, "sh", "-c", `echo $$ > "$0/cgroup.procs" && exec "$@"`, cgroup)
		requireContainedFailures(t, cluster, []string{"exit code 137", "more than 400 processes and threads"}, scripts...)
	})
}

func TestCommandThatFillsTheDiskSparesOtherBuilds(t *testing.T) {
	t.Parallel()
	t.Run("own account", func(t *testing.T) { testFullDisk(t, os.Geteuid(), "env") })
	t.Run("unprivileged", func(t *testing.T) { testFullDisk(t, harness.UnprivilegedID, harness.GetAccountChange()...) })
}

// mappingScript fills the disk with files that have neither a name nor a descriptor.
const mappingScript = `exec python3 -c '
import ctypes, mmap, os, time
try:
    for _ in range(25):
        descriptor = os.open("data", os.O_RDWR | os.O_CREAT)
        os.remove("data")
        os.posix_fallocate(descriptor, 0, 8 << 20)
        ctypes.CDLL(None).mmap(None, ctypes.c_size_t(8 << 20), mmap.PROT_READ, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
        os.close(descriptor)
except OSError:
    os.system("head -c 8M /dev/zero > remainder")
time.sleep(600)'`

// deepDirectoryScript fills the disk at a path that is longer than PATH_MAX.
const deepDirectoryScript = `name=$(printf %0200d 0); for _ in {1..30}; do mkdir $name; cd $name; done; head -c 200M /dev/zero > zeros; sleep 600`

func testFullDisk(t *testing.T, ownerID int, wrapper ...string) {
	t.Parallel()
	requirePrograms(t, "python3")
	cluster := harness.StartCluster(t, 3, "--controllers", "1", "--slots", "2")
	directory := cluster.GetMember("node-2").DataDirectory
	cluster.StopMembers()
	if err := unix.Mount("tmpfs", directory, "tmpfs", 0, "size=128M,nr_inodes=20000,mode=755"); err != nil {
		t.Skipf("mounting a tmpfs needs privilege: %v", err)
	}
	t.Cleanup(func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
	harness.StartWrappedMembers(t, cluster, ownerID, wrapper)
	scripts := []string{mappingScript, deepDirectoryScript,
		`head -c 200M /dev/zero > zeros`,
		`head -c 200M /dev/zero > /tmp/zeros; sleep 600`,
		`exec 3> zeros; rm zeros; head -c 200M /dev/zero >&3; sleep 600`,
		`seq 30000 | xargs touch 2> /dev/null; sleep 600`}
	for index, script := range scripts {
		// Only a command that has outgrown its tmpfs writes to the disk.
		scripts[index] = `while [ $(stat -f -c %b .) -gt 1000000000 ]; do fallocate -l 256M $(mktemp); sleep 0.05; done; ` + script
	}
	requireContainedFailures(t, cluster, []string{"node node-2 cannot run the command", "the node's disk is nearly full"}, scripts...)
}
