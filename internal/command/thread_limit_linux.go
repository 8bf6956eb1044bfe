package command

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"allstop/internal/limits"
)

// A supervisor kills a command that has too many threads. Where the kernel can, it also refuses further ones between
// two samples. journal/command-limits.md has the reasons.

const (
	// maxForkRate, in threads a second, sets the time of the next sample, as maxAllocationRate does.
	maxForkRate = 20_000
	// reservedIDCount is the kernel's RESERVED_PIDS: the ids that a PID namespace does not reuse after it has wrapped.
	reservedIDCount = 300
)

// threadLimits bound the threads of all processes of one command, and of all commands of the node.
type threadLimits struct {
	Command, Node int
}

// measureThreadCapacity returns how many threads the agent and its descendants can have together.
func measureThreadCapacity() int {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NPROC, &limit) // The resource is valid.
	capacity, paths := limit.Max, []string{"/proc/sys/kernel/pid_max", "/proc/sys/kernel/threads-max"}
	membership, _ := readKernelFile("/proc/self/cgroup")
	for line := range strings.Lines(string(membership)) {
		if fields := strings.SplitN(strings.TrimSpace(line), ":", 3); fields[1] == "" || fields[1] == "pids" {
			root := filepath.Join("/sys/fs/cgroup", fields[1])
			for path := filepath.Join(root, fields[2]); strings.HasPrefix(path, root); path = filepath.Dir(path) {
				paths = append(paths, path+"/pids.max")
			}
		}
	}
	for _, path := range paths {
		// A cgroup without a limit has "max".
		if counts, _ := readIntegers(path); len(counts) == 1 {
			capacity = min(capacity, uint64(counts[0]))
		}
	}
	return int(capacity)
}

// computeThreadLimits divides two thirds of the capacity among the slots. The rest is for the agent, its supervisors and the host.
func (p *linuxPlatform) computeThreadLimits(slotCount int) threadLimits {
	share := min(max(p.threadCapacity/3*2/p.slotCount, limits.MinSlotThreadCount), limits.SlotThreadCount)
	return threadLimits{Command: share * max(slotCount, 1), Node: p.threadCapacity / 6 * 5}
}

func hasKernelVersion(major, minor int) bool {
	var name unix.Utsname
	_ = unix.Uname(&name) // The address is valid.
	version := []int{0, 0}
	_, _ = fmt.Sscanf(unix.ByteSliceToString(name.Release[:]), "%d.%d", &version[0], &version[1])
	return slices.Compare(version, []int{major, minor}) >= 0
}

// limitThreads sets the kernel's limits slightly above the command's, so that a sample can see the excess.
func (j *job) limitThreads() error {
	idCount, accountLimit := j.request.ThreadLimits.Command+reservedIDCount+1, j.limits[unix.RLIMIT_NPROC]
	// On an older kernel, the file sets the limit of the whole host.
	if j.IsIsolated && hasKernelVersion(6, 14) {
		// The kernel refuses fewer than 8 ids for each CPU, and then keeps a higher limit.
		j.hasKernelThreadLimit.Store(writeKernelFile("/proc/sys/kernel/pid_max", strconv.Itoa(idCount)) == nil)
	}
	switch {
	case j.request.Account != nil:
		accountLimit.Cur = min(accountLimit.Max, uint64(j.request.ThreadLimits.Node))
	case j.IsIsolated && os.Geteuid() != 0 && hasKernelVersion(5, 14):
		// The kernel counts the threads of the supervisor's user namespace.
		accountLimit.Cur = min(accountLimit.Max, uint64(j.request.ThreadLimits.Command+firstProcessID))
		j.hasKernelThreadLimit.Store(true)
	}
	return resourceLimits{unix.RLIMIT_NPROC: accountLimit}.applyLimits()
}

// getThreadSampleInterval returns the time in which a command with threadCount threads can reach its limit,
// or the longest interval if the kernel keeps it from going much further.
func (j *job) getThreadSampleInterval(threadCount int) time.Duration {
	if j.hasKernelThreadLimit.Load() {
		return maxSampleInterval
	}
	return max(time.Duration(j.request.ThreadLimits.Command-threadCount)*time.Second/maxForkRate, 2*minSampleInterval)
}

// countThreads includes zombies, which keep their ids. It is cheap enough to finish while thousands of them compete for the processor.
func (j *job) countThreads() (count int) {
	if !j.IsIsolated {
		threads, _ := listDescendantThreads(os.Getpid())
		return len(threads)
	}
	names := listNamespaceProcesses()
	count = len(names)
	for _, name := range names {
		// The directory has two links, and one for each thread.
		var status unix.Stat_t
		if count <= j.request.ThreadLimits.Command && unix.Stat("/proc/"+name+"/task", &status) == nil {
			count += int(status.Nlink) - 3
		}
	}
	return count
}

// killForThreads is killDescendants for a command above its limit.
func (j *job) killForThreads(firstExit *supervisorReply) supervisorReply {
	reply := j.killDescendants(firstExit)
	reply.Exit.Code = KilledExitCode
	reply.Notice = fmt.Sprintf("it had more than %d processes and threads; a higher cpus raises that limit", j.request.ThreadLimits.Command)
	return reply
}
