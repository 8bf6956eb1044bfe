package health

import (
	"cmp"
	"fmt"
)

// A resource is short once less than its reserve is free: one part in reserveDivisor of its capacity,
// and at most a fixed amount. It stays short until twice the reserve is free, so that the node does not flap.
const (
	reserveDivisor   = 20
	maxDiskReserve   = 1 << 30
	maxInodeReserve  = 10_000
	maxMemoryReserve = 256 << 20
)

// resourceLevel is the state of one resource. A capacity of 0 means that it has no limit.
type resourceLevel struct {
	free, capacity uint64
}

func (l resourceLevel) getReserve(maxReserve uint64) uint64 {
	return min(l.capacity/reserveDivisor, maxReserve)
}

func (l resourceLevel) isShort(maxReserve uint64, wasShort bool) bool {
	reserve := l.getReserve(maxReserve)
	if wasShort {
		reserve *= 2
	}
	return l.free < reserve
}

// findDiskShortage returns why the file system of directory should take no more data, or "".
func findDiskShortage(directory string, wasShort bool) string {
	space, inodes, err := measureDisk(directory)
	switch {
	case err != nil:
		return fmt.Sprintf("cannot use the data directory %s: %v", directory, err)
	case space.isShort(maxDiskReserve, wasShort):
		return fmt.Sprintf("the disk of %s is nearly full", directory)
	case inodes.isShort(maxInodeReserve, wasShort):
		return fmt.Sprintf("the disk of %s has nearly no free inodes", directory)
	}
	return ""
}

// findMemoryShortage returns why the node should start no more threads, or "".
func findMemoryShortage(levels []resourceLevel, wasShort bool) string {
	for _, level := range levels {
		if level.isShort(maxMemoryReserve, wasShort) {
			return fmt.Sprintf("its %d MiB of memory are nearly used up", level.capacity>>20)
		}
	}
	return ""
}

// computeFreeShare returns the smallest ratio of free to capacity among levels.
func computeFreeShare(levels []resourceLevel) float64 {
	share := 1.0
	for _, level := range levels {
		if level.capacity > 0 {
			share = min(share, float64(level.free)/float64(level.capacity))
		}
	}
	return share
}

// GetMemorySize returns the memory of the machine, or of the agent's control group if that is less; 0 if unknown.
func GetMemorySize() (size uint64) {
	for _, level := range measureMemory() {
		size = min(cmp.Or(size, level.capacity), level.capacity)
	}
	return size
}
