package coordinator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc/status"

	"allstop/internal/base/pb"
	"allstop/internal/net/transport"
	"allstop/internal/store/artifact"
	"allstop/internal/threads/trace"
)

// spanReadTimeout bounds how long an unreachable trace segment delays a watcher's log lines and result.
const spanReadTimeout = 3 * time.Second

// segmentedList is a build's log or trace at one moment: segments that are saved as artifacts, followed by a tail in memory.
type segmentedList[Element any] struct {
	segments []*pb.ArtifactRef
	// lastSegment, unless nil, is the content of the last of segments.
	lastSegment, tail []Element
}

// listCursor is the position after segmentCount segments of a segmentedList, and elementCount further elements.
type listCursor struct{ segmentCount, elementCount int }

// sendElements sends the elements after cursor, and advances it. They may have moved from the tail to segments since the last call.
func (l segmentedList[Element]) sendElements(cursor *listCursor, readSegment func(*pb.ArtifactRef) ([]Element, error), send func([]Element) error) (err error) {
	for ; cursor.segmentCount < len(l.segments); cursor.segmentCount++ {
		elements := l.lastSegment
		if elements == nil || cursor.segmentCount < len(l.segments)-1 {
			if elements, err = readSegment(l.segments[cursor.segmentCount]); err != nil {
				return err
			}
		}
		sentCount := min(cursor.elementCount, len(elements))
		cursor.elementCount -= sentCount
		if err := send(elements[sentCount:]); err != nil {
			return err
		}
	}
	elements := l.tail[cursor.elementCount:]
	cursor.elementCount = len(l.tail)
	return send(elements)
}

// watcher sends one client the log and the trace of a build as they grow.
type watcher struct {
	store messageStore
	send  func(*pb.BuildProgress) error
	// receivedCounts holds, for each shard, the sequence of the last line that the client has.
	receivedCounts         map[uint32]uint64
	logCursor, traceCursor listCursor
	logpointIDs            []uint32
	// traceErr is set once a trace segment was unreadable. The watcher then reads no other.
	traceErr error
}

func newWatcher(store messageStore, request *pb.WatchBuildRequest, send func(*pb.BuildProgress) error) *watcher {
	return &watcher{store: store, send: send, logpointIDs: request.LogpointIds, receivedCounts: maps.Collect(maps.All(request.ReceivedLineCounts))}
}

// sendNewLines reports a lost segment and goes on, since neither the later lines nor the build's result depend on it.
func (w *watcher) sendNewLines(ctx context.Context, log buildLog) error {
	readSegment := func(ref *pb.ArtifactRef) ([]*pb.LogLine, error) {
		segment := &pb.LogSegment{}
		err := w.store.readMessage(ctx, ref, segment, "log segment", logFormatVersion)
		if err == nil {
			return segment.Lines, nil
		}
		text := fmt.Sprintf("read part %d of the build's log: %v", w.logCursor.segmentCount+1, err)
		if !errors.Is(err, artifact.ErrLost) {
			return nil, status.Error(getReadErrorCode(err), text)
		}
		// The segment's length is unknown, so the cursor returns to the start of the next one. sendLines omits repetitions.
		w.logCursor.elementCount = 0
		return nil, w.send(&pb.BuildProgress{LogLoss: text})
	}
	log.tail = log.tail[:log.savedTailCount]
	return log.sendElements(&w.logCursor, readSegment, w.sendLines)
}

func (w *watcher) sendLines(lines []*pb.LogLine) error {
	var unsent []*pb.LogLine
	for _, line := range lines {
		if line.Sequence > w.receivedCounts[line.Shard] && (line.LogpointId == 0 || slices.Contains(w.logpointIDs, line.LogpointId)) {
			w.receivedCounts[line.Shard], unsent = line.Sequence, append(unsent, line)
		}
	}
	for _, batch := range transport.SplitBatches(unsent, transport.BatchSize) {
		if err := w.send(&pb.BuildProgress{Lines: batch}); err != nil {
			return err
		}
	}
	return nil
}

// sendNewSpans sends a truncation marker for an unreadable segment, since the build's result does not depend on it.
func (w *watcher) sendNewSpans(ctx context.Context, content segmentedList[*pb.SpanBatch]) error {
	readSegment := func(ref *pb.ArtifactRef) ([]*pb.SpanBatch, error) {
		if w.traceErr == nil {
			ctx, cancel := context.WithTimeout(ctx, spanReadTimeout)
			defer cancel()
			segment := &pb.TraceSegment{}
			if w.traceErr = w.store.readMessage(ctx, ref, segment, "trace segment", trace.FormatVersion); w.traceErr == nil {
				return segment.Batches, nil
			}
			slog.Warn("a watcher misses a part of the build's trace", "build", w.store.build, "error", w.traceErr)
		}
		w.traceCursor.elementCount = 0
		return []*pb.SpanBatch{trace.NewTruncation(time.Now())}, nil
	}
	return content.sendElements(&w.traceCursor, readSegment, w.sendSpans)
}

func (w *watcher) sendSpans(spans []*pb.SpanBatch) error {
	for _, batch := range transport.SplitBatches(spans, transport.BatchSize) {
		if err := w.send(&pb.BuildProgress{Spans: batch}); err != nil {
			return err
		}
	}
	return nil
}
