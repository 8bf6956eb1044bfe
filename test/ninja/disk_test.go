//go:build linux

package ninja_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"allstop/test/harness"
)

func TestDeletedFileInATreeCountsTowardsTheDiskLimit(t *testing.T) {
	t.Parallel()
	const nodeCount = 3
	cluster := harness.StartCluster(t, nodeCount, "--controllers", "1")
	cluster.StopMembers()
	for index := range nodeCount {
		directory := cluster.GetMember(fmt.Sprint("node-", index)).DataDirectory
		if err := unix.Mount("tmpfs", directory, "tmpfs", 0, "size=128M,mode=755"); err != nil {
			t.Skipf("mounting a tmpfs needs privilege: %v", err)
		}
		t.Cleanup(func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
	}
	cluster.StartMembers()
	p := newProject(t, cluster, "build o: run\n  script = exec 3> zeros; rm zeros; head -c 200M /dev/zero >&3; sleep 600\n", nil)
	p.requireFailure(1, "the node's disk is nearly full")
}
