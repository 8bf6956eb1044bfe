package command

import (
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"allstop/internal/base/limits"
	"allstop/internal/exec/command/kernel"
	"allstop/internal/exec/command/supervisor"
)

// listCgroupDirectories returns the agent's cgroup and then its ancestors, in the unified hierarchy and in that of controller.
func listCgroupDirectories(controller string) (directories []string) {
	membership, _ := kernel.ReadFile("/proc/self/cgroup")
	for line := range strings.Lines(string(membership)) {
		if fields := strings.SplitN(strings.TrimSpace(line), ":", 3); fields[1] == "" || fields[1] == controller {
			root := filepath.Join("/sys/fs/cgroup", fields[1])
			for path := filepath.Join(root, fields[2]); strings.HasPrefix(path, root); path = filepath.Dir(path) {
				directories = append(directories, path)
			}
		}
	}
	return directories
}

// measureThreadCapacity returns how many threads the agent and its descendants can have together.
func measureThreadCapacity() int {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NPROC, &limit) // The resource is valid.
	capacity, paths := limit.Max, []string{"/proc/sys/kernel/pid_max", "/proc/sys/kernel/threads-max"}
	for _, directory := range listCgroupDirectories("pids") {
		paths = append(paths, directory+"/pids.max")
	}
	for _, path := range paths {
		// A cgroup without a limit has "max".
		if counts, _ := kernel.ReadIntegers(path); len(counts) == 1 {
			capacity = min(capacity, uint64(counts[0]))
		}
	}
	return int(capacity)
}

// computeThreadLimits returns the limits of a command with slotCount slots. The slots share two thirds of
// p.threadCapacity, and the rest is for the agent, its supervisors and the host.
func (p *linuxPlatform) computeThreadLimits(slotCount int) supervisor.ThreadLimits {
	share := min(max(p.threadCapacity/3*2/p.slotCount, limits.MinSlotThreadCount), limits.SlotThreadCount)
	return supervisor.ThreadLimits{Command: share * max(slotCount, 1), Node: p.threadCapacity / 6 * 5}
}
