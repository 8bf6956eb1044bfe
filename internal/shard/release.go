package shard

import "slices"

// pendingEnvelope is an envelope for peer, or the acknowledgement of one from peer, that waits for the record at index.
type pendingEnvelope struct {
	index             uint64
	peer              uint32
	isAcknowledgement bool
}

// SetOpen opens or closes the gate.
func (s *Shard) SetOpen(open bool) {
	if s.open == open {
		return
	}
	s.open = open
	if open {
		s.acceptWaitingEnvelopes()
		s.releaseEffects()
		for id := range s.peers {
			s.transmitEnvelopes(uint32(id))
		}
	}
}

// SwitchLog starts a new event log and returns its snapshot. The shard releases nothing until ActivateLog.
func (s *Shard) SwitchLog() []byte {
	s.active, s.lastIndex, s.committedIndex = false, 0, 0
	for index := range s.pendingEnvelopes {
		s.pendingEnvelopes[index].index = 0
	}
	for index := range s.pendingEvents {
		s.pendingEvents[index].index = 0
	}
	return s.EncodeSnapshot()
}

// ActivateLog declares that recovery will read the present event log.
func (s *Shard) ActivateLog() {
	s.active = true
	s.ResendState()
	for id := range s.peers {
		s.transmitEnvelopes(uint32(id))
	}
}

// CommitRecords declares that a backup holds the records up to index, and releases their effects.
func (s *Shard) CommitRecords(index uint64) {
	s.committedIndex = max(s.committedIndex, index)
	s.releaseEffects()
}

func (s *Shard) releaseEffects() {
	if !s.active {
		return
	}
	if s.open {
		s.releaseEnvelopes()
	}
	s.releaseEvents()
}

func (s *Shard) releaseEnvelopes() {
	count := 0
	s.releasedPeers = s.releasedPeers[:0]
	for ; count < len(s.pendingEnvelopes) && s.pendingEnvelopes[count].index <= s.committedIndex; count++ {
		pending := s.pendingEnvelopes[count]
		peer := s.getPeer(pending.peer)
		if pending.isAcknowledgement {
			peer.acknowledgeable++
			peer.acknowledgementDue, s.needsTick = true, true
		} else {
			peer.released++
		}
		if !peer.listed {
			peer.listed = true
			s.releasedPeers = append(s.releasedPeers, pending.peer)
		}
	}
	s.pendingEnvelopes = dropPrefix(s.pendingEnvelopes, count)
	for _, id := range s.releasedPeers {
		s.peers[id].listed = false
		s.transmitEnvelopes(id)
	}
}

// HasUnreleasedEnvelopes reports whether envelopes wait for a commit or for the gate.
func (s *Shard) HasUnreleasedEnvelopes() bool {
	return slices.ContainsFunc(s.pendingEnvelopes, func(pending pendingEnvelope) bool { return !pending.isAcknowledgement })
}
