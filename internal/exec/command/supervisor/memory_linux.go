package supervisor

import (
	"bytes"
	"math"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"allstop/internal/exec/command/kernel"
)

const (
	// maxAllocationRate, in bytes a second, is about what two cores can fault in. The next sample is due when
	// a command could have reached its limit at this rate.
	maxAllocationRate = 4 << 30
	minSampleInterval = 5 * time.Millisecond
	maxSampleInterval = 250 * time.Millisecond
	// sampleCostFactor keeps the sampling of a large process tree below a tenth of a core.
	sampleCostFactor = 10
)

// memoryMonitor compares the memory of a supervisor's descendants with a limit. It counts what the kernel cannot
// drop: anonymous, shared and swapped pages. It needs no cgroup, so a limit means the same on every node.
type memoryMonitor struct {
	limit, usage int64
	// volumeMargin is how many more bytes the command's volume could take at the last sample.
	volumeMargin   int64
	isIsolated     bool
	sampleDuration time.Duration
	// sharedMemory is the command's own tmpfs, or nil.
	sharedMemory *os.File
}

func (m *memoryMonitor) watchSharedMemory(path string) {
	// A host may have no such directory.
	m.sharedMemory, _ = kernel.OpenPath(path + "/.")
}

func (m *memoryMonitor) close() {
	if m.sharedMemory != nil {
		m.sharedMemory.Close()
	}
}

func (m *memoryMonitor) getInterval() time.Duration {
	fillTime := min(float64(min(m.limit-m.usage, m.volumeMargin))/maxAllocationRate, maxSampleInterval.Seconds())
	return max(time.Duration(fillTime*float64(time.Second)), minSampleInterval, sampleCostFactor*m.sampleDuration)
}

// isOverLimit takes a sample. The resident sizes are cheap to read, but count a page once for each process that
// shares it. The proportional sizes are exact unless processes fork or exit meanwhile, so two readings must agree.
func (m *memoryMonitor) isOverLimit() bool {
	defer func(startTime time.Time) { m.sampleDuration = time.Since(startTime) }(time.Now())
	if m.isIsolated {
		if m.usage = measureUpperBound(); m.usage <= m.limit/2 {
			return false
		}
	}
	for _, isProportional := range []bool{false, true, true} {
		if m.usage = m.measureUsage(isProportional); m.usage <= m.limit {
			return false
		}
	}
	return true
}

// measureUpperBound returns at least the result of measureUsage, with a tenth of its system calls. It needs a
// PID namespace, and counts all shared and swapped memory of the host as the command's.
func measureUpperBound() int64 {
	var host unix.Sysinfo_t
	_ = unix.Sysinfo(&host) // The address is valid.
	size := int64(host.Sharedram+host.Totalswap-host.Freeswap) * int64(host.Unit)
	for _, name := range kernel.ListNamespaceProcesses() {
		content, _ := kernel.ReadFile("/proc/" + name + "/status")
		if content != nil && !bytes.Contains(content, []byte("\nRssAnon:")) {
			return math.MaxInt64 // The first thread has exited, and others may have the memory.
		}
		size += kernel.ParseField(content, "RssAnon:") << 10
	}
	return size
}

func (m *memoryMonitor) measureUsage(isProportional bool) int64 {
	// A process that is missing from the listing has exited, or is in the next one.
	threads, _ := kernel.ListDescendantThreads(os.Getpid())
	var privateSize, sharedSize int64
	isCounted, memoryFileSizes := map[int]bool{}, map[uint64]int64{}
	for _, thread := range threads {
		if thread.State == kernel.StateExited || isCounted[thread.PID] || isProportional && sharesMemoryWithParent(thread) {
			continue
		}
		isCounted[thread.PID] = true
		addMemoryFiles(memoryFileSizes, thread)
		private, shared := kernel.ReadProcessMemory(thread, isProportional)
		privateSize, sharedSize = privateSize+private, sharedSize+shared
	}
	var fileSize int64
	var fileSystem unix.Statfs_t
	if m.sharedMemory != nil && unix.Fstatfs(int(m.sharedMemory.Fd()), &fileSystem) == nil {
		fileSize = int64(fileSystem.Blocks-fileSystem.Bfree) * fileSystem.Bsize
	}
	for _, size := range memoryFileSizes {
		fileSize += size
	}
	// sharedSize and fileSize overlap if the processes have mapped these files.
	return privateSize + max(sharedSize, fileSize)
}

// addMemoryFiles records, by inode, the size of each file from memfd_create that the process has open.
func addMemoryFiles(sizes map[uint64]int64, thread kernel.ThreadStatus) {
	paths, _ := filepath.Glob(thread.GetPath() + "fd/*")
	for _, path := range paths {
		var status unix.Stat_t
		if target, _ := os.Readlink(path); strings.HasPrefix(target, "/memfd:") && unix.Stat(path, &status) == nil {
			sizes[status.Ino] = status.Blocks * kernel.BlockSize
		}
	}
}

// sharesMemoryWithParent is true between vfork and execve.
func sharesMemoryWithParent(thread kernel.ThreadStatus) bool {
	const compareAddressSpaces = 1 // KCMP_VM
	order, _, errno := unix.Syscall6(unix.SYS_KCMP, uintptr(thread.TID), uintptr(thread.ParentPID), compareAddressSpaces, 0, 0, 0)
	return errno == 0 && order == 0
}
