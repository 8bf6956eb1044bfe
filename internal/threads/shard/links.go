package shard

import (
	"slices"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

const (
	// TickInterval is the period at which HandleTick is to be called while NeedsTick is true.
	TickInterval = 100 * time.Millisecond
	// probeTicks is how long a sender waits for an acknowledgement before it asks whether envelopes were
	// lost. It covers the lazy commit and the delayed acknowledgement of the receiver.
	probeTicks = 12
	// stopTicks is what the first tick after a stop counts for, since a build that is stepped has hardly any other ticks.
	stopTicks = probeTicks / 3
	// linkWindow bounds the unacknowledged bytes on a link, and so the receiver's inbox.
	linkWindow = 2 << 20
	// promptAcknowledgementSize is the accepted size above which a receiver does not delay its acknowledgement.
	promptAcknowledgementSize = linkWindow / 8
	maxBatchSize              = 256 << 10
)

// peer is the progress of both links between this shard and another. The protocol is go-back-N,
// but the receiver keeps what follows a gap, because batches take different paths. A timeout causes only
// an empty probe, and envelopes are repeated once the receiver reports a gap. So a slow path gets no more load.
type peer struct {
	// The envelopes up to released may be sent, and those up to transmitted have been.
	released, transmitted uint64
	inFlightSize          int
	idleTicks             int
	// isProbing is set from a probe until the retransmission, so that several reports of one gap cause only one.
	isProbing bool
	// receivedAcknowledgement takes effect once the gate is open.
	receivedAcknowledgement uint64

	// pendingProbe is a probe that has arrived behind a closed gate.
	pendingProbe *pb.EnvelopeBatch
	// inbox holds the envelopes that follow the accepted ones.
	inbox []*pb.Envelope
	// overtaking holds the batches that follow a gap, in order of sequence, and overtakingSize their size.
	overtaking     []*pb.EnvelopeBatch
	overtakingSize int
	// acknowledgeable counts the envelopes whose acceptance is committed.
	acknowledgeable    uint64
	acknowledgementDue bool
	unacknowledgedSize int

	// listed is set while the peer is in Shard.releasedPeers.
	listed bool
}

func (s *Shard) getPeer(id ids.Shard) *peer {
	if missing := int(id) + 1 - len(s.peers); missing > 0 {
		s.peers = append(s.peers, make([]peer, missing)...)
	}
	return &s.peers[id]
}

// GetAcceptedCount returns the number of envelopes that the shard has accepted from sender.
func (s *Shard) GetAcceptedCount(sender ids.Shard) uint64 { return s.state.getLink(sender).Accepted }

// transmitEnvelopes sends a peer the released envelopes that fit in the window.
func (s *Shard) transmitEnvelopes(id ids.Shard) {
	if !s.open || !s.active || id == s.state.id {
		return
	}
	s.applyAcknowledgement(id)
	peer, link := &s.peers[id], s.state.getLink(id)
	for peer.transmitted < peer.released && peer.inFlightSize < linkWindow {
		envelopes := link.Outbox[peer.transmitted-link.Acknowledged : peer.released-link.Acknowledged]
		count, size := 0, 0
		for ; count < len(envelopes) && size < maxBatchSize; count++ {
			size += envelopes[count].SizeVT()
		}
		s.effects.Batches = append(s.effects.Batches, s.newBatch(id, slices.Clone(envelopes[:count])))
		peer.transmitted += uint64(count)
		peer.inFlightSize += size
		s.needsTick = true
	}
	if peer.acknowledgementDue && peer.unacknowledgedSize >= promptAcknowledgementSize {
		s.effects.Batches = append(s.effects.Batches, s.newBatch(id, nil))
	}
}

// newBatch returns the next batch for a peer, which the caller must send.
func (s *Shard) newBatch(id ids.Shard, envelopes []*pb.Envelope) *pb.EnvelopeBatch {
	peer := &s.peers[id]
	batch := &pb.EnvelopeBatch{
		FromShard: uint32(s.state.id), ToShard: uint32(id),
		FirstSequence: peer.transmitted + 1, Envelopes: envelopes, Acknowledged: peer.acknowledgeable,
	}
	peer.acknowledgementDue = false
	if peer.acknowledgeable == s.state.getLink(id).Accepted {
		peer.unacknowledgedSize = 0
	}
	return batch
}

// ReceiveBatch takes ownership of a batch from another shard. Batches may be lost, repeated or reordered.
// A closed shard only buffers the envelopes, so that its report stays true.
func (s *Shard) ReceiveBatch(batch *pb.EnvelopeBatch) Effects {
	id := batch.FromShard
	peer := s.getPeer(ids.Shard(id))
	hasGap := batch.IsProbe && !s.appendToInbox(batch)
	if len(batch.Envelopes) > 0 {
		s.fillInbox(batch)
	}
	// Only a fenced owner is acknowledged more than it released: the rest was its successor's.
	peer.receivedAcknowledgement = max(peer.receivedAcknowledgement, min(batch.Acknowledged, peer.released))
	if s.open {
		s.acceptWaitingEnvelopes()
		s.transmitEnvelopes(ids.Shard(id))
	}
	s.handleProbe(batch, hasGap)
	return s.takeEffects()
}

// handleProbe answers a probe, or acts on the answer to one.
func (s *Shard) handleProbe(batch *pb.EnvelopeBatch, hasGap bool) {
	if batch.IsProbe && !s.open {
		s.peers[batch.FromShard].pendingProbe = batch
	} else if batch.IsProbe && s.active {
		answer := s.newBatch(ids.Shard(batch.FromShard), nil)
		answer.ReportsGap = hasGap
		s.effects.Batches = append(s.effects.Batches, answer)
	}
	if batch.ReportsGap && s.peers[batch.FromShard].isProbing {
		s.rewindLink(ids.Shard(batch.FromShard))
	}
}

// answerPendingProbe does nothing unless peer id has probed while the gate was closed.
func (s *Shard) answerPendingProbe(id ids.Shard) {
	if probe := s.peers[id].pendingProbe; probe != nil {
		s.peers[id].pendingProbe = nil
		s.handleProbe(probe, !s.appendToInbox(probe))
	}
}

// acceptWaitingEnvelopes accepts from every inbox until none can proceed. Accepting a spawn from
// one peer can unblock another.
func (s *Shard) acceptWaitingEnvelopes() {
	for progress := true; progress; {
		progress = s.acceptOwnEnvelopes()
		for _, id := range s.waitingPeers {
			progress = s.acceptInbox(id) || progress
		}
		s.waitingPeers = slices.DeleteFunc(s.waitingPeers, func(id ids.Shard) bool { return len(s.peers[id].inbox) == 0 })
	}
}

func (s *Shard) acceptInbox(id ids.Shard) bool {
	peer := &s.peers[id]
	count := 0
	for ; count < len(peer.inbox) && s.canAccept(peer.inbox[count]); count++ {
		envelope := peer.inbox[count]
		s.appendRecord(&pb.Record{Kind: &pb.Record_Accept{Accept: &pb.AcceptRecord{FromShard: uint32(id), Envelope: envelope}}})
		s.pendingEnvelopes = append(s.pendingEnvelopes, pendingEnvelope{index: s.lastIndex, peer: id, isAcknowledgement: true})
		peer.unacknowledgedSize += envelope.SizeVT()
	}
	peer.inbox = dropPrefix(peer.inbox, count)
	if count > 0 && peer.unacknowledgedSize >= promptAcknowledgementSize {
		s.effects.NeedsFlush = true
	}
	return count > 0
}

// acceptOwnEnvelopes ignores the gate, so that a thread which runs in a step or a closing stop sees its own sends and cancellations as in any other run.
func (s *Shard) acceptOwnEnvelopes() bool {
	link := s.state.getLink(s.state.id)
	acceptedBefore := link.Accepted
	for len(link.Outbox) > 0 && s.canAccept(link.Outbox[0]) {
		s.appendRecord(&pb.Record{Kind: &pb.Record_Accept{Accept: &pb.AcceptRecord{FromShard: uint32(s.state.id)}}})
	}
	return link.Accepted > acceptedBefore
}

// applyAcknowledgement discards the envelopes that a peer has acknowledged.
func (s *Shard) applyAcknowledgement(id ids.Shard) {
	peer, link := &s.peers[id], s.state.getLink(id)
	sequence := peer.receivedAcknowledgement
	if sequence <= link.Acknowledged {
		return
	}
	for _, envelope := range link.Outbox[:min(sequence, peer.transmitted)-link.Acknowledged] {
		peer.inFlightSize -= envelope.SizeVT()
	}
	peer.transmitted, peer.idleTicks = max(peer.transmitted, sequence), 0
	s.appendRecord(&pb.Record{Kind: &pb.Record_Acknowledge{Acknowledge: &pb.AcknowledgeRecord{ToShard: uint32(id), Sequence: sequence}}})
}

// RetransmitEnvelopes sends a peer all unacknowledged envelopes again, as is needed when it has moved.
func (s *Shard) RetransmitEnvelopes(id ids.Shard) Effects {
	if int(id) < len(s.peers) {
		s.rewindLink(id)
	}
	return s.takeEffects()
}

func (s *Shard) rewindLink(id ids.Shard) {
	peer := &s.peers[id]
	peer.transmitted, peer.inFlightSize, peer.idleTicks, peer.isProbing = s.state.getLink(id).Acknowledged, 0, 0, false
	s.transmitEnvelopes(id)
}

// NeedsTick reports whether an acknowledgement is due or awaited, or the passive state is yet to be reported.
// isPassive states that only an envelope can wake any of the shard's threads.
func (s *Shard) NeedsTick(isPassive bool) bool {
	return s.open && s.active && (s.needsTick || isPassive && s.reportedChangeCount != s.changeCount)
}

// HandleTick reports the passive state, sends the delayed acknowledgements, and probes the peers that have not acknowledged in time.
func (s *Shard) HandleTick(isPassive bool) Effects {
	if !s.open || !s.active {
		return Effects{}
	}
	// Threads are blocked between any two messages, so only a whole tick without a change is worth a report.
	if isPassive && s.tickChangeCount == s.changeCount {
		s.reportPassive()
	}
	s.tickChangeCount = s.changeCount
	s.needsTick = false
	tickCount := 1
	if s.hasStoppedSinceTick {
		tickCount, s.hasStoppedSinceTick = stopTicks, false
	}
	for index := range s.peers {
		id, peer := ids.Shard(index), &s.peers[index]
		if id != s.state.id && peer.transmitted > s.state.getLink(id).Acknowledged {
			s.needsTick = true
			if peer.idleTicks += tickCount; peer.idleTicks >= probeTicks {
				peer.idleTicks, peer.isProbing = 0, true
				probe := s.newBatch(id, nil)
				probe.IsProbe = true
				s.effects.Batches = append(s.effects.Batches, probe)
			}
		}
		if peer.acknowledgementDue {
			s.effects.LazyBatches = append(s.effects.LazyBatches, s.newBatch(id, nil))
		}
	}
	return s.takeEffects()
}
