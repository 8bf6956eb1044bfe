package trace

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"allstop/internal/base/pb"
)

// firstProcessID keeps process ids apart from thread ids, since viewers take a thread whose id is that
// of a process for its main thread.
const firstProcessID = 2_000_000_000

// chromeEvent is an event of the Chrome JSON trace format. Times are in microseconds.
type chromeEvent struct {
	Phase     string            `json:"ph"`
	Category  string            `json:"cat,omitempty"`
	Name      string            `json:"name"`
	ProcessID int               `json:"pid"`
	ThreadID  int               `json:"tid"`
	Time      int64             `json:"ts"`
	Duration  int64             `json:"dur"`
	Arguments map[string]string `json:"args,omitempty"`
}

// WriteTimeline writes batches, in the order of their collection, in the Chrome JSON trace format.
// Each node is a process, as is the coordinator, which is called title. Open spans end at endTime.
func WriteTimeline(output io.Writer, title string, batches []*pb.SpanBatch, endTime time.Time) error {
	// The writer keeps its first error, which Flush returns.
	writer := bufio.NewWriter(output)
	separator := ""
	writeEvent := func(event chromeEvent) {
		encoded, _ := json.Marshal(event)
		_, _ = writer.WriteString(separator + "\n" + string(encoded))
		separator = ","
	}
	_, _ = writer.WriteString(`{"displayTimeUnit":"ms","traceEvents":[`)

	spans := mergeSpans(batches, endTime.UnixMicro())
	processIDs := map[string]int{}
	for _, span := range spans {
		processIDs[string(span.node)] = 0
	}
	for index, node := range slices.Sorted(maps.Keys(processIDs)) {
		id := firstProcessID + index
		processIDs[node] = id
		writeEvent(chromeEvent{Phase: "M", Name: "process_name", ProcessID: id, ThreadID: id, Arguments: map[string]string{"name": cmp.Or(node, title)}})
	}
	namedTracks := map[track]bool{}
	for _, span := range spans {
		event := span.newEvent(processIDs[string(span.node)], spans[0].StartUnixUs)
		if name := span.getTrackName(); name != "" && !namedTracks[span.getTrack()] {
			namedTracks[span.getTrack()] = true
			writeEvent(chromeEvent{Phase: "M", Name: "thread_name", ProcessID: event.ProcessID, ThreadID: event.ThreadID, Arguments: map[string]string{"name": name}})
		}
		writeEvent(event)
	}
	_, _ = writer.WriteString("\n]}\n")
	return writer.Flush()
}

func (s mergedSpan) newEvent(processID int, originUnixUs int64) chromeEvent {
	event := chromeEvent{
		Phase: "X", Category: strings.ToLower(strings.TrimPrefix(s.Kind.String(), "SPAN_KIND_")), Name: s.Name,
		ProcessID: processID, ThreadID: cmp.Or(int(s.getTrack().thread), processID), Time: s.StartUnixUs - originUnixUs, Duration: s.EndUnixUs - s.StartUnixUs,
	}
	if s.Kind == pb.SpanKind_SPAN_KIND_TRUNCATION {
		event.Phase, event.Name = "i", "spans are missing, because of a size limit or a failure at the end of the build"
	}
	if s.Kind == pb.SpanKind_SPAN_KIND_NODE_LOSS {
		event.Phase, event.Name = "i", s.Name+" has failed: its last spans may be missing"
	}
	if isDiagnostic(s.Span) {
		event.Phase, event.Name = "i", event.Category
	}
	if s.Detail != "" {
		event.Arguments = map[string]string{"detail": s.Detail}
	}
	return event
}

func (s mergedSpan) getTrackName() string {
	switch s.Kind {
	case pb.SpanKind_SPAN_KIND_THREAD:
		return s.Name
	case pb.SpanKind_SPAN_KIND_EPOCH:
		return "epochs"
	case pb.SpanKind_SPAN_KIND_REGENERATION:
		return fmt.Sprint("regenerations for thread ", s.Thread)
	}
	return ""
}
