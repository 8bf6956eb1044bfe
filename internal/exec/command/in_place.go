package command

import "syscall"

// NewInPlaceRunner returns a Runner whose commands run as Ninja runs them: in the user's own files, without a sandbox
// or a limit, and with the umask, resource limits, priority and inheritable descriptors of this process. They need neither
// CreateDirectory nor AcquireSlots. Process.Env is the whole environment, and Process.MergesOutput is implied. The output has no
// limit, and the processes that outlive a command are released instead of killed. freezer is as Config.Freezer.
func NewInPlaceRunner(freezer string) (*Runner, error) {
	platform, err := newInPlacePlatform(freezer)
	if err != nil {
		return nil, err
	}
	return &Runner{isInPlace: true, platform: platform, slots: newSlotScheduler(1), groups: map[*Group]struct{}{}}, nil
}

// SignalProcesses sends signal to the process group of a running command, as Ninja does when it is interrupted. A frozen process
// gets it after the thaw. It has no effect on a console command, whose process group is that of the caller. It never blocks.
func (c *Command) SignalProcesses(signal syscall.Signal) {
	select {
	case c.signals <- signal:
	default:
	}
}
