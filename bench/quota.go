package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"allstop/internal/client/localcluster"
	"allstop/internal/net/identity"
)

// quotaPeriodUs is short, so that a throttled node resembles a slow machine more than a paused one.
const quotaPeriodUs = 10000

// cpuQuota limits each node of a local cluster, with its commands, to a share of one core.
type cpuQuota struct {
	percent int
	// parent is a cgroup of version 1 in the cpu hierarchy, or of version 2 with cpu in its cgroup.subtree_control.
	parent  string
	cgroups []string
}

func (q *cpuQuota) limitNodes(members map[string]localcluster.MemberStatus) error {
	for name, member := range members {
		if member.Role != identity.RoleNode {
			continue
		}
		cgroup := filepath.Join(q.parent, fmt.Sprintf("allstop-bench-%d-%s", os.Getpid(), name))
		if !slices.Contains(q.cgroups, cgroup) {
			if err := q.createCgroup(cgroup); err != nil {
				return fmt.Errorf("limit %s to --node-cpu-percent %d under --cgroup %s: %w", name, q.percent, q.parent, err)
			}
		}
		if err := moveProcessTree(strconv.Itoa(member.PID), cgroup); err != nil {
			return fmt.Errorf("move %s to its cgroup: %w", name, err)
		}
	}
	return nil
}

func (q *cpuQuota) createCgroup(cgroup string) error {
	if err := os.Mkdir(cgroup, 0o755); err != nil {
		return err
	}
	q.cgroups = append(q.cgroups, cgroup)
	quota, period := strconv.Itoa(quotaPeriodUs*q.percent/100), strconv.Itoa(quotaPeriodUs)
	if _, err := os.Stat(filepath.Join(cgroup, "cpu.max")); err == nil {
		return writeCgroupFile(cgroup, "cpu.max", quota+" "+period)
	}
	return errors.Join(writeCgroupFile(cgroup, "cpu.cfs_period_us", period), writeCgroupFile(cgroup, "cpu.cfs_quota_us", quota))
}

// removeCgroups must be called after the nodes have exited.
func (q *cpuQuota) removeCgroups() (err error) {
	for _, cgroup := range q.cgroups {
		err = errors.Join(err, os.Remove(cgroup))
	}
	return err
}

func moveProcessTree(pid, cgroup string) error {
	err := writeCgroupFile(cgroup, "cgroup.procs", pid)
	paths, _ := filepath.Glob("/proc/" + pid + "/task/*/children")
	for _, path := range paths {
		children, _ := os.ReadFile(path) // The thread may have exited.
		for child := range strings.FieldsSeq(string(children)) {
			err = errors.Join(err, moveProcessTree(child, cgroup))
		}
	}
	return err
}

// writeCgroupFile does not create the file, so it fails in a directory that is no cgroup.
func writeCgroupFile(cgroup, name, value string) error {
	file, err := os.OpenFile(filepath.Join(cgroup, name), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteString(value)
	return errors.Join(err, file.Close())
}
