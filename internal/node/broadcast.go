package node

import (
	"slices"
	"time"

	"allstop/internal/pb"
)

// broadcast keeps the hits of threads that one sender wakes together in one epoch. Its messages take
// longer than coalescingWindow to reach all nodes, so after the hit of a thread that another had just woken,
// a node stays open while it may have more of them to send or to receive.
type broadcast struct {
	// deadline is zero if the stop awaits no broadcast.
	deadline time.Time
	// receivers have the entry function of the thread that hit.
	receivers []*thread
}

func (t *thread) isWaitingForPeer() bool {
	return t.hit == nil && !t.closed && (t.activity == pb.Activity_ACTIVITY_RECEIVE || t.activity == pb.Activity_ACTIVITY_JOIN)
}

// getReleasedFunction returns the released_function of a StopRequest for hit.
func (b *build) getReleasedFunction(hit *pb.Hit) *uint32 {
	if t := b.threads[hit.Thread]; t != nil && t.wokenByPeer && hit.StepId == 0 {
		return new(t.getEntry().Function)
	}
	return nil
}

func (b *build) awaitBroadcast(function *uint32) {
	g := &b.gate
	if function == nil || g.phase != phaseCoalescing || !g.broadcast.deadline.IsZero() || b.program == nil {
		return
	}
	g.broadcast.deadline = time.Now().Add(broadcastTimeout)
	for _, t := range b.threads {
		if t.getEntry().Function == *function {
			g.broadcast.receivers = append(g.broadcast.receivers, t)
		}
	}
}

func (b *build) isBroadcastPending() bool {
	pending := &b.gate.broadcast
	for len(pending.receivers) > 0 && !pending.receivers[0].isWaitingForPeer() {
		pending.receivers = pending.receivers[1:]
	}
	return len(pending.receivers) > 0 || b.gate.freshCount > 0 ||
		slices.ContainsFunc(b.shards, func(host *shardHost) bool { return host.running && host.shard.HasUnreleasedEnvelopes() })
}
