package health

import (
	"cmp"
	"math"
	"sync"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/exec/command"
)

// diskGuard ends a shortage that the commands of one build have caused, before the node reports it.
type diskGuard struct {
	runner *command.Runner
	// mutex makes a check wait for the space that another one is freeing.
	mutex   sync.Mutex
	refusal reportedShortage

	// reasonMutex guards shortage, and orders the calls of setImpairment. It is never held during an access to the disk.
	reasonMutex sync.Mutex
	// shortage is the reason that the last CheckDisk has measured, or "".
	shortage string
}

// publishDiskImpairment calls update, which changes the shortage or the probe's failure, and reports whether either exists.
func (m *Monitor) publishDiskImpairment(update func()) bool {
	m.disk.reasonMutex.Lock()
	defer m.disk.reasonMutex.Unlock()
	update()
	reason := cmp.Or(m.disk.shortage, m.probe.getFailure())
	m.setImpairment(pb.ImpairmentKind_IMPAIRMENT_KIND_DISK, reason)
	return reason != ""
}

// CheckDisk reports whether the disk is short of space. If it is, it first kills the commands of builds above limits.BuildDiskSize.
func (m *Monitor) CheckDisk() bool {
	_, isImpaired := m.checkDisk()
	return isImpaired
}

// MeasureShortage is CheckDisk, but ignores an earlier ReportShortage, after which the disk may have space again.
func (m *Monitor) MeasureShortage() bool {
	isShort, _ := m.checkDisk()
	return isShort
}

func (m *Monitor) checkDisk() (isShort, isImpaired bool) {
	const kind = pb.ImpairmentKind_IMPAIRMENT_KIND_DISK
	if m.probe.isBlocked.Load() {
		return true, true // statfs may block too.
	}
	m.disk.mutex.Lock()
	defer m.disk.mutex.Unlock()
	for {
		reason := findDiskShortage(m.directory, m.isImpaired(kind))
		if reason == "" || !m.disk.runner.EnforceDiskLimit(ComputeBuildLimit(m.directory)) {
			return reason != "", m.publishDiskImpairment(func() { m.disk.shortage = cmp.Or(reason, m.disk.refusal.getReason()) })
		}
	}
}

// HasSpace reports whether size more bytes fit on the disk. With keepsReserve, they must leave more free than ends a shortage.
func (m *Monitor) HasSpace(size int64, keepsReserve bool) bool {
	const keptReserveCount = 3
	space, inodes, _ := measureDisk(m.directory)
	neededSize, neededInodeCount := uint64(size), uint64(0)
	if keepsReserve {
		neededSize += keptReserveCount * space.getReserve(maxDiskReserve)
		neededInodeCount = keptReserveCount * inodes.getReserve(maxInodeReserve)
	}
	return (space.capacity == 0 || space.free >= neededSize) && inodes.free >= neededInodeCount
}

// ComputeCacheLimit returns the size limit, in bytes, of each of a node's caches on the disk that contains directory.
func ComputeCacheLimit(directory string) int64 {
	const diskShareDivisor = 8
	space, _, _ := measureDisk(directory)
	return cmp.Or(int64(space.capacity/diskShareDivisor), math.MaxInt64)
}

// ComputeBuildLimit returns what the commands of one build, and separately its artifacts, may keep of a disk that is short.
func ComputeBuildLimit(directory string) command.DiskUsage {
	// A capacity of 0 is unknown or unlimited.
	space, inodes, _ := measureDisk(directory)
	return command.DiskUsage{
		Size:      min(cmp.Or(int64(space.capacity/4), math.MaxInt64), limits.BuildDiskSize),
		FileCount: cmp.Or(int64(inodes.capacity/4), math.MaxInt64),
	}
}
