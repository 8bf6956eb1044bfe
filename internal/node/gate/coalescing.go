package gate

import (
	"slices"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/stop/epoch"
)

// This file puts concurrent hits into one epoch, by one rule: every thread that may hit, and whose wakeup was under way at the
// first hit, gets one turn before the gate closes. A wakeup is under way if it falls within coalescingWindow
// of that hit, or comes from the waker: the shard whose message or result had woken the thread that hit.
//
// Coalescing waits for those wakeups, and Closing for the turns. Both count the threads' work, not their time, so the speed
// of the host matters only at the deadline, in the middle of the stop's budget. A report names any limit that has cut a phase short.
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
	// coalescingTimeout bounds both phases together, from the opening of the epoch. If Closing begins near or after
	// that deadline, it gets the remaining budget divided by closingBudgetDivisor, and at least minClosingTime.
	coalescingTimeout    = epoch.CoalescingTimeout
	closingBudgetDivisor = 4
	minClosingTime       = 10 * time.Millisecond
	// maxWindowExtension bounds the wait for sleeps that lack running time.
	maxWindowExtension = 50 * time.Millisecond
	markerSequenceBits = 40
)

// coalescing is the state of a gate in Coalescing and Closing.
type coalescing struct {
	// openTime is when the stop's budget began, on this node's clock. closingTime is zero until Closing.
	openTime, windowEnd, closingTime time.Time
	// reportDelay is the expected delay of the report, by which the deadline precedes the middle of the budget.
	// maxDirectiveDelay bounds the delay of the stop's first directive. Delivery rounds keep both.
	reportDelay, maxDirectiveDelay time.Duration
	// isForFailure is set if a hit of the stop is a failure.
	isForFailure bool
	// isWindowExtended is set once windowEnd includes the wait for sleeps that are due on the build clock, but lack running time.
	isWindowExtended bool
	// stepCount is the work of the present phase.
	stepCount uint64
	// limit is the highest that the phases have reached.
	limit pb.CoalescingLimit
	// hasWaker is set if Coalescing waits for the waker's marker, which follows its last envelope.
	// isWaker is set if this node is to send that marker.
	hasWaker, isWaker bool
	// hostsOwnWaker is set from a hit whose waker is on this node until the directive, which may make the node the waker.
	hostsOwnWaker bool
	// hasUnreleasedEnvelopes is nil until the waker's threads have had their turns.
	hasUnreleasedEnvelopes func() bool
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
		openTime:  now, receivedMarker: g.coalescing.receivedMarker,
	}
	g.checkMovingThreads()
	g.setPhase(Coalescing)
}

// adoptBudget counts the budget from the opening of the epoch, less the round trip of the link, and expects the report to be as late as the first directive.
// A node that learns of the stop after the end of that budget can no longer make it complete, so it gives its threads a whole budget for the next revision.
func (g *Gate) adoptBudget(directive *pb.Directive) {
	delay := g.config.Host.EstimateDelay(directive)
	usedBudget := delay
	if roundTrip := g.config.Host.GetDelayError(); roundTrip < epoch.StopTimeout {
		usedBudget += roundTrip
	}
	if usedBudget >= epoch.StopTimeout {
		return
	}
	g.coalescing.openTime = time.Now().Add(-usedBudget)
	// The directive of a delivery round has the epoch's opening as its send time, so its delay is not that of the link.
	if directive.DeliveryRound == nil {
		g.coalescing.reportDelay, g.coalescing.maxDirectiveDelay = delay, usedBudget
	}
}

// getDeadline returns the time at which the present phase ends, whatever it still waits for.
func (c *coalescing) getDeadline() time.Time {
	deadline := c.openTime.Add(coalescingTimeout - c.reportDelay)
	if c.closingTime.IsZero() {
		return deadline
	}
	remainingBudget := c.openTime.Add(epoch.StopTimeout).Sub(c.closingTime)
	if remainingBudget <= 0 {
		// The node has stalled past the budget, so the case is that of adoptBudget.
		return c.closingTime.Add(coalescingTimeout)
	}
	return c.closingTime.Add(max(deadline.Sub(c.closingTime), remainingBudget/closingBudgetDivisor, minClosingTime))
}

// IsStopForFailure reports whether the gate coalesces with a failure, which any thread may have too.
func (g *Gate) IsStopForFailure() bool { return g.coalescing.isForFailure }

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
	case !now.Before(c.getDeadline()):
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
	c := &g.coalescing
	*c = coalescing{openTime: time.Now(), reportDelay: c.reportDelay, maxDirectiveDelay: c.maxDirectiveDelay, isForFailure: c.isForFailure, deliveryRound: round}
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
	c.hostsOwnWaker = false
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
			extension := g.config.Clock.HoldReadingForSleeps(min(maxWindowExtension, c.getDeadline().Sub(now)))
			now = time.Now()
			c.windowEnd, c.isWindowExtended = now.Add(extension), true
		}
		if c.isWindowExtended && c.getDeadline().Before(c.windowEnd) {
			c.windowEnd = c.getDeadline()
		}
		if now.Before(c.windowEnd) {
			g.setTimer(c.windowEnd)
			return
		}
		if !c.mustWait(g.isSendingEnvelopes(), g.isAwaitingEnvelopes(), now) {
			g.config.Clock.FireAlarms()
			if c.stepCount, c.closingTime = 0, now; c.deliveryRound == nil {
				g.config.Host.CancelUnrelatedTurns()
			}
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
		g.setTimer(c.getDeadline())
	}
}

// isSendingEnvelopes reports whether this node is the waker, and more of its envelopes may follow. In a delivery round, every node is a waker.
func (g *Gate) isSendingEnvelopes() bool {
	c, hasTurns := &g.coalescing, g.config.Scheduler.CountFreshTasks() > 0
	switch {
	case c.deliveryRound != nil:
		return hasTurns || g.config.Host.TrackUnreleasedEnvelopes()()
	case !c.isWaker:
		return false
	case c.hasUnreleasedEnvelopes == nil && hasTurns:
		return true
	case c.hasUnreleasedEnvelopes == nil:
		// The thread that has woken the first hit has had its turn. Later envelopes are other traffic, which need never pause.
		c.hasUnreleasedEnvelopes = g.config.Host.TrackUnreleasedEnvelopes()
	}
	return c.hasUnreleasedEnvelopes()
}

// isAwaitingEnvelopes reports whether the marker of another node, or an envelope of the delivery round, has yet to arrive.
func (g *Gate) isAwaitingEnvelopes() bool {
	c := &g.coalescing
	if c.deliveryRound != nil {
		return slices.ContainsFunc(c.deliveryRound.Awaited, g.config.Host.IsEnvelopePending)
	}
	lacksMarker := c.hasWaker && !c.isWaker && (c.expectedMarker == 0 || c.receivedMarker != c.expectedMarker)
	return lacksMarker && (c.hostsOwnWaker || g.config.Host.HasHitCandidates())
}
