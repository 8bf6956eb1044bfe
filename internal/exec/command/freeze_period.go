package command

import "context"

// freezePeriod is one freeze of a command's processes. It lasts while the command has any cause to be frozen: the freeze
// of its group, or a yield. No process therefore runs when one cause follows another. Runner.mutex guards it.
type freezePeriod struct {
	thaw context.CancelFunc
	// isConfirmed is set once the kernel has confirmed the freeze.
	isConfirmed bool
}

// mustFreezeLocked is false for a yielded command in which a debugger steps, which therefore runs beyond the node's capacity.
func (c *Command) mustFreezeLocked() bool {
	g := c.group
	return g.freeze != nil && g.freeze.exempt != c || c.yield.isYielded && g.stepping.command != c
}

// updateFreezeLocked must follow each change of what mustFreezeLocked reads.
func (c *Command) updateFreezeLocked() {
	switch period, mustFreeze := c.freeze, c.mustFreezeLocked(); {
	case mustFreeze && period == nil:
		c.freezeRequested.NotifyReceiver()
	case mustFreeze && period.isConfirmed:
		c.group.confirmFreezeLocked(c)
	case !mustFreeze && period != nil:
		period.thaw()
		c.freeze = nil
	}
}

// applyFreezeRequest keeps tree frozen for one freezePeriod, if one is due.
func (c *Command) applyFreezeRequest(tree processTree) (exit Exit, hasExited bool) {
	mutex := &c.group.runner.mutex
	mutex.Lock()
	if !c.mustFreezeLocked() {
		mutex.Unlock()
		return exit, false
	}
	ctx, thaw := context.WithCancel(context.Background())
	defer thaw()
	period := &freezePeriod{thaw: thaw}
	c.freeze = period
	mutex.Unlock()
	return c.holdFrozen(tree, ctx.Done(), func() {
		if c.freeze == period {
			period.isConfirmed = true
			c.group.confirmFreezeLocked(c)
		}
	})
}
