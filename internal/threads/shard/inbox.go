package shard

import (
	"cmp"
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// maxOvertakingCount and linkWindow bound the batches that wait for an earlier one. The sender retransmits the others.
const maxOvertakingCount = 256

// fillInbox adds the envelopes of batch, and of the batches that have overtaken it, to the inbox of their link.
func (s *Shard) fillInbox(batch *pb.EnvelopeBatch) {
	peer := &s.peers[batch.FromShard]
	if !s.appendToInbox(batch) {
		peer.keepOvertakingBatch(batch)
		return
	}
	count := 0
	for ; count < len(peer.overtaking) && s.appendToInbox(peer.overtaking[count]); count++ {
		peer.overtakingSize -= peer.overtaking[count].SizeVT()
	}
	peer.overtaking = dropPrefix(peer.overtaking, count)
}

// appendToInbox returns false, and does nothing, if batch would leave a gap.
func (s *Shard) appendToInbox(batch *pb.EnvelopeBatch) bool {
	id := batch.FromShard
	peer := &s.peers[id]
	nextSequence := s.state.getLink(ids.Shard(id)).Accepted + uint64(len(peer.inbox)) + 1
	if batch.FirstSequence > nextSequence {
		return false
	}
	repeatedCount := min(nextSequence-batch.FirstSequence, uint64(len(batch.Envelopes)))
	if repeatedCount > 0 {
		peer.acknowledgementDue, s.needsTick = true, true
	}
	wasEmpty := len(peer.inbox) == 0
	peer.inbox = append(peer.inbox, batch.Envelopes[repeatedCount:]...)
	if wasEmpty && len(peer.inbox) > 0 {
		s.waitingPeers = append(s.waitingPeers, ids.Shard(id))
	}
	return true
}

func (p *peer) keepOvertakingBatch(batch *pb.EnvelopeBatch) {
	if len(p.overtaking) >= maxOvertakingCount || p.overtakingSize >= linkWindow {
		return
	}
	index, _ := slices.BinarySearchFunc(p.overtaking, batch.FirstSequence,
		func(kept *pb.EnvelopeBatch, sequence uint64) int { return cmp.Compare(kept.FirstSequence, sequence) })
	p.overtaking = slices.Insert(p.overtaking, index, batch)
	p.overtakingSize += batch.SizeVT()
}
