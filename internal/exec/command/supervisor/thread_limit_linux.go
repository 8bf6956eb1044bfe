package supervisor

import (
	"fmt"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"allstop/internal/exec/command/kernel"
)

// A supervisor samples the number of a command's threads, and kills the command if it has too many. Where possible, a kernel
// limit also refuses further threads between two samples. journal/command-limits.md has the reasons.

const (
	// maxForkRate, in threads a second, sets the time of the next sample, as maxAllocationRate does.
	maxForkRate = 20_000
	// reservedIDCount is the kernel's RESERVED_PIDS: the ids that a PID namespace does not reuse after it has wrapped.
	reservedIDCount = 300
)

// limitThreads sets the kernel's limits slightly above the command's, so that a sample can see the excess.
func (j *job) limitThreads() error {
	idCount, accountLimit := j.request.ThreadLimits.Command+reservedIDCount+1, j.limits[unix.RLIMIT_NPROC]
	// On an older kernel, the file sets the limit of the whole host.
	if j.IsIsolated && kernel.HasVersion(6, 14) {
		// The kernel refuses fewer than 8 ids for each CPU, and then keeps a higher limit.
		j.hasKernelThreadLimit.Store(kernel.WriteFile("/proc/sys/kernel/pid_max", strconv.Itoa(idCount)) == nil)
	}
	switch {
	case j.request.Account != nil:
		accountLimit.Cur = min(accountLimit.Max, uint64(j.request.ThreadLimits.Node))
	case j.IsIsolated && os.Geteuid() != 0 && kernel.HasVersion(5, 14):
		// The kernel counts the threads of the supervisor's user namespace.
		accountLimit.Cur = min(accountLimit.Max, uint64(j.request.ThreadLimits.Command+FirstProcessID))
		j.hasKernelThreadLimit.Store(true)
	}
	return resourceLimits{unix.RLIMIT_NPROC: accountLimit}.applyLimits()
}

// getThreadSampleInterval returns the time in which a command with threadCount threads can
// reach its limit, or maxSampleInterval if a kernel limit applies as well.
func (j *job) getThreadSampleInterval(threadCount int) time.Duration {
	if j.hasKernelThreadLimit.Load() {
		return maxSampleInterval
	}
	return max(time.Duration(j.request.ThreadLimits.Command-threadCount)*time.Second/maxForkRate, 2*minSampleInterval)
}

// countThreads includes zombies, which keep their ids. It is cheap enough to
// finish while thousands of threads compete for the CPU.
func (j *job) countThreads() (count int) {
	if !j.IsIsolated {
		threads, _ := kernel.ListDescendantThreads(os.Getpid())
		return len(threads)
	}
	names := kernel.ListNamespaceProcesses()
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

// killForThreadLimit is killDescendants for a command that has exceeded ThreadLimits.Command.
func (j *job) killForThreadLimit(firstExit *Reply) Reply {
	reply := j.killDescendants(firstExit)
	reply.Exit.Code = KilledExitCode
	reply.Notice = fmt.Sprintf("it had more than %d processes and threads; a higher cpus raises that limit", j.request.ThreadLimits.Command)
	return reply
}
