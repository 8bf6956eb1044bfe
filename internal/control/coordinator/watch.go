package coordinator

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/pb"
	"allstop/internal/control/eventloop"
	"allstop/internal/store/artifact"
)

// statusInterval is how often a watcher is notified of changed thread counts.
const statusInterval = 200 * time.Millisecond

// WatchBuild serves BuildService.WatchBuild. A slow client only falls behind in the log.
func (c *Coordinator) WatchBuild(ctx context.Context, request *pb.WatchBuildRequest, send func(*pb.BuildProgress) error) error {
	w := newWatcher(c.store, request, send)
	if request.Logs && !request.Follow {
		// The debug server holds lines until it knows whether the build is stopped.
		err := c.debug.WaitForTakeover(ctx)
		if err != nil && c.done.Err() == nil && status.Code(err) != codes.FailedPrecondition {
			return err
		}
	}
	var sent *pb.BuildStatus
	for {
		isOver := c.done.Err() != nil
		// The status is read first, so that the log is complete if the status has a stop or an end.
		var version uint64
		var current *pb.BuildStatus
		var content segmentedList[*pb.SpanBatch]
		var sendsSpans bool
		var heldLines []*pb.LogLine
		c.loop.RunEvent(func() {
			version, current, content = c.progressVersion, c.describeStatus(), c.copyTrace()
			// The spans of a build that is ending wait for its end, so that the client does not show its failure twice.
			sendsSpans = request.Spans && (c.pendingEnd == nil || c.end != nil)
			if request.IncludesHeldLines {
				heldLines = c.debug.ListReportedHeldLines()
			}
		})
		if isOver && current.End == nil {
			return eventloop.ErrStopped
		}
		// If the last lines cannot be saved, the client gets the saved ones, and then saveErr.
		var saveErr error
		if request.Logs {
			if current.End == nil && (!request.Follow || current.State == pb.BuildState_BUILD_STATE_STOPPED) {
				if saveErr = c.waitForSavedLines(ctx); saveErr == nil {
					saveErr = c.debug.WaitForSavedLineCounts(ctx)
				}
			}
			if err := w.sendNewLines(ctx, c.copyLog()); err != nil {
				return err
			}
			if saveErr == nil {
				if err := w.sendLines(heldLines); err != nil {
					return err
				}
			}
		}
		if sendsSpans {
			if err := w.sendNewSpans(ctx, content); err != nil {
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
	w := newWatcher(messageStore{artifacts, record.Id}, request, send)
	if request.Logs {
		if err := w.sendNewLines(ctx, newBuildLog(record)); err != nil {
			return err
		}
	}
	if request.Spans {
		if err := w.sendNewSpans(ctx, segmentedList[*pb.SpanBatch]{segments: record.TraceSegments, tail: getEndedTraceTail(record)}); err != nil {
			return err
		}
	}
	end, err := w.store.loadOutcome(ctx, record.End)
	if err != nil {
		return status.Errorf(getReadErrorCode(err), "read the build's result: %v", err)
	}
	return send(&pb.BuildProgress{Status: describeBuild(record, end)})
}
