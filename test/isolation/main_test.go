//go:build linux

// Package isolation_test checks, on running clusters, that a command depends on nothing but its arguments and
// the node's installed programs, and that it reaches no other command.
package isolation_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

func TestMain(m *testing.M) { harness.RunTests(m) }

// unprivilegedID is the uid and gid of the clusters that root starts for another user.
const unprivilegedID = 54321

// shellFunction is a Starlark function that returns the output of a script, and fails if the script does.
const shellFunction = `
def run_shell(script, **options):
    return run_command(["sh", "-c", script], **options).stdout
`

func requirePrograms(t *testing.T, names ...string) {
	for _, name := range names {
		if _, err := os.Stat("/usr/bin/" + name); err != nil {
			t.Skip(err)
		}
	}
}

// wrapCommand returns command as the last arguments of wrapper.
func wrapCommand(t *testing.T, command *exec.Cmd, wrapper []string) *exec.Cmd {
	if len(wrapper) > 0 {
		path, err := exec.LookPath(wrapper[0])
		require.NoError(t, err)
		command.Path, command.Args = path, append(append([]string{}, wrapper...), command.Args...)
	}
	return command
}

// startWrappedCluster returns a cluster of one controller and three nodes with two slots, which run below wrapper.
func startWrappedCluster(t *testing.T, ownerID int, wrapper ...string) *harness.Cluster {
	cluster := harness.StartCluster(t, 3, "--controllers", "1", "--slots", "2")
	cluster.StopMembers()
	startWrappedMembers(t, cluster, ownerID, wrapper)
	return cluster
}

func startWrappedMembers(t *testing.T, cluster *harness.Cluster, ownerID int, wrapper []string) {
	testDirectory := filepath.Dir(filepath.Dir(cluster.Directory))
	script := `chmod 755 "$0" "$(dirname "$1")" && chown -R "$2" "$1"`
	harness.RunCommand(t, exec.Command("sh", "-c", script, testDirectory, cluster.Directory, strconv.Itoa(ownerID))).RequireSuccess(t)
	up := harness.NewCommand(harness.NewContext(t), "cluster", "up", "--directory", cluster.Directory)
	harness.RunCommand(t, wrapCommand(t, up, wrapper)).RequireSuccess(t)
}

// runForAccounts runs test on a cluster of the present user, and if that is root, also on one of an unprivileged user.
func runForAccounts(t *testing.T, test func(t *testing.T, cluster *harness.Cluster)) {
	t.Run("own account", func(t *testing.T) {
		t.Parallel()
		test(t, harness.StartCluster(t, 3, "--controllers", "1", "--slots", "2"))
	})
	if os.Geteuid() == 0 {
		t.Run("unprivileged", func(t *testing.T) {
			t.Parallel()
			test(t, startWrappedCluster(t, unprivilegedID, getAccountChange()...))
		})
	}
}

// getAccountChange returns a wrapper with which root runs a program as unprivilegedID.
func getAccountChange() []string {
	id := strconv.Itoa(unprivilegedID)
	return []string{"setpriv", "--reuid", id, "--regid", id, "--clear-groups"}
}

// getNamespaceDenial returns a wrapper whose program cannot create namespaces, as in a container.
func getNamespaceDenial() []string {
	if os.Geteuid() == 0 {
		return []string{"setpriv", "--bounding-set=-sys_admin"}
	}
	return []string{"unshare", "--user", "--map-current-user", "--keep-caps", "sh", "-c",
		`echo 0 > /proc/sys/user/max_user_namespaces && exec setpriv --ambient-caps=-all "$@"`, "sh"}
}

// createSharedDirectory returns a directory in which the commands of any account can create files.
func createSharedDirectory(t *testing.T) string {
	directory := harness.CreateSearchableDirectory(t)
	require.NoError(t, os.Chmod(directory, 0o777))
	return directory
}

func getResult[Result any](t *testing.T, build dapclient.Build) Result {
	t.Helper()
	require.Equal(t, "succeeded", build.State, build.Error)
	return harness.DecodeJSON[Result](t, []byte(build.Result))
}

// evaluateExpression returns the value of a Starlark expression in main.
func evaluateExpression[Result any](t *testing.T, cluster *harness.Cluster, format string, arguments ...any) Result {
	t.Helper()
	return getResult[Result](t, cluster.RunProgram(shellFunction+"def main():\n    return "+fmt.Sprintf(format, arguments...)))
}
