package coordinator

import (
	"context"
	"log/slog"
	"time"

	"allstop/internal/artifact"
	"allstop/internal/pb"
	"allstop/internal/trace"
)

// spanReadTimeout bounds how long an unreachable trace segment delays a watcher's log lines and result.
const spanReadTimeout = 3 * time.Second

// traceContent is a build's trace at one moment. lastSegment, unless nil, is the content of the last of segments.
type traceContent struct {
	segments          []*pb.ArtifactRef
	lastSegment, tail []*pb.SpanBatch
}

func (c *Coordinator) copyTrace() traceContent {
	segments, tail := c.trace.GetContent()
	return traceContent{segments, c.trace.GetLastSegment(), tail.Batches}
}

// spanReader sends one client the trace of a build as it grows.
type spanReader struct {
	build     uint64
	artifacts *artifact.Remote
	send      func(*pb.BuildProgress) error
	// The reader has passed segmentCount segments, and batchCount batches after them.
	segmentCount, batchCount int
	// readErr is set once a segment was unreadable. The reader then reads no other.
	readErr error
}

func (r *spanReader) sendNewSpans(ctx context.Context, content traceContent) error {
	for ; r.segmentCount < len(content.segments); r.segmentCount++ {
		// The reader may have passed batches that arrived while the segment was being saved.
		batches := r.readSegment(ctx, content)
		sentCount := min(r.batchCount, len(batches))
		if r.batchCount -= sentCount; r.readErr != nil && batches == nil {
			batches, r.batchCount = []*pb.SpanBatch{trace.NewTruncation()}, 0
		}
		if err := r.sendBatches(batches[sentCount:]); err != nil {
			return err
		}
	}
	batches := content.tail[r.batchCount:]
	r.batchCount = len(content.tail)
	return r.sendBatches(batches)
}

// readSegment returns nil for an unreadable segment, since the build's result does not depend on it.
func (r *spanReader) readSegment(ctx context.Context, content traceContent) []*pb.SpanBatch {
	if content.lastSegment != nil && r.segmentCount == len(content.segments)-1 {
		return content.lastSegment
	}
	if r.readErr == nil {
		var segment *pb.TraceSegment
		if segment, r.readErr = readTraceSegment(ctx, r.artifacts, r.build, content.segments[r.segmentCount], spanReadTimeout); r.readErr == nil {
			return segment.Batches
		}
		slog.Warn("a watcher misses a part of the build's trace", "build", r.build, "error", r.readErr)
	}
	return nil
}

func (r *spanReader) sendBatches(batches []*pb.SpanBatch) error {
	startIndex, size := 0, 0
	for index, batch := range batches {
		if size += batch.SizeVT(); size >= logBatchSize || index == len(batches)-1 {
			if err := r.send(&pb.BuildProgress{Spans: batches[startIndex : index+1]}); err != nil {
				return err
			}
			startIndex, size = index+1, 0
		}
	}
	return nil
}
