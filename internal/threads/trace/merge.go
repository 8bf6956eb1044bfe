package trace

import (
	"cmp"
	"maps"
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// unfinishedDetail marks a span whose end is inferred: it still runs, or its end was never reported.
const unfinishedDetail = "unfinished"

// hiddenKinds start no span of the timeline.
var hiddenKinds = []pb.SpanKind{pb.SpanKind_SPAN_KIND_UNSPECIFIED, pb.SpanKind_SPAN_KIND_WAKEUP}

// mergedSpan is a span into which its later records are merged.
type mergedSpan struct {
	*pb.Span
	node ids.Node
}

// spanKey identifies the span of a record.
type spanKey struct {
	node ids.Node
	id   uint64
}

// mergeEnd gives span the end in record, unless it has one.
func mergeEnd(span, record *pb.Span) {
	span.EndUnixUs, span.Detail = cmp.Or(span.EndUnixUs, record.EndUnixUs), cmp.Or(span.Detail, record.Detail)
}

func compareStarts(left, right mergedSpan) int {
	return cmp.Or(cmp.Compare(left.StartUnixUs, right.StartUnixUs), cmp.Compare(left.node, right.node), cmp.Compare(left.Id, right.Id))
}

// mergeSpans joins the records of each span, and returns the spans by start time, enclosing ones first.
func mergeSpans(batches []*pb.SpanBatch, endUnixUs int64) []mergedSpan {
	byKey := map[spanKey]mergedSpan{}
	for _, batch := range batches {
		for _, record := range batch.Spans {
			key := spanKey{batch.Node, record.Id}
			if span, found := byKey[key]; found {
				mergeEnd(span.Span, record)
			} else if !slices.Contains(hiddenKinds, record.Kind) {
				byKey[key] = mergedSpan{record.CloneVT(), batch.Node}
			}
			endUnixUs = max(endUnixUs, record.StartUnixUs, record.EndUnixUs)
		}
	}
	spans := slices.SortedFunc(maps.Values(byKey), compareStarts)
	endOpenSpans(spans, endUnixUs)
	return spans
}

// endOpenSpans ends a thread's span where the thread starts on another node, an epoch where the next
// one opens, a command with the span of its thread, and all others at endUnixUs.
func endOpenSpans(spans []mergedSpan, endUnixUs int64) {
	// Epochs have thread 0.
	nextStarts := map[uint32]int64{}
	for _, span := range slices.Backward(spans) {
		if span.Kind == pb.SpanKind_SPAN_KIND_THREAD || span.Kind == pb.SpanKind_SPAN_KIND_EPOCH {
			span.endIfOpen(cmp.Or(nextStarts[span.Thread], endUnixUs))
			nextStarts[span.Thread] = span.StartUnixUs
		}
	}
	threadEnds := map[track]int64{}
	for _, span := range spans {
		if span.Kind == pb.SpanKind_SPAN_KIND_THREAD {
			threadEnds[span.getTrack()] = span.EndUnixUs
		}
		threadEnd := cmp.Or(threadEnds[span.getTrack()], endUnixUs)
		span.endIfOpen(threadEnd)
		// A command may outlive its thread's time on a node by the time that killing it takes.
		span.EndUnixUs = max(min(span.EndUnixUs, threadEnd), span.StartUnixUs)
	}
}

func (s mergedSpan) endIfOpen(endUnixUs int64) {
	if s.EndUnixUs == 0 {
		s.EndUnixUs, s.Detail = endUnixUs, cmp.Or(s.Detail, unfinishedDetail)
	}
}

// track is one row of the timeline.
type track struct {
	node   ids.Node
	thread uint32
}

// regenerationTrackOffset gives a thread's regenerations a track of their own, because they may overlap its commands or follow its end.
const regenerationTrackOffset = 1_000_000_000

func (s mergedSpan) getTrack() track {
	if s.Kind == pb.SpanKind_SPAN_KIND_REGENERATION {
		return track{s.node, regenerationTrackOffset + s.Thread}
	}
	return track{s.node, s.Thread}
}
