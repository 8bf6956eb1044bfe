package epoch

import (
	"fmt"
	"time"

	"allstop/internal/base/pb"
)

// publishIfReady moves an unpublished stop to the state that decision.go chooses. It follows every event that can change a fact.
func (c *Coordinator) publishIfReady(now time.Time) {
	if c.phase != PhaseStopping {
		return
	}
	s := c.stop
	wasAwaitingReports := s.state == awaitingReports
	if !wasAwaitingReports {
		s.expiryTime = now
	}
	s.state, s.stateDeadline = chooseWait(waitFacts{
		lacksShards: len(c.shards) == 0, placementDeadline: s.openTime.Add(PlacementTimeout),
		lacksReports: c.isAnyMemberAwaited(), budgetEnd: s.budgetEnd,
		lacksThreadLists: c.awaitsShardState(), listingDeadline: c.listingDeadline,
	}, s.expiryTime)
	if wasAwaitingReports && s.state != awaitingReports {
		c.effects.LateNodes = append(c.effects.LateNodes, c.listLateNodes()...)
	}
	if s.state != merging {
		return
	}
	if len(c.shards) == 0 {
		// The stop lists main in a shard without an owner, as after the loss of its node.
		c.shards = make([]shardEntry, 1)
		c.emitNotice("The thread main has no node yet. It will not start before the resume.")
	}
	r := c.buildFirstRevision()
	listWakeups := s.cachePendingWakeups(r)
	facts := c.describeCut(r, listWakeups)
	switch s.state, s.stateDeadline = chooseOutcome(facts, now); s.state {
	case abandoning:
		if facts.hasStepEndedBuild {
			// No thread is left to show, so the step continues to the end of the build. A hold from before the step has had its stop.
			c.step.blocked = true
		}
		c.abandonStop(r, now)
	case delivering:
		c.beginDeliveryRound(listWakeups(facts.hasSpareBudget(now)), facts.hitCount, now)
	case publishing:
		if !now.Before(s.budgetEnd) || facts.needsRound(now) || facts.hasLateRelays(now) {
			s.recordLimit(pb.CoalescingLimit_COALESCING_LIMIT_TIME)
		}
		c.publishFirstRevision(r, facts.hasCause, now)
	default:
	}
}

func (c *Coordinator) describeCut(r *revision, listWakeups func(isSpeculative bool) []*pb.LinkPosition) cutFacts {
	s := c.stop
	return cutFacts{
		hasStepEndedBuild:   c.step != nil && !s.required && !s.inherited && r.HasLastThreadEnded(),
		hasCause:            len(r.Snapshot.Hits) > 0 || c.isStopRequired(),
		isRequesterAwaited:  s.requester != nil && s.requester.awaited && c.membersByName[s.requester.name] == s.requester,
		mayDeliver:          s.isCoalesced && !s.inherited && !c.isAnyMemberAwaited(),
		hitCount:            len(r.Snapshot.Hits),
		hitCountBeforeRound: s.deliveryHitCount,
		roundCount:          s.deliveryRoundCount,
		hasPendingWakeups:   func(isSpeculative bool) bool { return len(listWakeups(isSpeculative)) > 0 },
		getRoundTransit:     func(isSpeculative bool) time.Duration { return c.findLongestTransit(listWakeups(isSpeculative)) },
		isEpochReserved:     s.epoch <= c.epochLimit,
		budgetEnd:           s.budgetEnd,
		requesterDeadline:   s.openTime.Add(RequesterTimeout),
	}
}

func (c *Coordinator) publishFirstRevision(r *revision, hasCause bool, now time.Time) {
	s := c.stop
	c.advanceClock(r, now)
	if s.isCoalesced {
		s.timing.LongestDelayNs = int64(c.findLongestDelay())
	}
	c.describeStop(r.Snapshot)
	if s.record != nil {
		restoreRevision(r, s.record)
		c.clock.baseNs = r.Snapshot.ClockNs
	}
	c.nextEpoch++
	c.phase, c.step, s.revision = PhaseStopped, nil, r
	shown := r.NewSummary()
	if shown == nil {
		shown = r.ListThreads().Snapshot
	}
	c.emitStopped(shown)
	if r.Snapshot.Complete && s.timing.CoalescingLimit != pb.CoalescingLimit_COALESCING_LIMIT_RECOVERY {
		updateTransitTimes(s.transits)
	}
	if !hasCause {
		c.emitNotice("A thread on %s caused this stop, but that node has not confirmed it within %v.", s.requester.name, RequesterTimeout)
	}
	c.announceMissingClient(r)
	for _, notice := range c.ListStopNotices() {
		c.emitNotice("%s", notice)
	}
}

// ListStopNotices returns what a session must know about the published stop, if there is one. No session has a stream yet
// when a successor publishes its stop, so each gets these when it connects.
func (c *Coordinator) ListStopNotices() (notices []string) {
	if c.phase != PhaseStopped {
		return nil
	}
	shown := c.stop.revision.Snapshot
	if shown.StepCancelled {
		notices = append(notices, "This stop cancelled the step in progress.")
	}
	if c.stop.isPrecautionary {
		notices = append(notices, "The coordinator has failed, and no node of the build could tell its successor whether the build was stopped. It stays stopped until you resume it.")
	}
	if len(shown.UnlistedNodes) > 0 {
		notices = append(notices, fmt.Sprintf("The threads on %s may be missing from this stop, or may have ended, until the new coordinator has learned of them.", formatNodeNames(shown.UnlistedNodes)))
	}
	return notices
}
