// Package trace collects the timeline of a build: the spans of its threads, commands and epochs.
//
// A node's Recorder keeps each record until the coordinator's Collector has saved it, and sends it
// again on a new node session, so the spans of nodes survive a coordinator failover. Spans bypass
// the event logs: those that a node had not sent when it died are lost. WriteTimeline merges the
// records, which may be repeated or lack their end, and renders them.
//
// The package has no I/O, and its types are not safe for concurrent use.
package trace

import (
	"slices"
	"strings"
	"time"

	"allstop/internal/pb"
)

const (
	// maxUnsavedSpanCount bounds a Recorder's memory while no coordinator saves its records.
	maxUnsavedSpanCount = 100_000
	// maxBatchSpanCount keeps a frame under about 1 MiB.
	maxBatchSpanCount = 4000
	maxNameSize       = 200
)

// Recorder holds the records of one build on one node.
type Recorder struct {
	// spans[0] has firstSequence. The first sentCount of them have been sent.
	spans         []*pb.Span
	firstSequence uint64
	sentCount     int
	isTruncated   bool
	scheduleSend  func()
}

// NewRecorder returns a recorder that calls scheduleSend when it starts to have unsent records.
// firstSequence must exceed the sequences of all earlier recorders of the build on the node.
func NewRecorder(firstSequence uint64, scheduleSend func()) *Recorder {
	return &Recorder{firstSequence: firstSequence, scheduleSend: scheduleSend}
}

// StartSpan opens a span. It returns nil, which EndSpan accepts, if too many records are unsaved.
func (r *Recorder) StartSpan(kind pb.SpanKind, thread uint32, name string) *pb.Span {
	id, now := r.firstSequence+uint64(len(r.spans)), time.Now().UnixMicro()
	if len(r.spans) >= maxUnsavedSpanCount {
		if !r.isTruncated {
			r.isTruncated = true
			r.appendSpan(&pb.Span{Id: id, Kind: pb.SpanKind_SPAN_KIND_TRUNCATION, StartUnixUs: now, EndUnixUs: now})
		}
		return nil
	}
	r.isTruncated = false
	span := &pb.Span{Id: id, Kind: kind, Thread: thread, Name: shortenName(name), StartUnixUs: now}
	r.appendSpan(span)
	return span
}

// EndSpan ends span, unless it has ended.
func (r *Recorder) EndSpan(span *pb.Span, detail string) {
	if span == nil || span.EndUnixUs != 0 {
		return
	}
	span.EndUnixUs, span.Detail = time.Now().UnixMicro(), detail
	if wasSent := span.Id < r.firstSequence+uint64(r.sentCount); wasSent {
		r.appendSpan(&pb.Span{Id: span.Id, EndUnixUs: span.EndUnixUs, Detail: detail})
	}
}

func (r *Recorder) appendSpan(span *pb.Span) {
	if r.spans = append(r.spans, span); len(r.spans) == r.sentCount+1 {
		r.scheduleSend()
	}
}

// SendNewSpans passes the unsent records to send, which must not keep the batch.
func (r *Recorder) SendNewSpans(send func(*pb.SpanBatch)) {
	r.sendSpans(r.sentCount, send)
}

// SendUnsavedSpans is SendNewSpans for a coordinator that may have none of the unsaved records.
func (r *Recorder) SendUnsavedSpans(send func(*pb.SpanBatch)) {
	r.sendSpans(0, send)
}

func (r *Recorder) sendSpans(startIndex int, send func(*pb.SpanBatch)) {
	sequence := r.firstSequence + uint64(startIndex)
	for spans := range slices.Chunk(r.spans[startIndex:], maxBatchSpanCount) {
		send(&pb.SpanBatch{FirstSequence: sequence, Spans: spans})
		sequence += uint64(len(spans))
	}
	r.sentCount = len(r.spans)
}

// DiscardSpans drops the sent records with a sequence below limit, which the coordinator has saved.
func (r *Recorder) DiscardSpans(limit uint64) {
	if limit <= r.firstSequence {
		return
	}
	count := int(min(limit-r.firstSequence, uint64(r.sentCount)))
	r.spans = slices.Clone(r.spans[count:])
	r.firstSequence += uint64(count)
	r.sentCount -= count
}

// DescribeCommand returns the name of a span for argv.
func DescribeCommand(argv []string) string {
	var name strings.Builder
	for _, argument := range argv {
		if name.Len() > maxNameSize {
			break
		}
		name.WriteString(" " + argument[:min(len(argument), maxNameSize+1)])
	}
	return strings.TrimPrefix(name.String(), " ")
}

func shortenName(name string) string {
	if len(name) > maxNameSize {
		name = name[:maxNameSize] + "…"
	}
	return strings.ToValidUTF8(name, "")
}
