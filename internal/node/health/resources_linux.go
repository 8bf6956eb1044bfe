package health

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// readProcessCPUTime returns the CPU time of all threads of the agent, without its commands.
func readProcessCPUTime() time.Duration {
	var value unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &value) // It fails only for an unknown clock.
	return time.Duration(value.Nano())
}

// measureDisk fails if the file system of directory is read-only, as after an I/O error.
func measureDisk(directory string) (space, inodes resourceLevel, err error) {
	var status unix.Statfs_t
	if err := unix.Statfs(directory, &status); err != nil {
		return space, inodes, err
	}
	if status.Flags&unix.ST_RDONLY != 0 {
		return space, inodes, unix.EROFS
	}
	blockSize := uint64(status.Bsize)
	return resourceLevel{status.Bavail * blockSize, status.Blocks * blockSize}, resourceLevel{status.Ffree, status.Files}, nil
}

// memoryCgroup is the directory of a control group, and the names that its version of the interface uses.
type memoryCgroup struct {
	directory, limitFile, usageFile string
	// cacheKeys name the page cache in memory.stat, which the kernel reclaims before it kills a process.
	cacheKeys [2]string
}

// listLimitedCgroups returns the agent's control group and its ancestors, if they limit memory below the machine's size.
var listLimitedCgroups = sync.OnceValue(func() (cgroups []memoryCgroup) {
	machineSize := findField(readText("/proc/meminfo"), "MemTotal:") << 10
	for line := range strings.Lines(readText("/proc/self/cgroup")) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		root := memoryCgroup{"/sys/fs/cgroup", "memory.max", "memory.current", [2]string{"active_file", "inactive_file"}}
		if slices.Contains(strings.Split(fields[1], ","), "memory") {
			root = memoryCgroup{"/sys/fs/cgroup/memory", "memory.limit_in_bytes", "memory.usage_in_bytes", [2]string{"total_active_file", "total_inactive_file"}}
		} else if fields[1] != "" {
			continue
		}
		for cgroup, path := root, filepath.Join(root.directory, fields[2]); strings.HasPrefix(path, root.directory); path = filepath.Dir(path) {
			cgroup.directory = path
			if limit := cgroup.readNumber(cgroup.limitFile); limit > 0 && limit < machineSize {
				cgroups = append(cgroups, cgroup)
			}
		}
	}
	return cgroups
})

// measureMemory returns the level of the machine, and of each control group that limits the agent.
func measureMemory() []resourceLevel {
	machine := readText("/proc/meminfo")
	levels := []resourceLevel{{findField(machine, "MemAvailable:") << 10, findField(machine, "MemTotal:") << 10}}
	for _, cgroup := range listLimitedCgroups() {
		levels = append(levels, cgroup.measureLevel())
	}
	return levels
}

func (c memoryCgroup) measureLevel() resourceLevel {
	statistics := readText(filepath.Join(c.directory, "memory.stat"))
	limit := c.readNumber(c.limitFile)
	obtainable := limit + findField(statistics, c.cacheKeys[0]) + findField(statistics, c.cacheKeys[1])
	return resourceLevel{obtainable - min(obtainable, c.readNumber(c.usageFile)), limit}
}

// readNumber returns 0 if the file is absent or holds "max".
func (c memoryCgroup) readNumber(file string) uint64 {
	number, _ := strconv.ParseUint(strings.TrimSpace(readText(filepath.Join(c.directory, file))), 10, 64)
	return number
}

// readText returns "" for a file that cannot be read.
func readText(path string) string {
	content, _ := os.ReadFile(path)
	return string(content)
}

// findField returns the number that follows key at the start of a line of text, or 0.
func findField(text, key string) (number uint64) {
	for line := range strings.Lines(text) {
		if rest, found := strings.CutPrefix(line, key+" "); found {
			number, _ = strconv.ParseUint(strings.Fields(rest)[0], 10, 64)
		}
	}
	return number
}
