package health

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/exec/command"
)

// Commands can write watchedFreeSize between two regular checks. Below it, the disk is checked every diskWatchInterval,
// so that a command is killed while the reserve lasts.
const (
	watchedFreeSize   = 4 << 30
	diskWatchInterval = 10 * time.Millisecond
)

// diskGuard ends a shortage that the commands of one build have caused, before the node reports it.
type diskGuard struct {
	runner *command.Runner
	// mutex makes a check wait for the space that another one is freeing.
	mutex sync.Mutex
	// killCount is the number of commands that CheckDisk has killed.
	killCount atomic.Int64
	// refusalEndTime is when the last ReportRefusedWrite expires.
	refusalEndTime time.Time
	// isExhausted is the last result of measureExhaustion, and exhaustionTime is nil or when that was last true.
	isExhausted    atomic.Bool
	exhaustionTime atomic.Pointer[time.Time]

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
	const kind = pb.ImpairmentKind_IMPAIRMENT_KIND_DISK
	if m.probe.isBlocked.Load() {
		return true // statfs may block too.
	}
	m.disk.mutex.Lock()
	defer m.disk.mutex.Unlock()
	for {
		reason := findDiskShortage(m.directory, m.isImpaired(kind))
		if reason != "" {
			m.measureExhaustion() // EnforceDiskLimit may free the space.
		}
		if reason == "" || !m.disk.runner.EnforceDiskLimit(computeBuildLimit(m.directory)) {
			if reason == "" && time.Now().Before(m.disk.refusalEndTime) {
				reason = "its disk has too little space for an artifact"
			}
			return m.publishDiskImpairment(func() { m.disk.shortage = reason })
		}
		m.disk.killCount.Add(1)
	}
}

// ReportRefusedWrite makes the disk count as short for duration. A write that found no space has removed its file again, so no check would notice.
func (m *Monitor) ReportRefusedWrite(duration time.Duration) {
	m.disk.mutex.Lock()
	defer m.disk.mutex.Unlock()
	m.disk.refusalEndTime = time.Now().Add(duration)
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

// WasDiskExhausted reports whether a small write may have failed, by a measurement now or by an earlier one after startTime.
func (m *Monitor) WasDiskExhausted(startTime time.Time) bool {
	m.measureExhaustion()
	exhaustionTime := m.disk.exhaustionTime.Load()
	return exhaustionTime != nil && !exhaustionTime.Before(startTime)
}

// measureExhaustion records whether so little of the reserve is left that a small write may fail.
func (m *Monitor) measureExhaustion() {
	const maxExhaustedSize, maxExhaustedInodeCount = 256 << 10, 16
	if m.probe.isBlocked.Load() {
		return // statfs may block too.
	}
	space, inodes, _ := measureDisk(m.directory)
	isExhausted := space.isShort(maxExhaustedSize, false) || inodes.isShort(maxExhaustedInodeCount, false)
	if isExhausted {
		m.disk.exhaustionTime.Store(new(time.Now()))
	}
	if !m.disk.isExhausted.Swap(isExhausted) && isExhausted {
		slog.Warn("disk is exhausted; running commands may lose writes", "directory", m.directory)
	}
}

func (m *Monitor) mayFillDisk() bool {
	space, _, _ := measureDisk(m.directory)
	return space.free < watchedFreeSize
}

// watchDisk checks the disk while commands run, until endTime. Once it stays short, only its exhaustion is measured.
func (m *Monitor) watchDisk(ctx context.Context, endTime time.Time) {
	for time.Now().Before(endTime) && wakeup.SleepFor(ctx, diskWatchInterval) {
		switch {
		case m.disk.runner.GetSlotDemand() == 0:
		case m.isImpaired(pb.ImpairmentKind_IMPAIRMENT_KIND_DISK):
			m.measureExhaustion()
		default:
			m.CheckDisk()
		}
	}
}

// ComputeCacheLimit returns the size limit, in bytes, of each of a node's caches on the disk that contains directory.
func ComputeCacheLimit(directory string) int64 {
	const diskShareDivisor = 8
	space, _, _ := measureDisk(directory)
	return cmp.Or(int64(space.capacity/diskShareDivisor), math.MaxInt64)
}

// computeBuildLimit returns what the commands of one build may keep of a disk that is short.
func computeBuildLimit(directory string) command.DiskUsage {
	// A capacity of 0 is unknown or unlimited.
	space, inodes, _ := measureDisk(directory)
	return command.DiskUsage{
		Size:      min(cmp.Or(int64(space.capacity/4), math.MaxInt64), limits.BuildDiskSize),
		FileCount: cmp.Or(int64(inodes.capacity/4), math.MaxInt64),
	}
}

// RepeatAfterShortage calls attempt until it succeeds, or fails while no command has filled the disk.
// A shortage can begin and end between two checks, so an attempt that reports ENOSPC is repeated once without a kill too.
// If the disk was measured as exhausted during an attempt without side effects, the limit is maxExhaustedRepeatCount instead.
func (m *Monitor) RepeatAfterShortage(ctx context.Context, attempt func() (hasFailed, reportsNoSpace, hasSideEffects bool)) {
	const maxExhaustedRepeatCount = 3
	for repeatCount := 0; ; {
		killCount, startTime := m.disk.killCount.Load(), time.Now()
		hasFailed, reportsNoSpace, hasSideEffects := attempt()
		if !hasFailed || ctx.Err() != nil || m.CheckDisk() {
			return
		}
		if m.disk.killCount.Load() == killCount {
			if !reportsNoSpace || repeatCount == maxExhaustedRepeatCount || repeatCount > 0 && (hasSideEffects || !m.WasDiskExhausted(startTime)) {
				return
			}
			repeatCount++
		}
	}
}
