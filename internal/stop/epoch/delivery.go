package epoch

import (
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// A node cannot know whether a message is on its way to it, but the merged reports list each one. If such a message
// would lead to another hit, the coordinator does not publish the cut: the nodes of its sender and its receiver run a
// delivery round and report again. The other nodes stay closed, so their reports remain part of a consistent cut, as in a step.

const (
	// maxDeliveryRoundCount covers a binary tree of 2,047 threads.
	maxDeliveryRoundCount = 10
	// spareDuration is the start of a stop in which any further round still ends within 300 ms, even if one of its nodes is silent.
	spareDuration = 60 * time.Millisecond
)

// beginDeliveryRound returns false if r is to be published. A round needs a pending wakeup, and two of the following:
// the last one has added a hit, there have been fewer than maxDeliveryRoundCount, and spareDuration has not passed.
func (c *Coordinator) beginDeliveryRound(r *revision, now time.Time) bool {
	s, hitCount := c.stop, len(r.Snapshot.Hits)
	if !s.isCoalesced || s.inherited || c.isAnyMemberAwaited() {
		return false
	}
	// One hit alone is no sign of a storm.
	hasSpareTime := hitCount > 1 && now.Sub(s.openTime) < spareDuration
	hasNewHit, isBelowLimit := hitCount > s.deliveryHitCount, s.deliveryRoundCount < maxDeliveryRoundCount
	if mayContinue := hasNewHit && isBelowLimit || hasSpareTime && (hasNewHit || isBelowLimit); !mayContinue {
		return false
	}
	wakeups := r.ListPendingWakeups(hasSpareTime)
	if len(wakeups) == 0 {
		return false
	}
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
	s.deadline, s.overdue, s.pingCount, s.nextPingTime = now.Add(StopTimeout), false, 0, now.Add(pingInterval)
	c.sequence++
	for _, m := range c.members {
		if round := rounds[m]; round != nil {
			m.modeSequence, m.report, m.awaited, m.reportDeadline = c.sequence, nil, true, time.Time{}
			directive := c.newDirective(directiveVariant{mode: pb.Mode_MODE_STOP, needsBreakpoints: !m.hasBreakpoints}, now)
			directive.DeliveryRound = round
			c.effects.Directives = append(c.effects.Directives, Broadcast{Nodes: []ids.Node{m.name}, Directive: directive})
		}
	}
	return true
}
