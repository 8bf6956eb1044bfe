package epoch

import (
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// A node cannot know whether a message is on its way to it, but the merged reports list each one. If such a message
// would lead to another hit, the coordinator does not publish the cut: the nodes of its sender and its receiver run a
// delivery round and report again. The other nodes stay closed, so their reports remain part of a consistent cut, as in a step.

// maxDeliveryRoundCount bounds a stop in a chain of messages. It covers a binary tree of 2,047 threads.
const maxDeliveryRoundCount = 10

// beginDeliveryRound returns false if r is to be published: no wakeup is pending, or the last round has added no hit.
func (c *Coordinator) beginDeliveryRound(r *revision, now time.Time) bool {
	s, hitCount := c.stop, len(r.Snapshot.Hits)
	if !s.isCoalesced || s.inherited || c.isAnyMemberAwaited() || hitCount <= s.deliveryHitCount || s.deliveryRoundCount == maxDeliveryRoundCount {
		return false
	}
	wakeups := r.ListPendingWakeups()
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
