package coordinator

import (
	"context"
	"maps"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/artifact"
	"allstop/internal/eventloop"
	"allstop/internal/pb"
)

const (
	// statusInterval is how often a watcher is notified of changed thread counts.
	statusInterval = 200 * time.Millisecond
	// logBatchSize bounds one message of a watcher's stream, unless it has a single line.
	logBatchSize = 1 << 20
)

// logReader sends one client the lines that it does not have.
type logReader struct {
	build     uint64
	artifacts *artifact.Remote
	send      func(*pb.BuildProgress) error
	// receivedCounts holds, for each shard, the sequence of the last line that the client has.
	receivedCounts map[uint32]uint64
	// The reader has passed segmentCount segments, and tailCount lines after them.
	segmentCount, tailCount int
}

func newLogReader(build uint64, artifacts *artifact.Remote, request *pb.WatchBuildRequest, send func(*pb.BuildProgress) error) *logReader {
	reader := &logReader{build: build, artifacts: artifacts, send: send, receivedCounts: map[uint32]uint64{}}
	maps.Copy(reader.receivedCounts, request.ReceivedLineCounts)
	return reader
}

func (r *logReader) sendNewLines(ctx context.Context, log buildLog) error {
	for ; r.segmentCount < len(log.segments); r.segmentCount, r.tailCount = r.segmentCount+1, 0 {
		lines := log.lastSegment
		if lines == nil || r.segmentCount < len(log.segments)-1 {
			segment := &pb.LogSegment{}
			if err := readMessage(ctx, r.artifacts, r.build, log.segments[r.segmentCount], segment, "log segment", logFormatVersion); err != nil {
				return status.Errorf(getReadErrorCode(err), "read part %d of the build's log: %v", r.segmentCount+1, err)
			}
			lines = segment.Lines
		}
		if err := r.sendLines(lines); err != nil {
			return err
		}
	}
	lines := log.tail[r.tailCount:log.savedTailCount]
	r.tailCount = log.savedTailCount
	return r.sendLines(lines)
}

func (r *logReader) sendLines(lines []*pb.LogLine) error {
	progress, size := &pb.BuildProgress{}, 0
	for index, line := range lines {
		if line.Sequence > r.receivedCounts[line.Shard] {
			r.receivedCounts[line.Shard] = line.Sequence
			progress.Lines, size = append(progress.Lines, line), size+line.SizeVT()
		}
		if size >= logBatchSize || size > 0 && index == len(lines)-1 {
			if err := r.send(progress); err != nil {
				return err
			}
			progress, size = &pb.BuildProgress{}, 0
		}
	}
	return nil
}

// WatchBuild serves BuildService.WatchBuild. A slow client only falls behind in the log.
func (c *Coordinator) WatchBuild(ctx context.Context, request *pb.WatchBuildRequest, send func(*pb.BuildProgress) error) error {
	reader := newLogReader(c.record.Id, c.artifacts, request, send)
	if request.Logs && !request.Follow {
		// The debug server holds lines until it knows whether the build is stopped.
		err := c.debug.WaitForTakeover(ctx)
		if err != nil && c.done.Err() == nil && status.Code(err) != codes.FailedPrecondition {
			return err
		}
	}
	spans := &spanReader{build: c.record.Id, artifacts: c.artifacts, send: send}
	var sent *pb.BuildStatus
	for {
		isOver := c.done.Err() != nil
		// The status is read first, so that the log is complete if the status has a stop or an end.
		var version uint64
		var current *pb.BuildStatus
		var content traceContent
		var sendsSpans bool
		c.loop.RunEvent(func() {
			version, current, content = c.progressVersion, c.describeStatus(), c.copyTrace()
			// The spans of a build that is ending wait for its end, so that the client does not show its failure twice.
			sendsSpans = request.Spans && (c.pendingEnd == nil || c.end != nil)
		})
		if isOver && current.End == nil {
			return eventloop.ErrStopped
		}
		// saveErr follows the lines that are saved.
		var saveErr error
		if request.Logs {
			if current.End == nil && (!request.Follow || current.State == pb.BuildState_BUILD_STATE_STOPPED) {
				saveErr = c.waitForSavedLines(ctx)
			}
			if err := reader.sendNewLines(ctx, c.copyLog()); err != nil {
				return err
			}
		}
		if sendsSpans {
			if err := spans.sendNewSpans(ctx, content); err != nil {
				return err
			}
		}
		if !current.EqualVT(sent) {
			if err := send(&pb.BuildProgress{Status: current}); err != nil {
				return err
			}
			sent = current
		}
		if current.End != nil || !request.Follow {
			return saveErr
		}
		// The next iteration handles a timeout and a stopped loop.
		_ = c.loop.WaitUntil(ctx, eventloop.Condition{IsMet: func() bool { return c.progressVersion != version }, Timeout: statusInterval})
		if ctx.Err() != nil {
			return status.FromContextError(ctx.Err()).Err()
		}
	}
}

// WatchEndedBuild serves BuildService.WatchBuild for a build that has ended.
func WatchEndedBuild(ctx context.Context, record *pb.BuildRecord, artifacts *artifact.Remote, request *pb.WatchBuildRequest, send func(*pb.BuildProgress) error) error {
	if request.Logs {
		if err := newLogReader(record.Id, artifacts, request, send).sendNewLines(ctx, newBuildLog(record)); err != nil {
			return err
		}
	}
	if request.Spans {
		spans := &spanReader{build: record.Id, artifacts: artifacts, send: send}
		if err := spans.sendNewSpans(ctx, traceContent{segments: record.TraceSegments}); err != nil {
			return err
		}
	}
	end, err := loadOutcome(ctx, artifacts, record.Id, record.End)
	if err != nil {
		return status.Errorf(getReadErrorCode(err), "read the build's result: %v", err)
	}
	return send(&pb.BuildProgress{Status: describeBuild(record, end)})
}
