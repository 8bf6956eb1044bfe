package command

import (
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// Experiment switches; see journal/freeze-confirmation.md.
var (
	experimentPolicy = os.Getenv("EXPERIMENT_POLICY")
	experimentSlice  = os.Getenv("EXPERIMENT_SLICE_US")
	experimentBoost  = os.Getenv("EXPERIMENT_BOOST")
	experimentPoll   = os.Getenv("EXPERIMENT_POLL_US")
)

// lowerPriority gives thread tid the priority of commands.
func lowerPriority(tid int) error {
	attributes := unix.SchedAttr{Policy: unix.SCHED_NORMAL, Nice: 19}
	if experimentPolicy == "idle" {
		attributes.Policy = unix.SCHED_IDLE
	}
	if nice, err := strconv.Atoi(os.Getenv("EXPERIMENT_NICE")); err == nil {
		attributes.Nice = int32(nice)
	}
	slice, _ := strconv.Atoi(experimentSlice)
	attributes.Runtime = uint64(slice) * 1000
	if err := unix.SchedSetAttr(tid, &attributes, 0); err != nil {
		return fmt.Errorf("lower the priority of thread %d: %w", tid, err)
	}
	return nil
}

func raisePriority(tid int) {
	var attributes unix.SchedAttr
	switch experimentBoost {
	case "":
		return
	case "nice":
		attributes = unix.SchedAttr{Policy: unix.SCHED_NORMAL, Nice: -20}
	case "niceslice":
		attributes = unix.SchedAttr{Policy: unix.SCHED_NORMAL, Nice: -20, Runtime: 100_000}
	case "slice":
		attributes = unix.SchedAttr{Policy: unix.SCHED_NORMAL, Nice: 19, Runtime: 100_000}
	case "fifo":
		attributes = unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1}
	}
	if err := unix.SchedSetAttr(tid, &attributes, 0); err != nil && !isProcessGone(err) {
		panic(err)
	}
}
