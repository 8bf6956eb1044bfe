package epoch

import (
	"cmp"
	"slices"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/stop/snapshot"
)

// stop is the open epoch.
type stop struct {
	// epoch is the number in directives. After a failover, the snapshot may keep the number that the predecessor published.
	epoch    ids.Epoch
	openTime time.Time
	// budgetEnd ends the wait for reports, including those of delivery rounds.
	budgetEnd time.Time
	// state ends at stateDeadline at the latest, unless that is zero.
	state         stopState
	stateDeadline time.Time
	// expiryTime is the time up to which waits have expired. In awaitingReports only HandleTimeout advances it,
	// so a coordinator that was descheduled past budgetEnd still takes the reports in its queue.
	expiryTime time.Time
	// pingCount is the number of rounds of pings so far.
	pingCount    int
	nextPingTime time.Time
	// clock is a copy of the build clock that keeps running during the stop. advanceClock ignores reported clocks above it.
	clock buildClock

	// required is set if the stop is published even without a hit.
	required bool
	pausedBy string
	// requester is the node whose hit opened the epoch, if any.
	requester *member
	// coalescedRequest is set only while openEpoch creates its directives, so that only those let a node wait for concurrent hits.
	coalescedRequest *pb.StopRequest
	// isCoalesced is set if a hit opened the epoch while the whole build ran.
	isCoalesced bool
	// deliveryRoundCount is the number of delivery rounds so far, and deliveryHitCount that of the hits before the last one.
	deliveryRoundCount, deliveryHitCount int
	// inherited is set if an earlier term may have published this stop; record describes its revision, if known.
	inherited bool
	record    *pb.StopRecord
	// continuesRecord is set if no probed node has had a directive that ended the epoch of record.
	continuesRecord bool
	// shownHits holds the arguments of AddShownHits.
	shownHits hitSet
	// isPrecautionary is set if the only cause of an inherited stop is that no node could rule out a stop of the predecessor.
	isPrecautionary bool

	// stepID names the step that this stop completes or cancels.
	stepID        uint64
	stepCancelled bool

	reportDurations []time.Duration
	transits        []transit
	timing          *pb.StopTiming
	revision        *revision // in PhaseStopped
	// lateNoticeSent is set once the sessions know that a refresh would show more.
	lateNoticeSent bool
	// expired is set once the stop has reached MaxStopDuration.
	expired bool
}

// HandleStopRequest opens an epoch for the first request of a running node. It ignores the others, whose hits will be in the reports.
func (c *Coordinator) HandleStopRequest(node ids.Node, request *pb.StopRequest, now time.Time) {
	m := c.membersByName[node]
	// A node repeats its request after every directive to run, and gets one when it comes back into contact.
	if m == nil || !m.isAlive() || !m.mayRun() || request.Sequence < m.modeSequence {
		return
	}
	s := &stop{requester: m}
	// The request of the client has no reading of the build clock, up to which nodes could coalesce.
	if c.phase == PhaseRunning && !m.isClient() {
		s.coalescedRequest, s.isCoalesced = request, true
	}
	c.openEpoch(s, now)
}

// PauseBuild opens an epoch unless one is open. It must not be called in PhaseProbing.
func (c *Coordinator) PauseBuild(user string, now time.Time) {
	switch c.phase {
	case PhaseRunning, PhaseStepping:
		c.openEpoch(&stop{required: true, pausedBy: user}, now)
	case PhaseStopping:
		c.stop.required, c.stop.pausedBy = true, cmp.Or(c.stop.pausedBy, user)
		c.publishIfReady(now)
	default:
	}
}

// HoldStop keeps the open epoch, if there is one, from ending when the last session leaves.
func (c *Coordinator) HoldStop(user string) {
	if c.stop != nil {
		c.heldBy = cmp.Or(c.heldBy, user)
	}
}

