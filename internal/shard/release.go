package shard

import (
	"maps"
	"slices"

	"allstop/internal/pb"
)

// pendingEnvelope is an envelope for peer, or the acknowledgement of one from peer, that waits for the record at index.
type pendingEnvelope struct {
	index             uint64
	peer              uint32
	isAcknowledgement bool
}

type pendingEvent struct {
	index  uint64
	events *pb.ShardEvents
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

// SwitchLog starts a new event log and returns its snapshot. The shard releases nothing until Activate.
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

// Activate declares that recovery will read the present event log.
func (s *Shard) Activate() {
	s.active = true
	s.ResendState()
	for id := range s.peers {
		s.transmitEnvelopes(uint32(id))
	}
}

// Commit declares that a backup holds the records up to index, and releases their effects.
func (s *Shard) Commit(index uint64) {
	s.committedIndex = max(s.committedIndex, index)
	s.releaseEffects()
}

// HasUnreleasedLines reports whether log lines wait for a commit.
func (s *Shard) HasUnreleasedLines() bool {
	return s.active && slices.ContainsFunc(s.pendingEvents, func(pending pendingEvent) bool { return len(pending.events.Lines) > 0 })
}

// ResendState sends the coordinator all that it must know about the shard, in place of the pending changes.
func (s *Shard) ResendState() {
	events := &pb.ShardEvents{
		Full:      true,
		Ended:     slices.Collect(maps.Keys(s.state.ended)),
		Collected: slices.Collect(maps.Keys(s.state.collected)),
		Lines:     slices.Clone(s.state.lines),
	}
	for _, thread := range s.state.threads {
		events.Started = append(events.Started, thread.Info)
	}
	for _, result := range s.state.results {
		if s.state.ended[result.Thread] && isReported(result) {
			events.Results = append(events.Results, result)
		}
	}
	for _, link := range s.state.links {
		for _, envelope := range link.Outbox {
			if spawn := envelope.GetSpawn(); spawn != nil {
				events.Spawned = append(events.Spawned, spawn.Info)
			}
		}
	}
	s.pendingEvents = nil
	s.sendAfterCommit(events)
}

// ReportPassive tells the coordinator that only an envelope can wake a thread of the shard.
func (s *Shard) ReportPassive() {
	passive := &pb.PassiveState{ThreadCount: uint32(len(s.state.threads)), Sent: make([]uint64, len(s.state.links))}
	for id, link := range s.state.links {
		passive.Sent[id] = getSentCount(link)
		passive.Accepted += link.Accepted
	}
	s.sendAfterCommit(&pb.ShardEvents{Passive: passive})
}

// WithdrawPassive tells the coordinator that a debugger has woken a thread. That only delays the end
// of the build, so it needs no commit.
func (s *Shard) WithdrawPassive() {
	for _, pending := range s.pendingEvents {
		pending.events.Passive = nil
	}
	s.host.SendEvents(&pb.ShardEvents{Shard: s.state.id, Woken: true, DroppedMessageCount: s.state.droppedMessageCount})
}

func (s *Shard) sendAfterCommit(events *pb.ShardEvents) {
	s.pendingEvents = append(s.pendingEvents, pendingEvent{index: s.lastIndex, events: events})
	if s.lastIndex > s.committedIndex {
		s.host.FlushLog()
	}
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

// releaseEvents ignores the gate: the events describe what happened before it closed, and the
// coordinator holds log lines back while a stop is published.
func (s *Shard) releaseEvents() {
	count := 0
	var merged *pb.ShardEvents
	for ; count < len(s.pendingEvents) && s.pendingEvents[count].index <= s.committedIndex; count++ {
		events := s.pendingEvents[count].events
		if merged == nil {
			merged = events
			continue
		}
		merged.Spawned = append(merged.Spawned, events.Spawned...)
		merged.Started = append(merged.Started, events.Started...)
		merged.Ended = append(merged.Ended, events.Ended...)
		merged.Results = append(merged.Results, events.Results...)
		merged.Collected = append(merged.Collected, events.Collected...)
		merged.Lines = append(merged.Lines, events.Lines...)
		if events.Passive != nil {
			merged.Passive = events.Passive
		}
	}
	if merged == nil {
		return
	}
	s.pendingEvents = dropPrefix(s.pendingEvents, count)
	merged.Shard, merged.DroppedMessageCount = s.state.id, s.state.droppedMessageCount
	s.host.SendEvents(merged)
}
