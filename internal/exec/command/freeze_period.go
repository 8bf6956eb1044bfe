package command

import "context"

// freezePeriod is one freeze of a command's processes. It lasts while the command has any cause to be frozen: the freeze
// of its group, a yield or a suspension. No process therefore runs when one cause follows another. Runner.mutex guards it.
type freezePeriod struct {
	thaw context.CancelFunc
	// isConfirmed is set once the kernel has confirmed the freeze.
	isConfirmed bool
}

// mustFreezeLocked is false for a yielded command in which a debugger steps, which therefore runs beyond the node's capacity.
func (c *Command) mustFreezeLocked() bool {
	g := c.group
	_, isSuspended := g.suspended[c]
	return g.freeze != nil && g.freeze.exempt != c || (c.yield.isYielded || isSuspended) && g.stepping.command != c
}

func (c *Command) isFrozenLocked() bool { return c.freeze != nil && c.freeze.isConfirmed }

// SetSuspended freezes the command alone, or ends that freeze, after which it counts as having yielded. It never blocks.
// isFrozen reports whether no process of the command runs now.
func (c *Command) SetSuspended(isSuspended bool) (isFrozen bool) {
	g := c.group
	g.runner.mutex.Lock()
	defer g.runner.mutex.Unlock()
	_, isRunning := g.running[c]
	if _, wasSuspended := g.suspended[c]; isSuspended && isRunning {
		g.suspended[c] = struct{}{}
	} else if wasSuspended {
		delete(g.suspended, c)
		c.yield.hasYielded = true
	}
	c.updateFreezeLocked()
	return !isRunning || c.isFrozenLocked()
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
