package coordinator

import (
	"context"
	"log/slog"
	"time"

	"google.golang.org/grpc/status"

	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/net/transport"
	"allstop/internal/store/artifact"
	"allstop/internal/threads/trace"
)

const (
	// traceSaveInterval applies to the records of shards, which keep them until they are saved.
	traceSaveInterval = 30 * time.Second
	// epochSaveDelay keeps the saving of an epoch's span away from the stop and the inspection that
	// follows it. No node has that span, so a crash within the delay loses it.
	epochSaveDelay = time.Second
	// cancelledTraceTimeout bounds how long the last records can delay a kill. Other builds wait until a silent node is declared dead, and longer.
	cancelledTraceTimeout = 2 * time.Second
)

func (c *Coordinator) addSpans(events *pb.ShardEvents) {
	if batches := events.Spans; !c.trace.AddShardSpans(events) && len(batches) > 0 {
		c.sendAcknowledgement(&pb.LogAcknowledgement{Shard: events.Shard, SavedSpanCount: trace.GetSequenceLimit(batches[len(batches)-1])})
	}
	if c.trace.IsSegmentFull() {
		c.traceSignal.NotifyReceiver()
	}
}

func (c *Coordinator) getTraceContent() (segments []*pb.ArtifactRef, tail *pb.TraceSegment) {
	c.loop.RunEvent(func() { segments, tail = c.trace.GetContent() })
	return segments, tail
}

func (c *Coordinator) copyTrace() segmentedList[*pb.SpanBatch] {
	segments, tail := c.trace.GetContent()
	return segmentedList[*pb.SpanBatch]{segments, c.trace.GetLastSegment(), tail.Batches}
}

func (c *Coordinator) runTraceSaver(ctx context.Context) {
	ticks := time.Tick(traceSaveInterval)
	for c.traceSignal.WaitForNotification(ctx, ticks) && wakeup.SleepFor(ctx, epochSaveDelay) {
		if err := c.saveTraceTail(ctx); err != nil && ctx.Err() == nil {
			slog.Warn("trace records were not saved and will be retried", "build", c.record.Id, "error", err)
		}
	}
}

func (c *Coordinator) saveTraceTail(ctx context.Context) error {
	segments, tail := c.getTraceContent()
	for offset, batches := range transport.SplitBatches(tail.Batches, trace.MaxSegmentSize) {
		segment := &pb.TraceSegment{FormatVersion: trace.FormatVersion, Batches: batches}
		if err := c.saveTraceSegment(ctx, len(segments)+offset, segment); err != nil {
			return err
		}
	}
	return nil
}

func (c *Coordinator) saveTraceSegment(ctx context.Context, index int, segment *pb.TraceSegment) error {
	update, err := c.writeTraceSegment(ctx, index, segment)
	if err != nil {
		return err
	}
	// An update that was abandoned halfway could still be applied after its replacement.
	if err := c.updateBuild(c.done, update); err != nil {
		return err
	}
	savedCounts := map[uint32]uint64{}
	for _, batch := range segment.Batches {
		if batch.Node != "" {
			savedCounts[batch.Shard] = trace.GetSequenceLimit(batch)
		}
	}
	c.loop.RunEvent(func() {
		c.trace.MarkSaved(segment, update.TraceSegment)
		for shard, count := range savedCounts {
			c.sendAcknowledgement(&pb.LogAcknowledgement{Shard: shard, SavedSpanCount: count})
		}
	})
	return nil
}

// writeTraceSegment stores segment as an artifact, and returns the update that appends it to the
// build's record at index. That update is empty if segment is, and after an error.
func (c *Coordinator) writeTraceSegment(ctx context.Context, index int, segment *pb.TraceSegment) (update *pb.BuildUpdate, err error) {
	update = &pb.BuildUpdate{TraceSegmentIndex: uint32(index)}
	if len(segment.Batches) > 0 {
		update.TraceSegment, err = c.store.writeMessage(ctx, segment)
	}
	return update, err
}

// writeLastTraceSegment returns the update that completes the trace, and notes a failure in end. The build's end joins
// that update, so the trace adds no write to Raft.
func (c *Coordinator) writeLastTraceSegment(ctx context.Context, end *pb.BuildEnd) *pb.BuildUpdate {
	timeout := failedLogTimeout
	if end.State == pb.BuildState_BUILD_STATE_CANCELLED {
		timeout = cancelledTraceTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	segments, tail := c.getTraceContent()
	update, err := c.writeTraceSegment(ctx, len(segments), tail)
	if end.HasUnsavedSpans = err != nil; end.HasUnsavedSpans {
		slog.Warn("the last trace records of a build were not saved", "build", c.record.Id, "error", err)
	}
	return update
}

// getEndedTraceTail returns what follows the saved segments of an ended build.
func getEndedTraceTail(record *pb.BuildRecord) []*pb.SpanBatch {
	if record.End.GetHasUnsavedSpans() {
		return []*pb.SpanBatch{trace.NewTruncation(time.UnixMilli(record.End.EndTimeUnixMs))}
	}
	return nil
}

// SendTrace serves BuildService.GetTrace.
func (c *Coordinator) SendTrace(ctx context.Context, send func(*pb.TraceSegment) error) error {
	segments, tail := c.getTraceContent()
	if err := SendSavedTrace(ctx, &pb.BuildRecord{Id: c.record.Id, TraceSegments: segments}, c.store.artifacts, send); err != nil {
		return err
	}
	return send(tail)
}

// SendSavedTrace serves BuildService.GetTrace for a build that has no coordinator.
func SendSavedTrace(ctx context.Context, record *pb.BuildRecord, artifacts *artifact.Remote, send func(*pb.TraceSegment) error) error {
	for index, ref := range record.TraceSegments {
		segment := &pb.TraceSegment{}
		if err := (messageStore{artifacts, record.Id}).readMessage(ctx, ref, segment, "trace segment", trace.FormatVersion); err != nil {
			return status.Errorf(getReadErrorCode(err), "read part %d of the build's trace: %v", index+1, err)
		}
		if err := send(segment); err != nil {
			return err
		}
	}
	return send(&pb.TraceSegment{FormatVersion: trace.FormatVersion, Batches: getEndedTraceTail(record)})
}
