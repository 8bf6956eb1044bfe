package gate

import (
	"slices"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/stop/epoch"
)

// This file puts concurrent hits into one epoch, by one rule: every thread whose wakeup was under way at the
// first hit gets one turn before the gate closes. A wakeup is under way if it falls within coalescingWindow
// of that hit, or comes from the waker: the shard whose message or result had woken the thread that hit.
//
// Coalescing waits for those wakeups, and Closing for the turns. Both count the threads' work, not their time, so the speed
// of the host matters only at coalescingTimeout. A report names any limit that has cut a phase short.
// If the reports show that some wakeups were missed, the coordinator repeats both phases in a delivery round.
// journal/coalescing.md has the alternatives.

const (
	// coalescingWindow is on the build clock. It covers one millisecond, and a program's rounding of times to milliseconds.
	coalescingWindow = 2 * time.Millisecond
	// TurnStepCount is the work of one turn, in the interpreter's steps: about half a millisecond.
	TurnStepCount = 1 << 14
	// CallStepCount is what a wait or a send counts for.
	CallStepCount = 1 << 7
	// maxStepCount bounds the work of all threads in each of the two phases, since they may never all pause.
	maxStepCount = 1 << 21
	// coalescingTimeout bounds both phases together, except that Closing always gets minClosingTime.
	coalescingTimeout = epoch.CoalescingTimeout
	minClosingTime    = 50 * time.Millisecond
	// maxWindowExtension bounds the wait for sleeps that lack running time.
	maxWindowExtension = 50 * time.Millisecond
	markerSequenceBits = 40
)

// coalescing is the state of a gate in Coalescing and Closing.
type coalescing struct {
	windowEnd, deadline time.Time
	// isWindowExtended is set once windowEnd includes the wait for sleeps that are due on the build clock, but lack running time.
	isWindowExtended bool
	// stepCount is the work of the present phase.
	stepCount uint64
	// limit is the highest that the phases have reached.
	limit pb.CoalescingLimit
	// hasWaker is set if Coalescing waits for the waker's marker, which follows its last envelope.
	// isWaker is set if this node is to send that marker.
	hasWaker, isWaker bool
	// A marker's value has the term and the sequence of its stop's directive, and so rises. expectedMarker is 0 until that directive
	// has arrived. The marker may arrive first, so receivedMarker keeps it.
	expectedMarker, receivedMarker uint64
	// deliveryRound is nil before the node's first report.
	deliveryRound *pb.DeliveryRound
}

func (g *Gate) beginCoalescing(hitClockNs int64) {
	g.config.Clock.AdvanceTo(hitClockNs)
	now := time.Now()
	g.coalescing = coalescing{
		windowEnd: now.Add(time.Duration(hitClockNs-g.config.Clock.ReadNs()) + coalescingWindow),
		deadline:  now.Add(coalescingTimeout), receivedMarker: g.coalescing.receivedMarker,
	}
	g.checkMovingThreads()
	g.setPhase(Coalescing)
}

// CountWork adds stepCount to the work that threads have done in the present phase.
func (g *Gate) CountWork(stepCount uint64) { g.coalescing.stepCount += stepCount }

func (c *coalescing) recordLimit(limit pb.CoalescingLimit) { c.limit = max(c.limit, limit) }

func (g *Gate) checkMovingThreads() {
	if g.config.Host.HasMovingThreads() {
		g.coalescing.recordLimit(pb.CoalescingLimit_COALESCING_LIMIT_RECOVERY)
	}
}

// mustWait reports whether the phase goes on. hasWork is set while threads of this node have yet to finish, and awaitsPeer while another node has.
func (c *coalescing) mustWait(hasWork, awaitsPeer bool, now time.Time) bool {
	switch {
	case !hasWork && !awaitsPeer:
	case !now.Before(c.deadline):
		c.recordLimit(pb.CoalescingLimit_COALESCING_LIMIT_TIME)
	case !awaitsPeer && c.stepCount >= maxStepCount:
		c.recordLimit(pb.CoalescingLimit_COALESCING_LIMIT_WORK)
	default:
		return true
	}
	return false
}

