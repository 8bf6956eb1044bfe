package command

import (
	"context"

	"allstop/internal/base/pb"
	"allstop/internal/exec/breakpoints"
)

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
	select {
	case <-c.breakpointsChanged:
		tree.applyBreakpoints(c.getStep())
	default:
	}
}
