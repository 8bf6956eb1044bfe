package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"allstop/internal/client/localcluster"
	"allstop/internal/net/identity"
)

func TestQuotaAppliesToNodesOnly(t *testing.T) {
	const parent = "/sys/fs/cgroup/cpu"
	if unix.Access(parent, unix.W_OK) != nil {
		t.Skip("needs write access to the cpu hierarchy of cgroup v1")
	}
	process := exec.Command("sleep", "600")
	require.NoError(t, process.Start())
	quota := &cpuQuota{percent: 15, parent: parent}
	t.Cleanup(func() {
		_ = process.Process.Kill()
		_ = process.Wait()
		require.NoError(t, quota.removeCgroups())
	})
	require.NoError(t, quota.limitNodes(map[string]localcluster.MemberStatus{
		"node-0": {Role: identity.RoleNode, PID: process.Process.Pid}, "controller-0": {Role: identity.RoleController, PID: process.Process.Pid},
	}))
	require.Len(t, quota.cgroups, 1)
	for name, expected := range map[string]int{"cpu.cfs_quota_us": 1500, "cpu.cfs_period_us": 10000, "cgroup.procs": process.Process.Pid} {
		content, err := os.ReadFile(filepath.Join(quota.cgroups[0], name))
		require.NoError(t, err)
		require.Equal(t, fmt.Sprintln(expected), string(content), name)
	}
}

func TestQuotaRefusesDirectoryThatIsNoCgroup(t *testing.T) {
	quota := &cpuQuota{percent: 15, parent: t.TempDir()}
	err := quota.limitNodes(map[string]localcluster.MemberStatus{"node-0": {Role: identity.RoleNode}})
	require.ErrorIs(t, err, os.ErrNotExist)
	require.ErrorContains(t, err, "limit node-0 to --node-cpu-percent 15 under --cgroup")
}
