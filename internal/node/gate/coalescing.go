package gate

import (
	"slices"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// This file puts concurrent hits into one epoch, by one rule: every thread whose wakeup was under way at the
// first hit gets one time slice before the gate closes. A wakeup is under way if it falls within coalescingWindow
// of that hit, or comes from the waker: the shard whose message or result had woken the thread that hit.
//
// Coalescing waits for those wakeups, and Closing for the time slices. journal/coalescing.md has the alternatives.
// If the reports show that some were missed, the coordinator repeats both phases in a delivery round.

const (
	// coalescingWindow is on the build clock. It covers one millisecond, and a program's rounding of times to milliseconds.
	coalescingWindow = 2 * time.Millisecond
	// maxRunTime bounds the time for which threads run in each of the two phases, since they may never all pause.
	maxRunTime = 50 * time.Millisecond
	// maxEventGap is the most that the time between two calls of AdvanceStop adds to the run time. Threads that run
	// cause a call in every time slice, so a longer gap is a stall of the process or a wait for a commit.
	maxEventGap = 5 * time.Millisecond
	// coalescingTimeout bounds both phases together, except that Closing always gets maxRunTime. Only overload or a failure
	// reaches it. It leaves a node 80 ms of epoch.StopTimeout to report.
	coalescingTimeout = 150 * time.Millisecond
)

// coalescing is the state of a gate in Coalescing and Closing.
type coalescing struct {
	windowEnd, deadline, lastEventTime time.Time
	// isWindowExtended is set once windowEnd includes the wait for sleeps that are due on the build clock, but lack running time.
	isWindowExtended bool
	// runTime is that of the present phase.
	runTime time.Duration
	// hasWaker is set if Coalescing waits for the waker's marker, which follows its last envelope.
	// isWaker is set if this node is to send that marker.
	hasWaker, isWaker bool
	// A marker's value is the sequence number of its stop's directive. expectedMarker is 0 until that directive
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
		deadline:  now.Add(coalescingTimeout), lastEventTime: now, receivedMarker: g.coalescing.receivedMarker,
	}
	g.setPhase(Coalescing)
}

// beginDeliveryRound returns to Coalescing, without starting the build clock or the commands.
func (g *Gate) beginDeliveryRound(round *pb.DeliveryRound) {
	now := time.Now()
	g.coalescing = coalescing{deadline: now.Add(coalescingTimeout), lastEventTime: now, deliveryRound: round}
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
	c.hasWaker, c.expectedMarker = directive.WakerShard != nil, directive.Sequence
	c.isWaker = c.hasWaker && g.config.Host.HostsShard(ids.Shard(*directive.WakerShard))
	if c.isWaker {
		g.config.Host.ExpediteCommits()
	}
}

// HandleMarker notes that the waker's last envelope has arrived.
func (g *Gate) HandleMarker(marker uint64) {
	g.coalescing.receivedMarker = marker
	g.AdvanceStop()
}

// advanceCoalescing moves from Coalescing through Closing to Closed, as far as the rule allows.
func (g *Gate) advanceCoalescing(now time.Time) {
	c := &g.coalescing
	c.runTime, c.lastEventTime = c.runTime+min(now.Sub(c.lastEventTime), maxEventGap), now
	if g.phase == Coalescing {
		if !now.Before(c.windowEnd) && !c.isWindowExtended {
			extension := g.config.Clock.HoldReadingForSleeps(min(maxRunTime, c.deadline.Sub(now)))
			now = time.Now()
			c.windowEnd, c.isWindowExtended = now.Add(extension), true
		}
		if now.Before(c.windowEnd) {
			g.setTimer(c.windowEnd)
			return
		}
		if !g.isWakerSending() || !now.Before(c.deadline) {
			g.config.Clock.FireAlarms()
			c.runTime, c.deadline = 0, now.Add(max(c.deadline.Sub(now), maxRunTime))
			g.setPhase(Closing)
		}
	}
	if c.isWaker && g.phase != Coalescing {
		c.isWaker = false
		g.config.Host.BroadcastMarker(c.expectedMarker)
	}
	if g.phase == Closing && (g.config.Scheduler.CountFreshTasks() == 0 && !g.config.Host.HasConcurrentPasses() || c.runTime >= maxRunTime || !now.Before(c.deadline)) {
		g.setPhase(Closed)
	}
	if g.phase != Closed {
		g.setTimer(c.deadline)
	}
}

// isWakerSending reports whether more of the waker's envelopes may follow. In a delivery round, every node is a waker.
func (g *Gate) isWakerSending() bool {
	c := &g.coalescing
	if slices.ContainsFunc(c.deliveryRound.GetAwaited(), g.config.Host.IsEnvelopePending) {
		return true
	}
	if c.isWaker || c.deliveryRound != nil {
		return c.runTime < maxRunTime && (g.config.Scheduler.CountFreshTasks() > 0 || g.config.Host.HasUnreleasedEnvelopes())
	}
	return c.hasWaker && (c.expectedMarker == 0 || c.receivedMarker != c.expectedMarker)
}
