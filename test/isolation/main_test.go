//go:build linux

// Package isolation_test checks, on running clusters, that a command depends on nothing but its arguments and
// the node's installed programs, and that it reaches no other command.
package isolation_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

func TestMain(m *testing.M) { harness.RunLongTests(m) }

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

// runForAccounts runs test on a cluster of the present user, and if that is root, also on one of an unprivileged user.
func runForAccounts(t *testing.T, test func(t *testing.T, cluster *harness.Cluster)) {
	t.Run("own account", func(t *testing.T) {
		t.Parallel()
		test(t, harness.StartCluster(t, 3, "--controllers", "1", "--slots", "2"))
	})
	if os.Geteuid() == 0 {
		t.Run("unprivileged", func(t *testing.T) {
			t.Parallel()
			test(t, harness.StartUnprivilegedCluster(t))
		})
	}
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
