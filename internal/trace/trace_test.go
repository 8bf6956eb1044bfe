package trace

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"allstop/internal/limits"
	"allstop/internal/pb"
)

// pipeline connects one recorder to a collector, and stores the collector's segments.
type pipeline struct {
	recorder  *Recorder
	collector *Collector
	saved     []*pb.SpanBatch
}

func newPipeline() *pipeline {
	return &pipeline{recorder: NewRecorder(1000, func() {}), collector: NewCollector(nil)}
}

func (p *pipeline) deliverBatch(batch *pb.SpanBatch) {
	batch = batch.CloneVT()
	batch.Node = "node"
	p.collector.AddBatch(batch)
}

// saveSegment returns the sequence limit to acknowledge.
func (p *pipeline) saveSegment() (limit uint64) {
	_, tail := p.collector.GetContent()
	p.collector.NoteSaved(tail, &pb.ArtifactRef{Size: int64(tail.SizeVT())})
	for _, batch := range tail.Batches {
		p.saved, limit = append(p.saved, batch), GetSequenceLimit(batch)
	}
	return limit
}

func TestEverySpanArrivesOnceAcrossLossesAndFailovers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p := newPipeline()
		var started []*pb.Span
		t.Repeat(map[string]func(*rapid.T){
			"start": func(*rapid.T) {
				started = append(started, p.recorder.StartSpan(pb.SpanKind_SPAN_KIND_THREAD, uint32(len(started)+1), "work"))
			},
			"end": func(t *rapid.T) {
				if len(started) > 0 {
					p.recorder.EndSpan(started[rapid.IntRange(0, len(started)-1).Draw(t, "index")], "ended")
				}
			},
			"send":                     func(*rapid.T) { p.recorder.SendNewSpans(p.deliverBatch) },
			"save":                     func(*rapid.T) { p.recorder.DiscardSpans(p.saveSegment()) },
			"save, no acknowledgement": func(*rapid.T) { p.saveSegment() },
			"lose a batch with its session": func(*rapid.T) {
				p.recorder.SendNewSpans(func(*pb.SpanBatch) {})
				p.recorder.SendUnsavedSpans(p.deliverBatch)
			},
			"fail over": func(*rapid.T) {
				segments, _ := p.collector.GetContent()
				p.collector = NewCollector(segments)
				p.recorder.SendUnsavedSpans(p.deliverBatch)
			},
		})
		p.recorder.SendNewSpans(p.deliverBatch)
		p.saveSegment()
		merged := mergeSpans(p.saved, 0)
		require.Len(t, merged, len(started))
		for _, span := range merged {
			require.Equal(t, started[span.Thread-1].EndUnixUs == 0, span.Detail == unfinishedDetail)
		}
	})
}

func TestRecorderAndCollectorAreBounded(t *testing.T) {
	p, name := newPipeline(), strings.Repeat("é", 1000)
	for range 4 {
		for range maxUnsavedSpanCount + 10 {
			p.recorder.EndSpan(p.recorder.StartSpan(pb.SpanKind_SPAN_KIND_COMMAND, 1, name), "")
		}
		require.Len(t, p.recorder.spans, maxUnsavedSpanCount+1)
		require.Equal(t, pb.SpanKind_SPAN_KIND_TRUNCATION, p.recorder.spans[maxUnsavedSpanCount].Kind)
		p.recorder.SendNewSpans(p.deliverBatch)
		p.recorder.DiscardSpans(p.saveSegment())
	}
	require.InDelta(t, limits.TraceSize, p.collector.savedSize, 1<<20)
	require.False(t, p.collector.AddBatch(&pb.SpanBatch{}))
	require.Equal(t, pb.SpanKind_SPAN_KIND_TRUNCATION, p.saved[len(p.saved)-1].Spans[0].Kind)
}

func TestLongCommandIsShortenedToValidText(t *testing.T) {
	name := shortenName(DescribeCommand([]string{"cc", strings.Repeat("é", 1000), "\xff"}))
	require.True(t, utf8.ValidString(name) && strings.HasPrefix(name, "cc é") && strings.HasSuffix(name, "é…"), name)
	require.LessOrEqual(t, len(name), maxNameSize+len("…"))
}

func TestOpenSpansOfADeadNodeEndWhereTheThreadRecovers(t *testing.T) {
	thread, command := pb.SpanKind_SPAN_KIND_THREAD, pb.SpanKind_SPAN_KIND_COMMAND
	var output bytes.Buffer
	require.NoError(t, WriteTimeline(&output, "b-1", []*pb.SpanBatch{
		{Node: "dead", Spans: []*pb.Span{{Id: 1, Kind: thread, Thread: 7, StartUnixUs: 100}, {Id: 2, Kind: command, Thread: 7, StartUnixUs: 110}}},
		{Node: "alive", Spans: []*pb.Span{{Id: 1, Kind: thread, Thread: 7, StartUnixUs: 150}, {Id: 9, EndUnixUs: 160}}},
	}, time.UnixMicro(200)))
	var timeline struct{ TraceEvents []chromeEvent }
	require.NoError(t, json.Unmarshal(output.Bytes(), &timeline))
	var intervals [][2]int64
	for _, event := range timeline.TraceEvents {
		if event.Phase == "X" {
			intervals = append(intervals, [2]int64{event.Time, event.Time + event.Duration})
		}
	}
	require.Equal(t, [][2]int64{{0, 50}, {10, 50}, {50, 100}}, intervals)
}

func BenchmarkRecordSpan(b *testing.B) {
	recorder := NewRecorder(1, func() {})
	for b.Loop() {
		recorder.EndSpan(recorder.StartSpan(pb.SpanKind_SPAN_KIND_THREAD, 1, "src/main.c"), "succeeded")
		if len(recorder.spans) == maxBatchSpanCount {
			recorder.SendNewSpans(func(batch *pb.SpanBatch) { _, _ = batch.MarshalVT() })
			recorder.DiscardSpans(recorder.firstSequence + maxBatchSpanCount)
		}
	}
}

func TestSplitTailBoundsSegmentsAndKeepsEveryBatch(t *testing.T) {
	require.Empty(t, SplitTail(&pb.TraceSegment{}))
	tail := &pb.TraceSegment{}
	for range 5 {
		tail.Batches = append(tail.Batches, &pb.SpanBatch{Spans: []*pb.Span{{Detail: strings.Repeat("a", maxSegmentSize/2)}}})
	}
	segments := SplitTail(tail)
	require.Len(t, segments, 3)
	require.True(t, slices.Equal(tail.Batches, slices.Concat(segments[0].Batches, segments[1].Batches, segments[2].Batches)))
}
