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
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
)

// pipeline connects one recorder to a collector through a model of the shard, and stores the collector's segments.
type pipeline struct {
	recorder  *Recorder
	collector *Collector
	// logged is the whole state of the shard.
	logged                *pb.ShardEvents
	spanCount, savedCount uint64
	saved                 []*pb.SpanBatch
}

func newPipeline() *pipeline {
	return &pipeline{recorder: NewRecorder("node", func() {}), collector: NewCollector(nil), logged: &pb.ShardEvents{}}
}

// logBatch returns the events that carry batch.
func (p *pipeline) logBatch(batch *pb.SpanBatch) *pb.ShardEvents {
	if batch == nil {
		return &pb.ShardEvents{}
	}
	batch.FirstSequence = p.spanCount
	p.logged.Spans, p.spanCount = append(p.logged.Spans, batch), GetSequenceLimit(batch)
	return &pb.ShardEvents{Spans: []*pb.SpanBatch{proto.CloneOf(batch)}}
}

func (p *pipeline) resendState() { p.collector.AddShardSpans(proto.CloneOf(p.logged)) }

func (p *pipeline) saveSegment() {
	_, tail := p.collector.GetContent()
	p.collector.MarkSaved(tail, &pb.ArtifactRef{Size: int64(tail.SizeVT())})
	for _, batch := range tail.Batches {
		p.saved, p.savedCount = append(p.saved, batch), max(p.savedCount, GetSequenceLimit(batch))
	}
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
			"send all": func(*rapid.T) { p.collector.AddShardSpans(p.logBatch(p.recorder.TakeAllSpans())) },
			"send one thread": func(t *rapid.T) {
				p.collector.AddShardSpans(p.logBatch(p.recorder.TakeThreadSpans(rapid.Uint32Max(uint32(len(started))).Draw(t, "thread"))))
			},
			"save": func(*rapid.T) { p.saveSegment() },
			"acknowledge": func(*rapid.T) {
				p.logged.SavedSpanCount = p.savedCount
				p.logged.Spans = slices.DeleteFunc(p.logged.Spans, func(batch *pb.SpanBatch) bool { return batch.FirstSequence < p.savedCount })
			},
			"lose a batch": func(*rapid.T) { p.logBatch(p.recorder.TakeAllSpans()) },
			"reconnect":    func(*rapid.T) { p.resendState() },
			"fail over": func(*rapid.T) {
				segments, _ := p.collector.GetContent()
				p.collector = NewCollector(segments)
			},
		})
		p.collector.AddShardSpans(p.logBatch(p.recorder.TakeAllSpans()))
		p.resendState()
		p.saveSegment()
		merged := mergeSpans(p.saved, 0)
		require.Len(t, merged, len(started))
		for _, span := range merged {
			require.Equal(t, started[span.Thread-1].EndUnixUs == 0, span.Detail == unfinishedDetail)
		}
	})
}

func TestCollectorIsBounded(t *testing.T) {
	p, name := newPipeline(), strings.Repeat("é", 1000)
	for range 400 {
		for thread := range uint32(1000) {
			p.recorder.EndSpan(p.recorder.StartSpan(pb.SpanKind_SPAN_KIND_COMMAND, thread, name), "")
		}
		p.collector.AddShardSpans(p.logBatch(p.recorder.TakeAllSpans()))
		p.saveSegment()
	}
	require.InDelta(t, limits.TraceSize, p.collector.savedSize, 1<<20)
	require.False(t, p.collector.AddShardSpans(&pb.ShardEvents{}))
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
	recorder := NewRecorder("node", func() {})
	for b.Loop() {
		recorder.EndSpan(recorder.StartSpan(pb.SpanKind_SPAN_KIND_THREAD, 1, "src/main.c"), "succeeded")
		_, _ = recorder.TakeThreadSpans(1).MarshalVT()
	}
}
