package trace

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"allstop/internal/limits"
	"allstop/internal/pb"
)

const (
	// FormatVersion is that of a saved segment.
	FormatVersion = 1
	// segmentOverhead counts each segment against limits.TraceSize, which thereby bounds their number too.
	segmentOverhead = 4 << 10
	// fullSegmentSize is the size of unsaved records at which a segment is due.
	fullSegmentSize = 1 << 20
	// maxSegmentSize ends a segment. A node holds all of a segment in memory twice while it receives it.
	maxSegmentSize = 2 << 20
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
	// sequenceLimits holds, for each node, the sequence after that of its last record.
	sequenceLimits map[string]uint64
	isTruncated    bool
}

// NewCollector returns a collector that continues the trace in segments.
func NewCollector(segments []*pb.ArtifactRef) *Collector {
	c := &Collector{segments: slices.Clip(segments), sequenceLimits: map[string]uint64{}}
	for _, segment := range segments {
		c.savedSize += int(segment.Size) + segmentOverhead
	}
	return c
}

// AddBatch takes ownership of batch and keeps its new records. It returns false once the trace has
// reached limits.TraceSize; the node may then discard them.
func (c *Collector) AddBatch(batch *pb.SpanBatch) bool {
	if limit := c.sequenceLimits[batch.Node]; limit > batch.FirstSequence {
		repeatedCount := min(limit-batch.FirstSequence, uint64(len(batch.Spans)))
		batch.FirstSequence, batch.Spans = batch.FirstSequence+repeatedCount, batch.Spans[repeatedCount:]
	}
	if len(batch.Spans) > 0 {
		c.sequenceLimits[batch.Node] = GetSequenceLimit(batch)
		for _, span := range batch.Spans {
			c.diagnosticSize += limitDiagnostic(span, limits.TraceDiagnosticSize-c.diagnosticSize)
		}
		c.appendBatch(batch)
	}
	return !c.isTruncated
}

// AddDebugEvent records the start or the end of an epoch. It ignores other events.
func (c *Collector) AddDebugEvent(event *pb.DebugEvent) {
	switch kind := event.Kind.(type) {
	case *pb.DebugEvent_Stopped:
		stop := kind.Stopped
		openTimeNs := stop.Timing.GetOpenUnixNs()
		c.appendBatch(&pb.SpanBatch{Spans: []*pb.Span{
			{Id: 2 * stop.Epoch, Kind: pb.SpanKind_SPAN_KIND_EPOCH, Name: fmt.Sprint("epoch ", stop.Epoch), StartUnixUs: openTimeNs / 1000, Detail: describeCause(stop)},
			{
				Id: 2*stop.Epoch + 1, Kind: pb.SpanKind_SPAN_KIND_STOPPING, Name: "stopping", StartUnixUs: openTimeNs / 1000,
				EndUnixUs: (openTimeNs + stop.Timing.GetPublishNs()) / 1000, Detail: "last report from " + stop.Timing.GetSlowestNode(),
			},
		}})
	case *pb.DebugEvent_Running:
		c.appendBatch(&pb.SpanBatch{Spans: []*pb.Span{{Id: 2 * kind.Running, EndUnixUs: time.Now().UnixMicro()}}})
	}
}

// AddNodeLoss records that node has been declared dead.
func (c *Collector) AddNodeLoss(node string) {
	// The time is an id that neither an epoch nor another coordinator uses.
	now := time.Now()
	c.appendBatch(&pb.SpanBatch{Spans: []*pb.Span{
		{Id: uint64(now.UnixNano()), Kind: pb.SpanKind_SPAN_KIND_NODE_LOSS, Name: node, StartUnixUs: now.UnixMicro(), EndUnixUs: now.UnixMicro()},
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
		batch = NewTruncation()
		size, c.isTruncated = batch.SizeVT(), true
	}
	c.tail, c.tailSize = append(c.tail, batch), c.tailSize+size
}

// NewTruncation returns the marker for missing records.
func NewTruncation() *pb.SpanBatch {
	now := time.Now().UnixMicro()
	return &pb.SpanBatch{Spans: []*pb.Span{{Kind: pb.SpanKind_SPAN_KIND_TRUNCATION, StartUnixUs: now, EndUnixUs: now}}}
}

// GetLastSegment returns the batches of the last saved segment, or nil if only its artifact has them.
func (c *Collector) GetLastSegment() []*pb.SpanBatch { return c.lastSegment }

// IsSegmentFull reports whether the tail should be saved without delay.
func (c *Collector) IsSegmentFull() bool { return c.tailSize >= fullSegmentSize }

// GetContent returns the saved segments and the tail. Neither changes afterwards.
func (c *Collector) GetContent() ([]*pb.ArtifactRef, *pb.TraceSegment) {
	return c.segments, &pb.TraceSegment{FormatVersion: FormatVersion, Batches: c.tail}
}

// SplitTail divides the tail from GetContent into segments of about maxSegmentSize.
func SplitTail(tail *pb.TraceSegment) (segments []*pb.TraceSegment) {
	start, size := 0, 0
	for index, batch := range tail.Batches {
		if size += batch.SizeVT(); size >= maxSegmentSize || index == len(tail.Batches)-1 {
			segments = append(segments, &pb.TraceSegment{FormatVersion: FormatVersion, Batches: tail.Batches[start : index+1]})
			start, size = index+1, 0
		}
	}
	return segments
}

// NoteSaved replaces tail, which is a prefix of what GetContent returned, by the artifact that holds it.
func (c *Collector) NoteSaved(tail *pb.TraceSegment, ref *pb.ArtifactRef) {
	for _, batch := range tail.Batches {
		c.tailSize -= batch.SizeVT()
	}
	c.segments, c.tail = append(c.segments, ref), slices.Clone(c.tail[len(tail.Batches):])
	c.savedSize += int(ref.Size) + segmentOverhead
	c.lastSegment = tail.Batches
}

// GetSequenceLimit returns the argument of Recorder.DiscardSpans that discards batch.
func GetSequenceLimit(batch *pb.SpanBatch) uint64 {
	return batch.FirstSequence + uint64(len(batch.Spans))
}