// openEpoch directs all nodes to stop. Their answers arrive at HandleReport.
func (c *Coordinator) openEpoch(s *stop, now time.Time) {
	s.epoch, s.clock = c.nextEpoch, c.clock
	s.inherited = s.inherited || slices.ContainsFunc(c.members, func(m *member) bool { return m.unprobed && m.isAlive() })
	s.openTime, s.expiryTime, s.budgetEnd, s.nextPingTime = now, now, now.Add(StopTimeout), now.Add(pingInterval)
	if c.phase == PhaseProbing {
		s.budgetEnd = now.Add(TakeoverTimeout)
	}
	s.timing = &pb.StopTiming{OpenUnixNs: now.UnixNano()}
	if c.step != nil {
		s.stepID = c.step.request.Id
	}
	wasStepping := c.phase == PhaseStepping && c.step != nil
	c.phase, c.stop = PhaseStopping, s
	c.clock.stopAt(now)
	if request := s.coalescedRequest; request != nil && c.limitHitClock(request.ClockNs, now) < request.ClockNs {
		s.recordLimit(pb.CoalescingLimit_COALESCING_LIMIT_CLOCK)
	}
	// After a step, only the stepping node gets a directive. The others have not run, so their reports still hold.
	// A node that has joined during the step is awaited too, but not one that missed the previous deadline.
	for _, m := range c.members {
		m.awaited = wasStepping && m.isAlive() && (m.modeSequence > c.step.sequence && m.report == nil || m.report != nil && c.lacksHandedOverShard(m))
	}
	c.directChangedMembers(now)
	s.coalescedRequest = nil
	c.publishIfReady(now)
}

// HandleDirectivesSent notes the time that the first directives of an epoch took to send.
func (c *Coordinator) HandleDirectivesSent(now time.Time) {
	if c.phase == PhaseStopping && c.stop.timing.BroadcastNs == 0 {
		c.stop.timing.BroadcastNs = int64(now.Sub(c.stop.openTime))
	}
}

// GetCollectionState returns when the epoch opened and its number of delivery rounds so far. openTime is zero unless it collects reports.
func (c *Coordinator) GetCollectionState() (openTime time.Time, deliveryRoundCount int) {
	if c.phase != PhaseStopping {
		return time.Time{}, 0
	}
	return c.stop.openTime, c.stop.deliveryRoundCount
}

// pingAwaitedMembers makes TCP detect a lost directive or report. A repeated directive would too, but costs a slow node a second report.
func (c *Coordinator) pingAwaitedMembers(now time.Time) {
	c.stop.pingCount, c.stop.nextPingTime = c.stop.pingCount+1, now.Add(pingInterval)
	// If many reports are outstanding, the cause is congestion, to which pings would add.
	if awaited := c.selectMembers(func(m *member) bool { return m.awaited }); len(awaited) <= maxPingedCount {
		for _, m := range awaited {
			c.effects.Pings = append(c.effects.Pings, m.name)
		}
	}
}

// HandleReport keeps the node's report, unless it answers an earlier stop or adds nothing to the one already kept.
// A node whose report has unconfirmed threads sends another once they have stopped.
func (c *Coordinator) HandleReport(node ids.Node, report *snapshot.Report, now time.Time) {
	m := c.membersByName[node]
	if m == nil || !m.isAlive() || m.mode != pb.Mode_MODE_STOP || report.Sequence < m.modeSequence {
		return
	}
	c.confirmBreakpoints(m, report.Sequence, now)
	if m.report != nil && m.report.Sequence >= report.Sequence && m.report.UnconfirmedCount <= report.UnconfirmedCount {
		return
	}
	if m.report = report; c.phase == PhaseStopping {
		c.stop.recordLimit(report.CoalescingLimit)
	}
	if c.phase == PhaseStopping && m.awaited && report.UnconfirmedCount == 0 && !c.lacksRecoveredShard(m) {
		m.awaited = false
		if c.stop.recordReport(node, report, now); c.stop.deliveryRoundCount == 0 && !m.isClient() {
			c.stop.transits = append(c.stop.transits, transit{m, now.Sub(c.stop.openTime) - time.Duration(report.TotalNs)})
		}
	}
	c.publishIfReady(now)
	c.admitSuccessor(m)
	c.announceRecovery()
	c.announceLateReport(m, now)
	c.announceLateClient(m)
}

// lacksRecoveredShard reports whether the member's report omits a shard that has moved to it. HandleShardState asks for another.
func (c *Coordinator) lacksRecoveredShard(m *member) bool {
	return slices.ContainsFunc(m.recoveredShards, func(id ids.Shard) bool { return c.findShardReport(id, m.report) == nil })
}

