//go:build linux

package isolation_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// holderProgram leaves a marker wherever a command can, and waits with a terminal open.
const holderProgram = shellFunction + `
SCRIPT = """
for directory in . $HOME $TMPDIR /var/tmp /dev/shm; do echo private > $directory/holder-marker; done
ipcmk --shmem 4096 > /dev/null
exec 3<> /dev/ptmx
echo > $DIRECTORY/started
until [ -e $DIRECTORY/released ]; do sleep 0.02; done
cat holder-marker
"""

def hold():
    return run_shell(SCRIPT, env = {"DIRECTORY": get_param("directory")})

def main():
    return join_thread(spawn_thread(hold, labels = {"os": "windows"}))
`

// observerProgram runs on the same node as holderProgram.
const observerProgram = shellFunction + `
def observe():
    return [run_shell(script, check = False) for script in [
        "cat /proc/[0-9]*/comm",
        "cat /proc/[0-9]*/cwd/holder-marker /proc/[0-9]*/task/*/root/tmp/holder-marker",
        "find /tmp/ /var/tmp/ /dev/shm/ /allstop /sys/fs/cgroup -name holder-marker -o -name cgroup.procs",
        "ls /proc/1/root/ /proc/1/fd/0/",
        "ls /dev/pts; tail -n +2 /proc/sysvipc/shm",
        "kill -TERM -1; kill -TERM 1; kill -KILL 1; sleep 0.1; echo alive",
    ]]

def main():
    return join_thread(spawn_thread(observe, labels = {"os": "windows"}))
`

func TestCommandSeesNoOtherCommand(t *testing.T) {
	t.Parallel()
	runForAccounts(t, func(t *testing.T, cluster *harness.Cluster) {
		directory := createSharedDirectory(t)
		holder := cluster.SubmitProgram(holderProgram, "directory="+directory)
		e2e.WaitForFile(t, filepath.Join(directory, "started"))
		expected := []string{"allstop-supervi\nsh\n", "", "", "", "ptmx\n", "alive\n"}
		require.Equal(t, expected, getResult[[]string](t, cluster.RunProgram(observerProgram)))
		e2e.CreateFile(t, filepath.Join(directory, "released"))
		e2e.RequireResult(t, `"private\n"`, cluster.WaitForBuild(holder))
		// The next commands reuse the holder's supervisor.
		require.Equal(t, expected, getResult[[]string](t, cluster.RunProgram(observerProgram)))
		require.NoFileExists(t, "/tmp/holder-marker")
	})
}

func TestCommandSeesNoFileOfTheCluster(t *testing.T) {
	t.Parallel()
	runForAccounts(t, func(t *testing.T, cluster *harness.Cluster) {
		// The command can reach the cluster's directory, but only cluster.json has content there.
		script := fmt.Sprintf(`cd %q; umount data credentials client.json; find . -type f -size +0`, cluster.Directory)
		require.Equal(t, "./cluster.json\n", evaluateExpression[string](t, cluster, "run_shell(%q)", script))
	})
}

// prepareNode returns the command line of a further node with the label name=added, and its directory.
func prepareNode(t *testing.T, cluster *harness.Cluster) (arguments []string, directory string) {
	directory = harness.CreateSearchableDirectory(t)
	credentialsPath := filepath.Join(directory, "node.pem")
	harness.RunAllstop(t, "credentials", "issue", "node", "added", "--authority", filepath.Join(cluster.Directory, "credentials"),
		"--output", credentialsPath).RequireSuccess(t)
	return []string{"node", "--listen", "127.0.0.1:0", "--controllers", cluster.GetMember("controller-0").Address,
		"--credentials", credentialsPath, "--data-directory", filepath.Join(directory, "data"), "--label", "name=added"}, directory
}

// startNode returns once the node of prepareNode has run a command.
func startNode(t *testing.T, cluster *harness.Cluster, arguments, wrapper []string) {
	node := harness.WrapCommand(t, harness.NewCommand(harness.NewContext(t), arguments...), wrapper)
	require.NoError(t, node.Start())
	t.Cleanup(func() {
		require.NoError(t, node.Process.Signal(os.Interrupt))
		require.NoError(t, node.Wait())
	})
	const source = shellFunction + `
def main():
    return join_thread(spawn_thread(run_shell, "touch $HOME/a $TMPDIR/a a; echo ran", labels = {"name": "added"}))`
	harness.WaitUntil(t, "the node runs a command", func() bool { return string(cluster.RunProgram(source).Result) == `"ran\n"` })
}

func TestRenewedCredentialsStayHidden(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, 3, "--controllers", "1"), createSharedDirectory(t)
	arguments, nodeDirectory := prepareNode(t, cluster)
	path := filepath.Join(nodeDirectory, "node.pem")
	var wrapper []string
	if os.Geteuid() == 0 {
		wrapper = harness.GetAccountChange()
		require.NoError(t, errors.Join(os.Chown(nodeDirectory, harness.UnprivilegedID, -1), os.Chown(path, harness.UnprivilegedID, -1)))
	}
	startNode(t, cluster, arguments, wrapper)
	build := cluster.SubmitProgram(shellFunction+`
def read():
    script = "cd $NODE; cat node.pem; echo > $DIRECTORY/started; until [ -e $DIRECTORY/released ]; do sleep 0.02; done; cat node.pem; find ."
    return run_shell(script, env = {"NODE": get_param("node"), "DIRECTORY": get_param("directory")})

def main():
    return join_thread(spawn_thread(read, labels = {"name": "added"}))
`, "directory="+directory, "node="+nodeDirectory)
	e2e.WaitForFile(t, filepath.Join(directory, "started"))
	harness.RunAllstop(t, "credentials", "renew", path, "--authority", filepath.Join(cluster.Directory, "credentials")).RequireSuccess(t)
	if os.Geteuid() == 0 {
		require.NoError(t, os.Chown(path, harness.UnprivilegedID, -1))
	}
	e2e.CreateFile(t, filepath.Join(directory, "released"))
	e2e.RequireResult(t, `".\n./data\n"`, cluster.WaitForBuild(build))
}

func TestNodeWithoutNamespacesRefusesToStart(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 3, "--controllers", "1")
	arguments, _ := prepareNode(t, cluster)
	refusal := harness.RunCommand(t, harness.WrapCommand(t, harness.NewCommand(harness.NewContext(t), arguments...), getNamespaceDenial()))
	require.Equal(t, 3, refusal.ExitCode)
	require.Regexp(t, "cannot isolate commands.*--isolation optional", refusal.Stderr)
	startNode(t, cluster, append(arguments, "--isolation", "optional"), getNamespaceDenial())
}