// beginDeliveryRound returns to Coalescing, without starting the build clock or the commands.
func (g *Gate) beginDeliveryRound(round *pb.DeliveryRound) {
	now := time.Now()
	g.coalescing = coalescing{deadline: now.Add(coalescingTimeout), deliveryRound: round}
	g.setPhase(Coalescing)
	g.config.Scheduler.RetryDeferredTasks()
	g.config.Host.ExpediteCommits()
}

// HandleEnvelopes notes that a batch has arrived, for which a delivery round may wait.
func (g *Gate) HandleEnvelopes() {
	if g.phase == Coalescing && g.coalescing.deliveryRound != nil {
		g.AdvanceStop()
	}
}

// adoptWaker replaces the waker of this node's own hit with that of the epoch's first hit.
func (g *Gate) adoptWaker(directive *pb.Directive) {
	c := &g.coalescing
	if c.isWaker && directive.WakerShard == nil {
		// The directive repeats the first for this node alone. The others still wait for its marker.
		return
	}
	c.hasWaker, c.expectedMarker = directive.WakerShard != nil, uint64(g.config.Participant.GetTerm())<<markerSequenceBits|directive.Sequence
	c.isWaker = c.hasWaker && g.config.Host.HostsShard(ids.Shard(*directive.WakerShard))
	if c.isWaker {
		g.config.Host.ExpediteCommits()
	}
}

// HandleMarker notes that the waker's last envelope has arrived.
func (g *Gate) HandleMarker(marker uint64) {
	g.coalescing.receivedMarker = max(g.coalescing.receivedMarker, marker)
	g.AdvanceStop()
}

// advanceCoalescing moves from Coalescing through Closing to Closed, as far as the rule allows.
func (g *Gate) advanceCoalescing(now time.Time) {
	c := &g.coalescing
	if g.phase == Coalescing {
		if !now.Before(c.windowEnd) && !c.isWindowExtended {
			extension := g.config.Clock.HoldReadingForSleeps(min(maxWindowExtension, c.deadline.Sub(now)))
			now = time.Now()
			c.windowEnd, c.isWindowExtended = now.Add(extension), true
		}
		if now.Before(c.windowEnd) {
			g.setTimer(c.windowEnd)
			return
		}
		if !c.mustWait(g.isSendingEnvelopes(), g.isAwaitingEnvelopes(), now) {
			g.config.Clock.FireAlarms()
			c.stepCount, c.deadline = 0, now.Add(max(c.deadline.Sub(now), minClosingTime))
			g.setPhase(Closing)
		}
	}
	if c.isWaker && g.phase != Coalescing {
		c.isWaker = false
		g.config.Host.BroadcastMarker(c.expectedMarker)
	}
	if g.phase == Closing && !c.mustWait(g.config.Scheduler.CountFreshTasks() > 0 || g.config.Host.HasConcurrentPasses(), false, now) {
		if g.checkMovingThreads(); g.config.Clock.HasOverdueSleeps() {
			c.recordLimit(pb.CoalescingLimit_COALESCING_LIMIT_CLOCK)
		}
		g.setPhase(Closed)
	}
	if g.phase != Closed {
		g.setTimer(c.deadline)
	}
}

// isSendingEnvelopes reports whether this node is the waker, and more of its envelopes may follow. In a delivery round, every node is a waker.
func (g *Gate) isSendingEnvelopes() bool {
	return (g.coalescing.isWaker || g.coalescing.deliveryRound != nil) && (g.config.Scheduler.CountFreshTasks() > 0 || g.config.Host.HasUnreleasedEnvelopes())
}

// isAwaitingEnvelopes reports whether the marker of another node, or an envelope of the delivery round, has yet to arrive.
func (g *Gate) isAwaitingEnvelopes() bool {
	c := &g.coalescing
	if c.deliveryRound != nil {
		return slices.ContainsFunc(c.deliveryRound.Awaited, g.config.Host.IsEnvelopePending)
	}
	return c.hasWaker && !c.isWaker && (c.expectedMarker == 0 || c.receivedMarker != c.expectedMarker)
}
