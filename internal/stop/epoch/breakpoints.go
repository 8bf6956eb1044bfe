package epoch

import (
	"fmt"
	"slices"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// maxUnconfirmedSize bounds the sets of breakpoints that are queued for one node. Beyond it, the node gets the next set once it has confirmed those.
const maxUnconfirmedSize = 256 << 10

// ReplaceBreakpoints sends the running nodes the breakpoints of all sessions, which are sorted by id. When the last session has gone, the build resumes unless it is held.
func (c *Coordinator) ReplaceBreakpoints(breakpoints *pb.BreakpointSet, now time.Time) {
	if c.phase == PhaseEnded || breakpoints.EqualVT(c.breakpoints) {
		return
	}
	c.breakpoints, c.breakpointSize = breakpoints, breakpoints.SizeVT()
	for _, m := range c.members {
		m.invalidateBreakpoints()
	}
	if !c.isDebugged() && (c.stop != nil || c.step != nil) {
		c.ResumeBuild(now)
		return
	}
	if !c.breakpoints.Attached && c.step != nil {
		// A step that waits lets the whole build run, which only its session has asked for.
		c.PauseBuild(c.heldBy, now)
	}
	// A stopped node gets them with the directive that lets it run.
	c.directMembers(c.selectMembers((*member).isDueBreakpoints), now)
}

// isDueBreakpoints reports whether the member needs a directive for the present breakpoints, and its link can take one.
func (m *member) isDueBreakpoints() bool {
	return m.mayRun() && m.breakpointSequence == 0 && m.unconfirmedSize <= maxUnconfirmedSize
}

// mayDeferAcknowledgement reports whether nothing waits for the member to acknowledge the breakpoints of its resume: it has
// confirmed that it runs nothing until then, and its link can take the next set too. The answers of all nodes
// would otherwise be ahead of the reports of the next stop.
func (c *Coordinator) mayDeferAcknowledgement(m *member) bool {
	return m.hasConfirmedStop() && !m.isClient() && !m.isAnnouncedSlow && m.unconfirmedSize+c.breakpointSize <= maxUnconfirmedSize
}

// mayMissBreakpoints reports whether the member's threads or commands can run without the present breakpoints.
func (c *Coordinator) mayMissBreakpoints(m *member) bool {
	if m.isClient() && !slices.ContainsFunc(c.breakpoints.Breakpoints, (*pb.Breakpoint).GetIsNative) {
		return false
	}
	mayRun := m.mayRun() || m.mode == pb.Mode_MODE_STOP && !m.hasConfirmedStop()
	return mayRun && !m.hasBreakpoints && !m.isResumedWithBreakpoints || m.unprobed && m.mode == pb.Mode_MODE_PROBE
}

// AreBreakpointsApplied reports whether every node will honour the present breakpoints, except those that
// are not worth a wait: the silent ones, and those that AnnounceMissingBreakpoints has named.
func (c *Coordinator) AreBreakpointsApplied() bool {
	return c.phase != PhaseProbing && !slices.ContainsFunc(c.members, func(m *member) bool {
		return m.isAlive() && !m.isAnnouncedSlow && c.mayMissBreakpoints(m)
	})
}

// AnnounceMissingBreakpoints tells the sessions which nodes can run without the present breakpoints.
// Another notice follows when all of them have confirmed.
func (c *Coordinator) AnnounceMissingBreakpoints() {
	unannounced := c.selectMembers(func(m *member) bool { return c.mayMissBreakpoints(m) && !m.isAnnouncedSlow })
	for _, m := range unannounced {
		m.isAnnouncedSlow = true
	}
	if len(unannounced) > 0 {
		c.emitNotice("%s", c.DescribeMissingBreakpoints())
	}
}

// DescribeMissingBreakpoints returns the notice about the announced nodes that have still not confirmed; "" if there are none.
func (c *Coordinator) DescribeMissingBreakpoints() string {
	var names []ids.Node
	for _, m := range c.selectMembers(func(m *member) bool { return m.isAnnouncedSlow }) {
		names = append(names, m.name)
	}
	if len(names) == 0 {
		return ""
	}
	return "The breakpoints are not confirmed on " + formatNodeNames(names) + ". Threads there can pass them until they are."
}

// confirmBreakpoints notes that m has applied the directive with sequence, which may have had the present breakpoints.
func (c *Coordinator) confirmBreakpoints(m *member, sequence uint64, now time.Time) {
	if sequence >= m.lastSetSequence {
		if m.unconfirmedSize = 0; m.isDueBreakpoints() {
			c.directMembers([]*member{m}, now)
		}
	}
	if m.breakpointSequence == 0 || sequence < m.breakpointSequence {
		return
	}
	wasAnnounced := m.isAnnouncedSlow
	m.hasBreakpoints, m.isAnnouncedSlow = true, false
	if wasAnnounced && c.DescribeMissingBreakpoints() == "" {
		c.emitNotice("The breakpoints are now confirmed on all nodes.")
	}
}

func formatNodeNames(names []ids.Node) string {
	const maxNameCount = 10
	if len(names) > maxNameCount {
		return fmt.Sprintf("%s and %d other nodes", ids.JoinNodes(names[:maxNameCount]), len(names)-maxNameCount)
	}
	return ids.JoinNodes(names)
}