// listLateNodes returns the nodes that are in contact and have not reported. If many have not, the cause is elsewhere, and it returns none.
func (c *Coordinator) listLateNodes() (names []ids.Node) {
	for _, m := range c.members {
		if m.awaited && m.report == nil {
			names = append(names, m.name)
		}
	}
	if c.stop.inherited || len(names) > max(len(c.members)/lateNodeDivisor, 1) {
		return nil
	}
	return names
}

// recordLimit must precede the publication of s.
func (s *stop) recordLimit(limit pb.CoalescingLimit) {
	if s.isCoalesced || s.inherited {
		s.timing.CoalescingLimit = max(s.timing.CoalescingLimit, limit)
	}
}

func (s *stop) recordReport(node ids.Node, report *snapshot.Report, now time.Time) {
	s.reportDurations = append(s.reportDurations, now.Sub(s.openTime))
	timing := s.timing
	timing.MedianReportNs = int64(s.reportDurations[len(s.reportDurations)/2])
	timing.P90ReportNs = int64(s.reportDurations[len(s.reportDurations)*9/10])
	timing.SlowestTransit, timing.DeliveryRoundCount = report.Transit, uint32(s.deliveryRoundCount)
	timing.LastReportNs, timing.SlowestNode = int64(now.Sub(s.openTime)), node
	timing.SlowestParkNs, timing.SlowestFreezeNs, timing.SlowestTotalNs = report.ParkNs, report.FreezeNs, report.TotalNs
}

// isAnyMemberAwaited scans backwards, because the member that was directed last usually reports last.
func (c *Coordinator) isAnyMemberAwaited() bool {
	for _, m := range slices.Backward(c.members) {
		if m.awaited {
			return true
		}
	}
	return false
}

func (c *Coordinator) isStopRequired() bool {
	return c.stop.required || c.heldBy != "" || c.stop.inherited && c.isDebugged()
}

// abandonStop continues as before the stop. Its epoch number was not published, so the next stop takes it.
func (c *Coordinator) abandonStop(r *revision, now time.Time) {
	c.advanceClock(r, now)
	c.consumeHits(r.hitCursors)
	c.stop = nil
	switch {
	case c.step != nil && !c.isStepReachable():
		c.openEpoch(&stop{required: true}, now)
	case c.step != nil && !c.step.blocked:
		c.phase = PhaseStepping
		c.directChangedMembers(now)
	default:
		c.runAll(now)
	}
}

// advanceClock moves to the highest reported clock. It ignores clocks above what the build's could
// be, so that a node that once stopped late does not make the timeouts of all others fire.
func (c *Coordinator) advanceClock(r *revision, now time.Time) {
	limitNs := c.stop.clock.readNs(now)
	for _, node := range r.nodes {
		if node.report != nil && node.report.ClockNs <= limitNs {
			c.clock.baseNs = max(c.clock.baseNs, node.report.ClockNs)
		}
	}
}

// describeStop fills the fields that all revisions of the epoch share.
func (c *Coordinator) describeStop(first *pb.Snapshot) {
	s := c.stop
	first.Epoch, first.Revision, first.PausedBy = s.epoch, 1, s.pausedBy
	first.ClockNs, first.Timing, first.StepCancelled = c.clock.baseNs, s.timing, s.stepCancelled || c.step != nil
	for _, hit := range first.Hits {
		if hit.StepId != 0 {
			first.StepCancelled = false
		}
		if s.timing.FirstHitUnixNs == 0 || hit.TimeUnixNs < s.timing.FirstHitUnixNs {
			s.timing.FirstHitUnixNs = hit.TimeUnixNs
		}
	}
}

// isHitCurrent reports whether the cause of the hit still exists.
func (c *Coordinator) isHitCurrent(hit *pb.Hit) bool {
	if hit.StepId != 0 && hit.StepId == c.stop.stepID {
		return true
	}
	switch hit.Reason {
	case pb.HitReason_HIT_REASON_BUILTIN:
		return c.breakpoints.Attached
	case pb.HitReason_HIT_REASON_ENTRY:
		return c.breakpoints.StopOnEntry
	case pb.HitReason_HIT_REASON_FAILURE:
		return c.breakpoints.StopOnFailure
	default:
		return slices.ContainsFunc(hit.BreakpointIds, func(id uint32) bool {
			_, found := slices.BinarySearchFunc(c.breakpoints.Breakpoints, id, func(breakpoint *pb.Breakpoint, id uint32) int { return cmp.Compare(breakpoint.Id, id) })
			return found
		})
	}
}
