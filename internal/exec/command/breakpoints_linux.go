package command

import (
	"cmp"
	"context"
	"fmt"
	"os"

	"allstop/internal/exec/breakpoints"
	"allstop/internal/exec/command/kernel"
	"allstop/internal/exec/intercept"
)

// treeBreakpoints connects a supervisedTree to the breakpoints of its group.
type treeBreakpoints struct {
	// config has a nil Table if the command never stops at a breakpoint.
	config breakpoints.Config
	// launcherTID is the thread that starts the command, in the supervisor's PID namespace. It is 0 for an in-place command.
	launcherTID int
	// follower is nil until the table has had a breakpoint.
	follower *breakpoints.Follower
}

func newTreeBreakpoints(process Process) treeBreakpoints {
	overlay, observer := process.Overlay, process.Observer
	return treeBreakpoints{config: breakpoints.Config{
		Table: process.breakpoints, HandleHit: process.HandleHit, NewLocator: process.newLocator, ReportsAllCrashes: process.ReportsAllCrashes,
		CheckSource: process.CheckSource,
		OpenRoot: func(tid int) (root *os.File) {
			// In an overlay, the kernel would cache the result of a lookup that no Observer has prepared. After an error, root is nil.
			if overlay == nil {
				root, _ = kernel.OpenPath(fmt.Sprintf("/proc/%d/root/.", tid))
			} else if overlay.IsRoot {
				root, _ = kernel.OpenPath(overlay.LowerDirectories[0] + "/.")
			}
			return root
		},
		OpenMissingFile: func(ctx context.Context, path string) *os.File { return openProjectFile(ctx, observer, path) },
	}}
}

// getFollower returns nil if the command needs none.
func (t *supervisedTree) getFollower(step *breakpoints.Step) *breakpoints.Follower {
	if b := &t.breakpoints; b.follower == nil && b.config.Table != nil && (step != nil || !b.config.Table.IsEmpty() || t.reports.isRequested()) {
		server := cmp.Or(t.server, intercept.NewServer(intercept.Config{}))
		server.StopPatching()
		b.config.Tracer, b.config.UndoInterruption = t.tracer, server.UndoInterruption
		if t.reports != nil && t.crashes != nil {
			b.config.NeedsReports, b.config.NewReportHit = t.reports.isRequested, t.crashes.NewReportHit
		}
		b.follower = breakpoints.NewFollower(b.config)
	}
	return t.breakpoints.follower
}

// followLauncher directly precedes the start of the command.
func (t *supervisedTree) followLauncher() {
	if follower := t.getFollower(nil); follower != nil && t.platform.isInPlace {
		follower.FollowLauncher(t.supervisor.inPlaceLauncherTID)
	} else if follower != nil {
		follower.FollowLauncher(t.supervisor.findThread(t.breakpoints.launcherTID))
	}
}

func (t *supervisedTree) applyBreakpoints(step *breakpoints.Step) {
	if t.reports.isRequested() {
		defer t.reports.settle()
	}
	if follower := t.getFollower(step); follower != nil {
		follower.AttachThreads(step)
	}
}

// releaseBreakpoints drops the handler, which refers to the build, and keeps a supervisor that is still traced from being reused.
func (t *supervisedTree) releaseBreakpoints() {
	if follower := t.breakpoints.follower; follower != nil && follower.IsTracingLauncher() {
		t.isSupervisorBroken = true
	}
	t.breakpoints = treeBreakpoints{}
}
