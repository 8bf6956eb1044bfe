package command

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// lowerPriority gives thread tid the priority of commands.
func lowerPriority(tid int) error {
	if err := unix.SchedSetAttr(tid, &unix.SchedAttr{Policy: unix.SCHED_NORMAL, Nice: 19}, 0); err != nil {
		return fmt.Errorf("lower the priority of thread %d: %w", tid, err)
	}
	return nil
}
