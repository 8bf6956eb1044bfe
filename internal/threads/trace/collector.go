package trace

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
)

const (
	// FormatVersion is that of a saved segment.
	FormatVersion = 1
	// segmentOverhead counts each segment against limits.TraceSize, which thereby bounds their number too.
	segmentOverhead = 4 << 10
	// fullSegmentSize is the size of unsaved records at which a segment is due.
	fullSegmentSize = 1 << 20
	// MaxSegmentSize ends a segment. A node holds all of a segment in memory twice while it receives it.
	MaxSegmentSize = 2 << 20
	// maxJoinedSpanCount keeps a joined batch under about 1 MiB.
	maxJoinedSpanCount = 4000
)

// Collector holds a build's trace on its coordinator: saved segments, followed by a tail in memory.
type Collector struct {
	segments            []*pb.ArtifactRef
	tail                []*pb.SpanBatch
	savedSize, tailSize int
	// lastSegment has the batches of the last segment, unless a predecessor saved that.
	lastSegment []*pb.SpanBatch
	// diagnosticSize counts towards limits.TraceDiagnosticSize.
	diagnosticSize int
	// sequenceLimits holds, for each shard, the sequence after that of its last record.
	sequenceLimits map[uint32]uint64
	isTruncated    bool
}

// NewCollector returns a collector that continues the trace in segments.
func NewCollector(segments []*pb.ArtifactRef) *Collector {
	c := &Collector{segments: slices.Clip(segments), sequenceLimits: map[uint32]uint64{}}
	for _, segment := range segments {
		c.savedSize += int(segment.Size) + segmentOverhead
	}
	return c
}

// AddShardSpans takes ownership of the spans in events, and keeps those that are next in their shard's sequence. It returns
// false once the trace has reached limits.TraceSize; the shard may then discard them.
func (c *Collector) AddShardSpans(events *pb.ShardEvents) bool {
	sequence := max(c.sequenceLimits[events.Shard], events.SavedSpanCount)
	// A shard has a batch for each command and thread, so joining them saves much of the trace's size.
	var joined []*pb.SpanBatch
	for _, batch := range events.Spans {
		if batch.FirstSequence != sequence {
			continue
		}
		batch.Shard, sequence = events.Shard, GetSequenceLimit(batch)
		for _, span := range batch.Spans {
			c.diagnosticSize += limitDiagnostic(span, limits.TraceDiagnosticSize-c.diagnosticSize)
		}
		if last := len(joined) - 1; last >= 0 && joined[last].Node == batch.Node && len(joined[last].Spans) < maxJoinedSpanCount {
			joined[last].Spans = append(joined[last].Spans, batch.Spans...)
		} else {
			joined = append(joined, batch)
		}
	}
	c.sequenceLimits[events.Shard] = sequence
	for _, batch := range joined {
		c.appendBatch(batch)
	}
	return !c.isTruncated
}

// AddTruncation records that spans may be missing.
func (c *Collector) AddTruncation() { c.appendBatch(NewTruncation(time.Now())) }

// AddDebugEvent records the start or the end of an epoch. It ignores other events.
func (c *Collector) AddDebugEvent(event *pb.DebugEvent) {
	switch kind := event.Kind.(type) {
	case *pb.DebugEvent_Stopped:
		stop := kind.Stopped
		openTimeNs := stop.Timing.GetOpenUnixNs()
		c.appendBatch(&pb.SpanBatch{Spans: []*pb.Span{
			{Id: uint64(2 * stop.Epoch), Kind: pb.SpanKind_SPAN_KIND_EPOCH, Name: fmt.Sprint("epoch ", stop.Epoch), StartUnixUs: openTimeNs / 1000, Detail: describeCause(stop)},
			{
				Id: uint64(2*stop.Epoch + 1), Kind: pb.SpanKind_SPAN_KIND_STOPPING, Name: "stopping", StartUnixUs: openTimeNs / 1000,
				EndUnixUs: (openTimeNs + stop.Timing.GetPublishNs()) / 1000, Detail: "last report from " + string(stop.Timing.GetSlowestNode()),
			},
		}})
	case *pb.DebugEvent_Running:
		c.appendBatch(&pb.SpanBatch{Spans: []*pb.Span{{Id: uint64(2 * kind.Running), EndUnixUs: time.Now().UnixMicro()}}})
	}
}

// AddNodeLoss records that node has been declared dead.
func (c *Collector) AddNodeLoss(node ids.Node) {
	// The time is an id that neither an epoch nor another coordinator uses.
	now := time.Now()
	c.appendBatch(&pb.SpanBatch{Spans: []*pb.Span{
		{Id: uint64(now.UnixNano()), Kind: pb.SpanKind_SPAN_KIND_NODE_LOSS, Name: string(node), StartUnixUs: now.UnixMicro(), EndUnixUs: now.UnixMicro()},
	}})
}

func describeCause(stop *pb.Snapshot) string {
	if len(stop.Hits) == 0 {
		return strings.TrimSuffix("paused by "+stop.PausedBy, " by ")
	}
	hit := stop.Hits[0]
	reason := strings.ToLower(strings.TrimPrefix(hit.Reason.String(), "HIT_REASON_"))
	return fmt.Sprintf("%s in thread %d; hit count %d", reason, hit.Thread, len(stop.Hits))
}

func (c *Collector) appendBatch(batch *pb.SpanBatch) {
	if c.isTruncated {
		return
	}
	size := batch.SizeVT()
	if c.savedSize+c.tailSize+size > limits.TraceSize {
		batch = NewTruncation(time.Now())
		size, c.isTruncated = batch.SizeVT(), true
	}
	c.tail, c.tailSize = append(c.tail, batch), c.tailSize+size
}

// NewTruncation returns the marker for missing records.
func NewTruncation(markerTime time.Time) *pb.SpanBatch {
	return &pb.SpanBatch{Spans: []*pb.Span{{Kind: pb.SpanKind_SPAN_KIND_TRUNCATION, StartUnixUs: markerTime.UnixMicro(), EndUnixUs: markerTime.UnixMicro()}}}
}

// GetLastSegment returns the batches of the last saved segment, or nil if only its artifact has them.
func (c *Collector) GetLastSegment() []*pb.SpanBatch { return c.lastSegment }

// IsSegmentFull reports whether the tail should be saved without delay.
func (c *Collector) IsSegmentFull() bool { return c.tailSize >= fullSegmentSize }

// GetContent returns the saved segments and the tail. Neither changes afterwards.
func (c *Collector) GetContent() ([]*pb.ArtifactRef, *pb.TraceSegment) {
	return c.segments, &pb.TraceSegment{FormatVersion: FormatVersion, Batches: c.tail}
}

// MarkSaved replaces tail, which is a prefix of what GetContent returned, by the artifact that holds it.
func (c *Collector) MarkSaved(tail *pb.TraceSegment, ref *pb.ArtifactRef) {
	for _, batch := range tail.Batches {
		c.tailSize -= batch.SizeVT()
	}
	c.segments, c.tail = append(c.segments, ref), slices.Clone(c.tail[len(tail.Batches):])
	c.savedSize += int(ref.Size) + segmentOverhead
	c.lastSegment = tail.Batches
}

// GetSequenceLimit returns the number of records that the shard of batch has made up to its end.
func GetSequenceLimit(batch *pb.SpanBatch) uint64 {
	return batch.FirstSequence + uint64(len(batch.Spans))
}
