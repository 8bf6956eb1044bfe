package epoch

import (
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/stop/snapshot"
)

// A node cannot know whether a message, spawn or result is on its way to it, but the merged reports list each one. If such an envelope
// would lead to another hit, the coordinator does not publish the cut: the nodes of its sender and its receiver run a
// delivery round and report again. The other nodes stay closed, so their reports remain part of a consistent cut, as in a step.

// cachePendingWakeups returns a function that lists the wakeups of the next round, and scans r once for each argument.
func (s *stop) cachePendingWakeups(r *revision) func(isSpeculative bool) []*pb.LinkPosition {
	// The first round may add no hit, and only let relays send.
	includesTraffic := len(r.Snapshot.Hits) > s.deliveryHitCount || s.deliveryRoundCount == 1
	cache := map[bool][]*pb.LinkPosition{}
	return func(isSpeculative bool) []*pb.LinkPosition {
		if _, found := cache[isSpeculative]; !found {
			cache[isSpeculative] = append(r.ListPendingWakeups(isSpeculative), r.ListCandidateWakeups(snapshot.CandidateScope{IncludesTraffic: includesTraffic, IncludesRelays: isSpeculative})...)
		}
		return cache[isSpeculative]
	}
}

// findLongestTransit returns the longest transit time of the first reports of the nodes that a round for wakeups would direct.
func (c *Coordinator) findLongestTransit(wakeups []*pb.LinkPosition) (longest time.Duration) {
	isDirected := map[*member]bool{}
	for _, position := range wakeups {
		isDirected[c.findOwner(ids.Shard(position.FromShard))], isDirected[c.findOwner(ids.Shard(position.ToShard))] = true, true
	}
	for _, t := range c.stop.transits {
		if isDirected[t.member] {
			longest = max(longest, t.duration)
		}
	}
	return longest
}

// beginDeliveryRound directs the nodes of wakeups, which are pending in a cut with hitCount hits.
func (c *Coordinator) beginDeliveryRound(wakeups []*pb.LinkPosition, hitCount int, now time.Time) {
	s := c.stop
	rounds := map[*member]*pb.DeliveryRound{}
	for _, position := range wakeups {
		sender, receiver := c.findOwner(ids.Shard(position.FromShard)), c.findOwner(ids.Shard(position.ToShard))
		for _, m := range []*member{sender, receiver} {
			if rounds[m] == nil {
				rounds[m] = &pb.DeliveryRound{}
			}
		}
		rounds[receiver].Awaited = append(rounds[receiver].Awaited, position)
	}
	s.deliveryRoundCount, s.deliveryHitCount = s.deliveryRoundCount+1, hitCount
	s.timing.LastRoundNs = int64(now.Sub(s.openTime))
	s.state, s.stateDeadline, s.pingCount, s.nextPingTime = awaitingReports, s.budgetEnd, 0, now.Add(pingInterval)
	c.sequence++
	for _, m := range c.members {
		if round := rounds[m]; round != nil {
			m.modeSequence, m.report, m.awaited = c.sequence, nil, true
			directive := c.newDirective(directiveVariant{mode: pb.Mode_MODE_STOP, needsBreakpoints: !m.hasBreakpoints}, now)
			directive.DeliveryRound, directive.SendTimeNs = round, int64(s.openTime.Sub(c.config.TimestampOrigin))
			c.effects.Directives = append(c.effects.Directives, Broadcast{Nodes: []ids.Node{m.name}, Directive: directive})
		}
	}
}
