package shard

import (
	"cmp"
	"maps"
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/threads/tieredlog"
)

// Any thread may join another at any time, so a shard keeps every result until the build ends.

func (s *state) addResult(entry *pb.ResultEntry) {
	if _, known := s.resultIndexes[ids.Thread(entry.Thread)]; known {
		return
	}
	s.resultIndexes[ids.Thread(entry.Thread)] = uint32(len(s.resultThreads))
	s.resultThreads = append(s.resultThreads, entry.Thread)
	s.resultOffsets = append(s.resultOffsets, s.appendEntry(s.results, entry))
	s.resultEndClocks = append(s.resultEndClocks, cmp.Or(entry.Result.GetEndClockNs(), entry.EndClockNs))
	delete(s.watched, ids.Thread(entry.Thread))
	delete(s.unansweredWatches, ids.Thread(entry.Thread))
	delete(s.forwardedWatches, ids.Thread(entry.Thread))
	s.changes.resolved = ids.Thread(entry.Thread)
}

func (s *state) getResultRef(thread ids.Thread) *pb.LogEntryRef {
	return tieredlog.NewEntryRef(s.results, s.resultOffsets[s.resultIndexes[thread]])
}

// confirmWatch tells the shard watcher that thread is still running.
func (s *state) confirmWatch(watcher ids.Shard, thread ids.Thread) {
	if watcher != s.id {
		s.enqueueEnvelope(watcher, &pb.Envelope{Kind: &pb.Envelope_WatchConfirmation{WatchConfirmation: uint32(thread)}})
	} else if s.unansweredWatches[thread] {
		delete(s.unansweredWatches, thread)
		delete(s.forwardedWatches, thread)
		s.changes.confirmed = thread
	}
}

// reportForwardedWatch tells the shard watcher where its watch has gone. That shard may have no owner, and then never answers.
func (s *state) reportForwardedWatch(watcher ids.Shard, moved *pb.ThreadRef) {
	if thread := ids.Thread(moved.Id); watcher != s.id {
		s.enqueueEnvelope(watcher, &pb.Envelope{Kind: &pb.Envelope_ForwardedWatch{ForwardedWatch: moved}})
	} else if s.unansweredWatches[thread] {
		s.forwardedWatches[thread] = append(s.forwardedWatches[thread], ids.Shard(moved.Shard))
		s.changes.forwarded = thread
	}
}

func (s *state) encodeForwardedWatches() (refs []*pb.ThreadRef) {
	for _, thread := range slices.Sorted(maps.Keys(s.forwardedWatches)) {
		for _, toShard := range s.forwardedWatches[thread] {
			refs = append(refs, &pb.ThreadRef{Id: uint32(thread), Shard: uint32(toShard)})
		}
	}
	return refs
}

// HasResult reports whether the result of thread is known in this shard.
func (s *Shard) HasResult(thread ids.Thread) bool {
	_, known := s.state.resultIndexes[thread]
	return known
}

// GetResultSize returns the size of the result of thread, which must be known, or of this shard's reference to it.
func (s *Shard) GetResultSize(thread ids.Thread) int {
	offsets := s.state.resultOffsets[s.state.resultIndexes[thread]:]
	if len(offsets) > 1 {
		return int(offsets[1] - offsets[0])
	}
	return int(tieredlog.GetSize(s.state.results) - offsets[0])
}

// PrepareJoin fills in call with the result of the thread that request joins, which must be known.
func (s *Shard) PrepareJoin(call *pb.CallRecord, request *pb.Request, store tieredlog.Store) error {
	entry, index := &pb.ResultEntry{}, s.state.resultIndexes[ids.Thread(request.GetJoin().Thread.Id)]
	_, err := tieredlog.NewReader(s.state.results, store).ReadEntry(s.state.resultOffsets[index], entry)
	for err == nil && entry.Result == nil {
		ref := entry.Ref
		entry = &pb.ResultEntry{}
		err = tieredlog.ReadReferencedEntry(ref, store, entry)
	}
	if err != nil {
		return err
	}
	if call.Outcome = (&pb.Outcome{Value: entry.Result.Value, ThreadError: entry.Result.Error}); isFailure(entry.Result) {
		call.Request, call.CollectsFailure = request, true
	}
	return nil
}

func (s *state) collectFailure(thread ids.Thread) {
	if !s.collected[thread] {
		s.collected[thread] = true
		events := s.getEvents()
		events.Collected = append(events.Collected, uint32(thread))
	}
}

// isReported reports whether the coordinator needs result to decide how the build ends.
func isReported(result *pb.ThreadResult) bool {
	return ids.Thread(result.Thread) == ids.MainThread || isFailure(result)
}

func isFailure(result *pb.ThreadResult) bool {
	return result.Error != "" && !result.Cancelled
}
