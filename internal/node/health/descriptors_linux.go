package health

import (
	"log/slog"

	"golang.org/x/sys/unix"
)

// LimitSlotCount returns slotCount, or as many slots as the agent's RLIMIT_NOFILE supports if that is less.
func LimitSlotCount(slotCount int) int {
	// A running command has a supervisor, pipes, a volume and a seccomp listener. The reserve is for connections, logs and artifacts.
	const slotDescriptorCount, reservedDescriptorCount = 16, 256
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // The resource is valid.
	neededCount := reservedDescriptorCount + slotCount*slotDescriptorCount
	if limit.Cur >= uint64(neededCount) {
		return slotCount
	}
	supportedCount := max((int(limit.Cur)-reservedDescriptorCount)/slotDescriptorCount, 1)
	slog.Warn("RLIMIT_NOFILE reduces the number of CPU slots", "limit", limit.Cur, "needed", neededCount, "slots", supportedCount)
	return supportedCount
}
