package shard

import (
	"maps"
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// pendingEvent is an event for the coordinator that waits for the record at index.
type pendingEvent struct {
	index  uint64
	events *pb.ShardEvents
}

// ResendState sends the coordinator all that it must know about the shard, in place of the pending changes.
func (s *Shard) ResendState() Effects {
	s.sendFullState()
	return s.takeEffects()
}

func (s *Shard) sendFullState() {
	events := &pb.ShardEvents{
		Full:           true,
		Collected:      encodeSet(s.state.collected),
		Results:        slices.Clone(s.state.reportedResults),
		Lines:          slices.Clone(s.state.lines),
		SavedSpanCount: s.countSavedSpans(),
		SavedLineCount: s.state.lineCount - uint64(len(s.state.lines)),

		AnsweredPassCounts: maps.Clone(s.state.answeredPassCounts), SatisfiedPassCounts: maps.Clone(s.state.satisfiedPassCounts),
	}
	s.state.fillThreadList(events)
	s.pendingEvents, s.unsentSpans = nil, slices.Clone(s.state.spans[s.state.countSavedBatches(events.SavedSpanCount):])
	s.changeCount++
	s.sendAfterCommit(events)
}

// fillThreadList adds to events the threads that the shard runs, has in its outboxes, or has ended.
func (s *state) fillThreadList(events *pb.ShardEvents) {
	events.Ended = slices.Clone(s.ended)
	for _, thread := range s.threads {
		events.Started = append(events.Started, thread.Info)
	}
	for toShard, link := range s.links {
		for _, envelope := range link.Outbox {
			switch spawn := envelope.GetSpawn(); {
			case spawn == nil:
			case spawn.Info.Shard == uint32(toShard):
				events.Spawned = append(events.Spawned, spawn.Info)
			default:
				events.Moved = append(events.Moved, &pb.MovedThread{Info: spawn.Info, ToShard: uint32(toShard)})
			}
		}
	}
}

// DecodeThreadList adds to events the threads in the event log of events.Shard, and returns the result of DecodeUnsavedLines.
func DecodeThreadList(events *pb.ShardEvents, image []byte, entries [][]byte) ([]*pb.LogLine, error) {
	decoded, err := decodeState(ids.Shard(events.Shard), image, entries)
	if err != nil {
		return nil, err
	}
	decoded.fillThreadList(events)
	return decoded.lines, nil
}

// reportPassive notifies the coordinator, once for each state, that only an envelope can wake a thread of the shard.
// From the reports of all shards, the coordinator detects that the build has ended or is deadlocked.
func (s *Shard) reportPassive() {
	if !s.active || s.reportedChangeCount == s.changeCount {
		return
	}
	s.reportedChangeCount = s.changeCount
	passive := &pb.PassiveState{ThreadCount: uint32(len(s.state.threads)), Sent: make([]uint64, len(s.state.links))}
	for id, link := range s.state.links {
		passive.Sent[id] = getSentCount(link)
		passive.Accepted += link.Accepted
	}
	s.sendAfterCommit(&pb.ShardEvents{Passive: passive})
}

// WithdrawPassive notifies the coordinator that the shard has changed without an envelope, as when a debugger wakes a
// thread. That only delays the end of the build until the next passive state, so it needs no commit.
func (s *Shard) WithdrawPassive() Effects {
	s.changeCount++
	for _, pending := range s.pendingEvents {
		pending.events.Passive = nil
	}
	s.effects.Events = append(s.effects.Events, &pb.ShardEvents{Shard: uint32(s.state.id), Woken: true, DroppedMessageCount: s.state.droppedMessageCount})
	return s.takeEffects()
}

// queueEvents adds the unsent spans to events, and holds them until the last record is committed.
func (s *Shard) queueEvents(events *pb.ShardEvents) {
	events.Spans, s.unsentSpans = s.unsentSpans, nil
	s.pendingEvents = append(s.pendingEvents, pendingEvent{index: s.lastIndex, events: events})
}

func (s *Shard) sendAfterCommit(events *pb.ShardEvents) {
	s.queueEvents(events)
	if s.lastIndex > min(s.backedUpIndex, s.previousBackedUpIndex) {
		s.effects.NeedsFlush = true
	}
	s.releaseEffects()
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
		merged.Moved = append(merged.Moved, events.Moved...)
		merged.Ended = append(merged.Ended, events.Ended...)
		merged.Results = append(merged.Results, events.Results...)
		merged.Collected = append(merged.Collected, events.Collected...)
		merged.Lines = append(merged.Lines, events.Lines...)
		merged.Spans = append(merged.Spans, events.Spans...)
		if events.Passive != nil {
			merged.Passive = events.Passive
		}
	}
	if merged == nil {
		return
	}
	s.pendingEvents = dropPrefix(s.pendingEvents, count)
	merged.Shard, merged.DroppedMessageCount = uint32(s.state.id), s.state.droppedMessageCount
	s.effects.Events = append(s.effects.Events, merged)
}
