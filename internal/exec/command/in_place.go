package command

import "context"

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

// ReleaseHold waits while the group is frozen, and then thaws a command whose GetHeldChannel has closed. Later
// freezes of the group apply to it again. ctx bounds the wait. ReleaseHold may be called only once.
func (c *Command) ReleaseHold(ctx context.Context) error {
	if err := c.group.admitCommand(ctx, c); err != nil {
		return err
	}
	close(c.holdReleased)
	return nil
}

// CrashAdvice says how to get the stack of an in-place process that crashes without a tracer.
const CrashAdvice = "To get one, build after `ulimit -c unlimited` with a kernel.core_pattern that names a file"

// SaveCrashes keeps the core files of an in-place command that has failed, for inspections and ListSavedCores. It must follow Done
// and precede Close, and may be repeated.
func (c *Command) SaveCrashes() {
	c.saveCrashesOnce.Do(func() {
		if !c.group.runner.isInPlace || c.GetExit().Code == 0 || c.ended.saved != nil {
			return
		}
		var err error
		if c.ended.saved, err = c.group.runner.platform.saveInPlaceCrashes(c); err != nil && len(c.ended.saved) == 0 {
			c.ended.saveFailure.Store(err.Error())
		}
	})
}

// ensureDirectory gives an in-place command a directory for core files.
func (c *Command) ensureDirectory() error {
	if c.directory != "" {
		return nil
	}
	return c.CreateDirectory(func() []byte { return nil })
}
