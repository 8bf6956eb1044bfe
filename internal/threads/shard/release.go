package shard

import (
	"slices"

	"allstop/internal/base/ids"
)

// pendingEnvelope is an envelope for peer, or the acknowledgement of one from peer, that waits for the record at index.
type pendingEnvelope struct {
	index             uint64
	peer              ids.Shard
	isAcknowledgement bool
}

// SetOpen opens or closes the gate.
func (s *Shard) SetOpen(open bool) Effects {
	if s.open == open {
		return Effects{}
	}
	s.open, s.hasStoppedSinceTick = open, s.hasStoppedSinceTick || !open
	if open {
		s.acceptWaitingEnvelopes()
		s.releaseEffects()
		for id := range s.peers {
			s.transmitEnvelopes(ids.Shard(id))
			s.answerPendingProbe(ids.Shard(id))
		}
	}
	return s.takeEffects()
}

// SwitchLog starts a new event log and returns the image with which that begins. The shard releases nothing until ActivateLog or BeginJointCommits.
func (s *Shard) SwitchLog() []byte {
	s.active, s.imageIndex, s.backedUpIndex = false, s.lastIndex, s.lastIndex
	return s.EncodeImage()
}

// GetImageIndex returns the index of the last record in the image with which the present log began.
func (s *Shard) GetImageIndex() uint64 { return s.imageIndex }

// ActivateLog declares that recovery will read the present event log.
func (s *Shard) ActivateLog() Effects { return s.BeginJointCommits(^uint64(0)) }

// CommitPreviousRecords raises the argument of BeginJointCommits.
func (s *Shard) CommitPreviousRecords(index uint64) Effects {
	s.previousBackedUpIndex = max(s.previousBackedUpIndex, index)
	s.releaseEffects()
	return s.takeEffects()
}

// BeginJointCommits declares that recovery will read either the present log or an earlier one that still gets all records.
// The backups of that hold the records up to previousIndex.
func (s *Shard) BeginJointCommits(previousIndex uint64) Effects {
	s.active, s.previousBackedUpIndex = true, previousIndex
	s.sendFullState()
	for id := range s.peers {
		s.transmitEnvelopes(ids.Shard(id))
	}
	return s.takeEffects()
}

// CommitRecords declares that a backup holds the first count records of the present log, and releases their effects.
func (s *Shard) CommitRecords(count uint64) Effects {
	s.backedUpIndex = max(s.backedUpIndex, s.imageIndex+count)
	s.releaseEffects()
	return s.takeEffects()
}

// GetLastIndex returns the index of the last record on which anything that a debugger shows may depend.
func (s *Shard) GetLastIndex() uint64 { return s.lastVisibleIndex }

// IsCommitted reports whether recovery would restore the record at index.
func (s *Shard) IsCommitted(index uint64) bool { return index <= s.committedIndex }

func (s *Shard) releaseEffects() {
	if !s.active {
		return
	}
	s.committedIndex = max(s.committedIndex, min(s.backedUpIndex, s.previousBackedUpIndex))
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
