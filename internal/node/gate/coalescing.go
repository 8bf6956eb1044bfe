package gate

import (
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// This file puts concurrent hits into one epoch, by one rule: every thread whose wakeup was under way at the
// first hit gets one time slice before the gate closes. A wakeup is under way if it falls within coalescingWindow
// of that hit, or comes from the waker: the shard whose message or result had woken the thread that hit.
//
// Coalescing waits for those wakeups, and Closing for the time slices. journal/coalescing.md has the alternatives.

const (
	// coalescingWindow is on the build clock. It covers one millisecond, and a program's rounding of times to milliseconds.
	coalescingWindow = 2 * time.Millisecond
	// coalescingTimeout bounds each of the two phases. Only overload or a failure makes a phase last that long.
	coalescingTimeout = 50 * time.Millisecond
)

// coalescing is the state of a gate in Coalescing and Closing.
type coalescing struct {
	windowEnd, phaseDeadline time.Time
	// hasWaker is set if Coalescing waits for the waker's marker, which follows its last envelope.
	// isWaker is set if this node is to send that marker.
	hasWaker, isWaker bool
	// A marker's value is the sequence number of its stop's directive. expectedMarker is 0 until that directive
	// has arrived. The marker may arrive first, so receivedMarker keeps it.
	expectedMarker, receivedMarker uint64
}

func (g *Gate) beginCoalescing(hitClockNs int64) {
	g.config.Clock.AdvanceTo(hitClockNs)
	now := time.Now()
	g.coalescing = coalescing{
		windowEnd:     now.Add(time.Duration(hitClockNs-g.config.Clock.ReadNs()) + coalescingWindow),
		phaseDeadline: now.Add(coalescingTimeout), receivedMarker: g.coalescing.receivedMarker,
	}
	g.setPhase(Coalescing)
}

// adoptWaker replaces the waker of this node's own hit with that of the epoch's first hit.
func (g *Gate) adoptWaker(directive *pb.Directive) {
	c := &g.coalescing
	c.hasWaker, c.expectedMarker = directive.WakerShard != nil, directive.Sequence
	c.isWaker = c.hasWaker && g.config.Host.HostsShard(ids.Shard(*directive.WakerShard))
}

// HandleMarker notes that the waker's last envelope has arrived.
func (g *Gate) HandleMarker(marker uint64) {
	g.coalescing.receivedMarker = marker
	g.AdvanceStop()
}

// advanceCoalescing moves from Coalescing through Closing to Closed, as far as the rule allows.
func (g *Gate) advanceCoalescing(now time.Time) {
	c := &g.coalescing
	if g.phase == Coalescing {
		if now.Before(c.windowEnd) {
			g.setTimer(c.windowEnd)
			return
		}
		if !g.isWakerSending() || !now.Before(c.phaseDeadline) {
			g.config.Clock.FireAlarms()
			c.phaseDeadline = now.Add(coalescingTimeout)
			g.setPhase(Closing)
		}
	}
	if c.isWaker && g.phase != Coalescing {
		c.isWaker = false
		g.config.Host.BroadcastMarker(c.expectedMarker)
	}
	if g.phase == Closing && (g.config.Scheduler.CountFreshTasks() == 0 || !now.Before(c.phaseDeadline)) {
		g.setPhase(Closed)
	}
	if g.phase != Closed {
		g.setTimer(c.phaseDeadline)
	}
}

// isWakerSending reports whether more of the waker's envelopes may follow.
func (g *Gate) isWakerSending() bool {
	c := &g.coalescing
	if c.isWaker {
		return g.config.Scheduler.CountFreshTasks() > 0 || g.config.Host.HasUnreleasedEnvelopes()
	}
	return c.hasWaker && (c.expectedMarker == 0 || c.receivedMarker != c.expectedMarker)
}
