package command

import (
	"context"

	"allstop/internal/base/pb"
	"allstop/internal/exec/breakpoints"
)

// breakpointChange tracks the commands that can still pass the group's breakpoints. Runner.mutex guards it.
type breakpointChange struct {
	// Both fields are nil if there is no such command. confirmed closes when the last one leaves unconfirmed.
	unconfirmed map[*Command]struct{}
	confirmed   chan struct{}
}

func (b *breakpointChange) addCommand(command *Command) {
	if b.confirmed == nil {
		b.unconfirmed, b.confirmed = map[*Command]struct{}{}, make(chan struct{})
	}
	b.unconfirmed[command] = struct{}{}
}

// confirmCommand takes a command that has ended, or that gets the breakpoints before it runs again.
func (b *breakpointChange) confirmCommand(command *Command) {
	if delete(b.unconfirmed, command); b.confirmed != nil && len(b.unconfirmed) == 0 {
		close(b.confirmed)
		*b = breakpointChange{}
	}
}

// GetBreakpointConfirmation returns a channel that closes once no process can pass the breakpoints of SetBreakpoints, or nil if none can now.
func (g *Group) GetBreakpointConfirmation() <-chan struct{} {
	g.runner.mutex.Lock()
	defer g.runner.mutex.Unlock()
	return g.breakpointChange.confirmed
}

// SetBreakpoints applies the native breakpoints of set to the present and future commands that have a Process.HandleHit. A
// frozen command has them before it runs again. handleStatus runs in its own goroutine. SetBreakpoints never blocks.
func (g *Group) SetBreakpoints(set *pb.BreakpointSet, handleStatus func(*pb.BreakpointStatus)) {
	g.runner.mutex.Lock()
	defer g.runner.mutex.Unlock()
	if g.closed {
		return
	}
	stoppedAtFailures := g.breakpoints.StopsAtFailures()
	hasChanged := g.breakpoints.ReplaceBreakpoints(set, g.runner.newLocator, handleStatus)
	hasFilterChanged := stoppedAtFailures != g.breakpoints.StopsAtFailures()
	for command := range g.running {
		if hasChanged && command.process.breakpoints != nil || hasFilterChanged && command.process.reports.isRequested() {
			command.breakpointsChanged.NotifyReceiver()
		}
		if hasChanged && command.process.breakpoints != nil && !command.isFrozenLocked() {
			g.breakpointChange.addCommand(command)
		}
	}
}

func (r *Runner) newLocator(ctx context.Context) breakpoints.Locator { return r.NewUnwinder(ctx) }

// GetBreakpoints returns the table that SetBreakpoints changes.
func (g *Group) GetBreakpoints() *breakpoints.Table { return &g.breakpoints }

// freezeForBreakpoints briefly freezes a running tree after a notification of breakpointsChanged, so that no fork escapes the attachment.
func (c *Command) freezeForBreakpoints(tree processTree) (exit Exit, hasExited bool) {
	c.breakpointsChanged.NotifyReceiver()
	ctx, thaw := context.WithTimeout(context.Background(), holdTimeout)
	defer thaw()
	return c.holdFrozen(tree, ctx.Done(), thaw)
}

// applyChangedBreakpoints precedes the thaw of a tree whose freeze was confirmed.
func (c *Command) applyChangedBreakpoints(tree processTree) {
	if c.takeBreakpointChange() {
		tree.applyBreakpoints(c.getStep())
	}
}

// takeBreakpointChange holds the mutex, so that the confirmation covers exactly the changes whose notification it takes.
func (c *Command) takeBreakpointChange() (hasChanged bool) {
	c.group.runner.mutex.Lock()
	defer c.group.runner.mutex.Unlock()
	c.group.breakpointChange.confirmCommand(c)
	select {
	case <-c.breakpointsChanged:
		return true
	default:
		return false
	}
}
