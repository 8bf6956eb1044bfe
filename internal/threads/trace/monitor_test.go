package trace

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
)

func newBatch(node ids.Node, spans ...*pb.Span) []*pb.SpanBatch {
	return []*pb.SpanBatch{{Node: node, Spans: spans}}
}

func TestActivityLeavesOutStopsAndCommandsOfDeadNodes(t *testing.T) {
	monitor := NewMonitor()
	startCommand := func(node ids.Node, timeUnixUs int64) {
		monitor.AddBatches(newBatch(node, &pb.Span{Id: 1, Kind: pb.SpanKind_SPAN_KIND_THREAD, Thread: 2, Name: "a.c", StartUnixUs: timeUnixUs},
			&pb.Span{Id: 2, Kind: pb.SpanKind_SPAN_KIND_COMMAND, Thread: 2, Name: "cc", StartUnixUs: timeUnixUs}))
	}
	startCommand("successor", 100)
	startCommand("dead", 10)
	monitor.AddBatches(newBatch("", &pb.Span{Id: 2, Kind: pb.SpanKind_SPAN_KIND_EPOCH, StartUnixUs: 110, EndUnixUs: 150},
		&pb.Span{Id: 4, Kind: pb.SpanKind_SPAN_KIND_EPOCH, StartUnixUs: 155}))
	expected := Activity{RunningCount: 1, Longest: []Command{{ThreadName: "a.c", Node: "successor", CommandLine: "cc", RunDuration: 15 * time.Microsecond}}}
	require.Equal(t, expected, monitor.GetActivity(time.UnixMicro(1000), 5))

	collector := NewCollector(nil)
	collector.AddNodeLoss("successor")
	_, tail := collector.GetContent()
	monitor.AddBatches(tail.Batches)
	require.Zero(t, monitor.GetActivity(time.UnixMicro(1000), 5))

	startCommand("third", 200)
	monitor.AddBatches([]*pb.SpanBatch{NewTruncation(time.Now())})
	require.Zero(t, monitor.GetActivity(time.UnixMicro(1000), 5))
}

func TestCacheHitCountsOnceIfItArrivesAfterTheLossOfItsNode(t *testing.T) {
	monitor := NewMonitor()
	monitor.AddBatches(newBatch("dead", &pb.Span{Id: 1, Kind: pb.SpanKind_SPAN_KIND_COMMAND_WAIT, Thread: 2}))
	monitor.AddBatches(newBatch("", &pb.Span{Id: 1, Kind: pb.SpanKind_SPAN_KIND_NODE_LOSS, Name: "dead"}))
	for range 2 {
		monitor.AddBatches(newBatch("dead", &pb.Span{Id: 1, EndUnixUs: 1, Detail: CacheHitDetail}))
	}
	_, cacheHitCount := monitor.CountCommands()
	require.Equal(t, 1, cacheHitCount)
}

func TestWarningsDoNotTruncateTheTrace(t *testing.T) {
	collector, text := NewCollector(nil), strings.Repeat("w", limits.DiagnosticSize)
	var span *pb.Span
	for id := range uint64(2 * limits.TraceSize / limits.DiagnosticSize) {
		span = &pb.Span{Id: id, Kind: pb.SpanKind_SPAN_KIND_WARNING, Detail: text}
		require.True(t, collector.AddShardSpans(&pb.ShardEvents{Spans: []*pb.SpanBatch{{Node: "node", FirstSequence: id, Spans: []*pb.Span{span}}}}))
	}
	require.Equal(t, omittedDetail, span.Detail)
}
