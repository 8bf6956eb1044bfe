// Package trace collects the timeline of a build: the spans of its threads, commands and epochs.
//
// A Recorder makes the records of one shard, whose event log keeps them until the coordinator's Collector has
// saved them. WriteTimeline merges the records, which may be repeated after a coordinator failover or lack their
// end, and renders them. A Monitor follows them as they arrive.
//
// The package has no I/O, and its types are not safe for concurrent use.
package trace

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
)

const maxNameSize = 200

// Recorder holds the records of one shard on one node until they are taken into its event log.
type Recorder struct {
	node ids.Node
	// lastID starts at a random number, so that the recorders of a node do not share ids.
	lastID uint64
	// records is keyed by thread.
	records       map[uint32][]*pb.Span
	scheduleFlush func()
	// diagnosticSize counts towards limits.TraceDiagnosticSize.
	diagnosticSize int
}

// NewRecorder returns a recorder that calls scheduleFlush for each new record.
func NewRecorder(node ids.Node, scheduleFlush func()) *Recorder {
	return &Recorder{node: node, lastID: rand.Uint64N(1 << 62), records: map[uint32][]*pb.Span{}, scheduleFlush: scheduleFlush}
}

// StartSpan opens a span.
func (r *Recorder) StartSpan(kind pb.SpanKind, thread uint32, name string) *pb.Span {
	r.lastID++
	span := &pb.Span{Id: r.lastID, Kind: kind, Thread: thread, Name: shortenName(name), StartUnixUs: time.Now().UnixMicro()}
	r.addRecord(thread, span)
	return span
}

// StartThreadSpan is StartSpan for a thread's time on this node.
func (r *Recorder) StartThreadSpan(thread *pb.ThreadInfo) *pb.Span {
	span := r.StartSpan(pb.SpanKind_SPAN_KIND_THREAD, thread.Id, thread.Name)
	span.SourceThread = thread.Parent
	return span
}

// AddDiagnostic records a warning, a failure or a retry. text must be valid UTF-8.
func (r *Recorder) AddDiagnostic(kind pb.SpanKind, thread *pb.ThreadImage, text string) {
	span := r.StartSpan(kind, thread.Info.Id, thread.Info.Name)
	span.EndUnixUs, span.Attempt, span.Detail, span.IsLastCommandOnClient = span.StartUnixUs, thread.Attempt, text, thread.IsLastCommandOnClient
	r.diagnosticSize += limitDiagnostic(span, limits.TraceDiagnosticSize-r.diagnosticSize)
}

// AddWakeup records that source ended a wait of thread.
func (r *Recorder) AddWakeup(thread, source uint32, timeUnixUs int64) {
	span := r.StartSpan(pb.SpanKind_SPAN_KIND_WAKEUP, thread, "")
	span.SourceThread, span.StartUnixUs, span.EndUnixUs = source, timeUnixUs, timeUnixUs
}

// EndSpan ends span, unless it has ended.
func (r *Recorder) EndSpan(span *pb.Span, detail string) {
	if span.EndUnixUs != 0 {
		return
	}
	span.EndUnixUs, span.Detail = time.Now().UnixMicro(), detail
	if wasTaken := !slices.Contains(r.records[span.Thread], span); wasTaken {
		r.addRecord(span.Thread, &pb.Span{Id: span.Id, EndUnixUs: span.EndUnixUs, Detail: detail})
	}
}

func (r *Recorder) addRecord(thread uint32, record *pb.Span) {
	r.records[thread] = append(r.records[thread], record)
	r.scheduleFlush()
}

// TakeThreadSpans removes the records of thread, and returns them, or nil if there are none.
func (r *Recorder) TakeThreadSpans(thread uint32) *pb.SpanBatch {
	defer delete(r.records, thread)
	return r.newBatch(r.records[thread])
}

// TakeAllSpans is TakeThreadSpans for all threads.
func (r *Recorder) TakeAllSpans() *pb.SpanBatch {
	var all []*pb.Span
	for _, records := range r.records {
		all = append(all, records...)
	}
	r.records = map[uint32][]*pb.Span{}
	return r.newBatch(all)
}

// newBatch copies the open spans among records, which EndSpan will change.
func (r *Recorder) newBatch(records []*pb.Span) *pb.SpanBatch {
	if len(records) == 0 {
		return nil
	}
	for index, record := range records {
		if record.EndUnixUs == 0 {
			records[index] = record.CloneVT()
		}
	}
	return &pb.SpanBatch{Node: r.node, Spans: records}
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
