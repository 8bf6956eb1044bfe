package kernel

import (
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// overwrittenDescriptorCount bounds the descriptors that syscall.ForkExec overwrites in the child, after the highest one that it passes.
const overwrittenDescriptorCount = 4

// moveAboveInheritedDescriptors closes descriptor, and returns a duplicate that is above all those without FD_CLOEXEC.
// It returns descriptor itself if that is so already, or if RLIMIT_NOFILE leaves no room.
func moveAboveInheritedDescriptors(descriptor int) int {
	entries, _ := os.ReadDir("/proc/self/fd") // Without /proc, no helper starts.
	highest := 0
	for _, entry := range entries {
		if other, _ := strconv.Atoi(entry.Name()); other > max(highest, descriptor) {
			if flags, err := unix.FcntlInt(uintptr(other), unix.F_GETFD, 0); err == nil && flags&unix.FD_CLOEXEC == 0 {
				highest = other
			}
		}
	}
	var limit unix.Rlimit
	if highest == 0 || unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return descriptor
	}
	duplicate, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, highest+1)
	if err != nil {
		return descriptor
	}
	if uint64(duplicate+overwrittenDescriptorCount) >= limit.Cur {
		descriptor, duplicate = duplicate, descriptor
	}
	unix.Close(descriptor)
	return duplicate
}
