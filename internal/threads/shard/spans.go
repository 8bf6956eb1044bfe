package shard

import "allstop/internal/base/pb"

// Spans reach the coordinator as log lines do: they leave after their commit, and stay in the state until they are saved.
// Unlike a line, a span causes no commit and no frame, and neither a stop nor a move waits for it.

// maxUnsavedSpanCount bounds the state while no coordinator saves spans.
const maxUnsavedSpanCount = 100_000

// AttachSpans makes batch, unless it is nil, a part of the record that the caller appends next, so that a recovery
// restores both or neither. The spans leave with the next event. batch belongs to the shard afterwards.
func (s *Shard) AttachSpans(batch *pb.SpanBatch) {
	if spans := s.state.spans; batch != nil && s.state.spanCount-s.countSavedSpans() >= maxUnsavedSpanCount {
		if spans[len(spans)-1].Spans[0].Kind == pb.SpanKind_SPAN_KIND_TRUNCATION {
			return
		}
		timeUnixUs := max(batch.Spans[0].StartUnixUs, batch.Spans[0].EndUnixUs)
		batch.Spans = []*pb.Span{{Kind: pb.SpanKind_SPAN_KIND_TRUNCATION, StartUnixUs: timeUnixUs, EndUnixUs: timeUnixUs}}
	}
	s.attachedSpans = batch
}

// FlushSpans appends batch, unless it is nil, and sends the spans that no event has taken along.
func (s *Shard) FlushSpans(batch *pb.SpanBatch) Effects {
	if s.AttachSpans(batch); s.attachedSpans != nil {
		s.appendRecord(&pb.Record{})
	}
	if len(s.unsentSpans) > 0 {
		s.sendAfterCommit(&pb.ShardEvents{})
	}
	return s.takeEffects()
}

// DiscardSpans notes that the coordinator has saved the first savedCount spans. The next record with spans drops them.
func (s *Shard) DiscardSpans(savedCount uint64) { s.savedSpanCount = max(s.savedSpanCount, savedCount) }

// countSavedBatches returns the number of batches in s.spans that are among the first savedCount spans.
func (s *state) countSavedBatches(savedCount uint64) (count int) {
	for count < len(s.spans) && s.spans[count].FirstSequence < savedCount {
		count++
	}
	return count
}

func (s *Shard) countSavedSpans() uint64 {
	if len(s.state.spans) == 0 {
		return 0
	}
	return max(s.savedSpanCount, s.state.spans[0].FirstSequence)
}

func (s *state) applySpans(record *pb.Record) {
	record.Spans.FirstSequence = s.spanCount
	s.spanCount += uint64(len(record.Spans.Spans))
	s.spans = append(dropPrefix(s.spans, s.countSavedBatches(record.SavedSpanCount)), record.Spans)
}
