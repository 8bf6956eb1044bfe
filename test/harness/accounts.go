package harness

import (
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

// UnprivilegedID is the uid and gid of the clusters that root starts for another user.
const UnprivilegedID = 54321

// WrapCommand returns command as the last arguments of wrapper.
func WrapCommand(t *testing.T, command *exec.Cmd, wrapper []string) *exec.Cmd {
	if len(wrapper) > 0 {
		path, err := exec.LookPath(wrapper[0])
		require.NoError(t, err)
		command.Path, command.Args = path, append(append([]string{}, wrapper...), command.Args...)
	}
	return command
}

// StartWrappedCluster returns a cluster of one controller and three nodes with two slots, which run below wrapper.
func StartWrappedCluster(t *testing.T, ownerID int, wrapper ...string) *Cluster {
	cluster := StartCluster(t, 3, "--controllers", "1", "--slots", "2")
	cluster.StopMembers()
	StartWrappedMembers(t, cluster, ownerID, wrapper)
	return cluster
}

// StartWrappedMembers gives the files of cluster to ownerID, and starts its members below wrapper.
func StartWrappedMembers(t *testing.T, cluster *Cluster, ownerID int, wrapper []string) {
	testDirectory := filepath.Dir(filepath.Dir(cluster.Directory))
	script := `chmod 755 "$0" "$(dirname "$1")" && chown -R "$2" "$1"`
	RunCommand(t, exec.Command("sh", "-c", script, testDirectory, cluster.Directory, strconv.Itoa(ownerID))).RequireSuccess(t)
	up := NewCommand(NewContext(t), "cluster", "up", "--directory", cluster.Directory)
	RunCommand(t, WrapCommand(t, up, wrapper)).RequireSuccess(t)
}

// GetAccountChange returns a wrapper with which root runs a program as UnprivilegedID.
func GetAccountChange() []string {
	id := strconv.Itoa(UnprivilegedID)
	return []string{"setpriv", "--reuid", id, "--regid", id, "--clear-groups"}
}

// StartUnprivilegedCluster is StartWrappedCluster for UnprivilegedID. It needs root.
func StartUnprivilegedCluster(t *testing.T) *Cluster {
	return StartWrappedCluster(t, UnprivilegedID, GetAccountChange()...)
}
