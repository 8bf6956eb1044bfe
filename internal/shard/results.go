package shard

import (
	"allstop/internal/pb"
	"allstop/internal/tieredlog"
)

// Any thread may join another at any time, so a shard keeps every result until the build ends.

func (s *state) addResult(entry *pb.ResultEntry) {
	if _, known := s.resultIndexes[entry.Thread]; known {
		return
	}
	s.resultIndexes[entry.Thread] = uint32(len(s.resultThreads))
	s.resultThreads = append(s.resultThreads, entry.Thread)
	s.resultOffsets = append(s.resultOffsets, s.appendEntry(s.results, entry))
	delete(s.watched, entry.Thread)
	s.changes.resolved = entry.Thread
}

func (s *state) getResultRef(thread uint32) *pb.LogEntryRef {
	return tieredlog.NewEntryRef(s.results, s.resultOffsets[s.resultIndexes[thread]])
}

// GetResultIndex returns the number of results that became known in this shard before that of thread.
func (s *Shard) GetResultIndex(thread uint32) (index uint32, known bool) {
	index, known = s.state.resultIndexes[thread]
	return index, known
}

// WatchThread makes sure that the result of thread will become known in this shard.
func (s *Shard) WatchThread(thread *pb.ThreadRef) {
	if _, known := s.GetResultIndex(thread.Id); !known && !s.state.watched[thread.Id] && s.state.threads[thread.Id] == nil {
		s.recordAndDeliver(&pb.Record{Kind: &pb.Record_Watch{Watch: thread}})
	}
}

// PrepareJoin fills in call with the result of thread, which must be known.
func (s *Shard) PrepareJoin(call *pb.CallRecord, thread uint32, store tieredlog.Store) error {
	entry := &pb.ResultEntry{Ref: s.state.getResultRef(thread)}
	for entry.Result == nil {
		ref := entry.Ref
		entry = &pb.ResultEntry{}
		if err := tieredlog.ReadReferencedEntry(ref, store, entry); err != nil {
			return err
		}
	}
	call.Outcome = &pb.Outcome{Value: entry.Result.Value, ThreadError: entry.Result.Error}
	call.CollectsFailure = isFailure(entry.Result)
	return nil
}

func (s *state) collectFailure(thread uint32) {
	if !s.collected[thread] {
		s.collected[thread] = true
		s.getEvents().Collected = []uint32{thread}
	}
}

// isReported reports whether the coordinator needs result to decide how the build ends.
func isReported(result *pb.ThreadResult) bool {
	return result.Thread == MainThreadID || isFailure(result)
}

func isFailure(result *pb.ThreadResult) bool {
	return result.Error != "" && !result.Cancelled
}
