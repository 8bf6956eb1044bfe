// Package trace collects the timeline of a build: the spans of its threads, commands and epochs.
//
// A node's Recorder keeps each record until the coordinator's Collector has saved it, and sends it
// again on a new node session, so the spans of nodes survive a coordinator failover. Spans bypass
// the event logs: those that a node had not sent when it died are lost. WriteTimeline merges the
// records, which may be repeated or lack their end, and renders them. A Monitor follows them as they arrive.
//
// The package has no I/O, and its types are not safe for concurrent use.
package trace

import (
	"slices"
	"strings"
	"time"

	"allstop/internal/limits"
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
	// isSendDue is set from a call of scheduleSend until the records are sent.
	isSendDue    bool
	scheduleSend func()
	// diagnosticSize counts towards limits.TraceDiagnosticSize.
	diagnosticSize int
}

// NewRecorder returns a recorder that calls scheduleSend when it starts to have unsent records.
// firstSequence must exceed the sequences of all earlier recorders of the build on the node.
func NewRecorder(firstSequence uint64, scheduleSend func()) *Recorder {
	return &Recorder{firstSequence: firstSequence, scheduleSend: scheduleSend}
}

// StartSpan opens a span. It returns nil, which EndSpan accepts, if too many records are unsaved.
func (r *Recorder) StartSpan(kind pb.SpanKind, thread uint32, name string) *pb.Span {
	defer r.requestSend()
	return r.addSpan(&pb.Span{Kind: kind, Thread: thread, Name: shortenName(name), StartUnixUs: time.Now().UnixMicro()})
}

// StartThreadSpan is StartSpan for a thread's time on this node.
func (r *Recorder) StartThreadSpan(thread *pb.ThreadInfo) *pb.Span {
	span := r.StartSpan(pb.SpanKind_SPAN_KIND_THREAD, thread.Id, thread.Name)
	if span != nil {
		span.SourceThread = thread.Parent
	}
	return span
}

// AddDiagnostic records a warning, a failure or a retry. text must be valid UTF-8.
func (r *Recorder) AddDiagnostic(kind pb.SpanKind, thread *pb.ThreadInfo, attempt uint32, text string) {
	if span := r.StartSpan(kind, thread.Id, thread.Name); span != nil {
		span.EndUnixUs, span.Attempt, span.Detail = span.StartUnixUs, attempt, text
		r.diagnosticSize += limitDiagnostic(span, limits.TraceDiagnosticSize-r.diagnosticSize)
	}
}

// AddWakeup records that source ended a wait of thread. The record causes no frame, and leaves with the next one.
func (r *Recorder) AddWakeup(thread, source uint32, timeUnixUs int64) {
	r.addSpan(&pb.Span{Kind: pb.SpanKind_SPAN_KIND_WAKEUP, Thread: thread, SourceThread: source, StartUnixUs: timeUnixUs, EndUnixUs: timeUnixUs})
}

// addSpan gives span its id. It returns nil if too many records are unsaved.
func (r *Recorder) addSpan(span *pb.Span) *pb.Span {
	span.Id = r.firstSequence + uint64(len(r.spans))
	wasTruncated := r.isTruncated
	if r.isTruncated = len(r.spans) >= maxUnsavedSpanCount; !r.isTruncated {
		r.spans = append(r.spans, span)
		return span
	}
	if !wasTruncated {
		r.spans = append(r.spans, &pb.Span{Id: span.Id, Kind: pb.SpanKind_SPAN_KIND_TRUNCATION, StartUnixUs: span.StartUnixUs, EndUnixUs: span.StartUnixUs})
	}
	return nil
}

// EndSpan ends span, unless it has ended.
func (r *Recorder) EndSpan(span *pb.Span, detail string) {
	if span == nil || span.EndUnixUs != 0 {
		return
	}
	span.EndUnixUs, span.Detail = time.Now().UnixMicro(), detail
	if wasSent := span.Id < r.firstSequence+uint64(r.sentCount); wasSent {
		r.spans = append(r.spans, &pb.Span{Id: span.Id, EndUnixUs: span.EndUnixUs, Detail: detail})
		r.requestSend()
	}
}

func (r *Recorder) requestSend() {
	if !r.isSendDue && len(r.spans) > r.sentCount {
		r.isSendDue = true
		r.scheduleSend()
	}
}

// SendNewSpans passes the unsent records to send, which must not keep the batch. It does nothing if all are wakeups.
func (r *Recorder) SendNewSpans(send func(*pb.SpanBatch)) {
	if r.isSendDue {
		r.sendSpans(r.sentCount, send)
	}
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
	r.sentCount, r.isSendDue = len(r.spans), false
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
