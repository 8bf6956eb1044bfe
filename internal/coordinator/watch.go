package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/artifact"
	"allstop/internal/pb"
)

// statusInterval is how often a watcher is notified of changed thread counts.
const statusInterval = 200 * time.Millisecond

// DescribeBuild returns what record alone reports about a build.
func DescribeBuild(record *pb.BuildRecord) *pb.BuildStatus {
	return describeBuild(record, record.End)
}

func describeBuild(record *pb.BuildRecord, end *pb.BuildEnd) *pb.BuildStatus {
	return &pb.BuildStatus{
		Build: record.Id, Name: record.Name, Owner: record.Owner, SubmitTimeUnixMs: record.SubmitTimeUnixMs, Coordinator: record.Coordinator,
		State: cmp.Or(end.GetState(), pb.BuildState_BUILD_STATE_RUNNING), End: end, EndedThreadCount: end.GetThreadCount(),
	}
}

// GetStatus returns the present status of the build.
func (c *Coordinator) GetStatus() *pb.BuildStatus {
	debugState := c.debug.GetState()
	c.mu.Lock()
	defer c.mu.Unlock()
	result := describeBuild(c.record, c.end)
	result.NodeCount, result.FailedThreadCount = uint32(len(c.members)), uint32(len(c.threads.failures))
	if c.end != nil {
		return result
	}
	result.LiveThreadCount, result.EndedThreadCount = uint32(len(c.threads.locations)), uint64(len(c.threads.ended))
	result.Debuggers = debugState.Debuggers
	result.WaitingReason = cmp.Or(c.waitingReason, debugState.WaitingReason)
	switch {
	case debugState.Stopped:
		result.State, result.Epoch = pb.BuildState_BUILD_STATE_STOPPED, debugState.Epoch
		result.StoppedBy, result.StopTimeUnixMs = debugState.StoppedBy, debugState.StopTime.UnixMilli()
	case result.WaitingReason == "" && c.pendingEnd == nil && c.threads.isQuiescent():
		result.WaitingReason = fmt.Sprintf("no thread can make progress; `allstop pause b-%[1]d` and `allstop inspect b-%[1]d` show why", c.record.Id)
	}
	return result
}

// ListThreads returns the threads last known to be alive, sorted by id.
func (c *Coordinator) ListThreads() *pb.ThreadList {
	list := &pb.ThreadList{}
	c.mu.Lock()
	for _, entry := range c.threads.shards {
		list.Threads = slices.AppendSeq(list.Threads, maps.Values(entry.threads))
	}
	c.mu.Unlock()
	slices.SortFunc(list.Threads, func(left, right *pb.ThreadInfo) int { return cmp.Compare(left.Id, right.Id) })
	return list
}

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

func (r *logReader) catchUp(ctx context.Context, log buildLog) error {
	for ; r.segmentCount < len(log.segments); r.segmentCount, r.tailCount = r.segmentCount+1, 0 {
		lines := log.lastSegment
		if lines == nil || r.segmentCount < len(log.segments)-1 {
			var err error
			if lines, err = readSegment(ctx, r.artifacts, r.build, log.segments[r.segmentCount]); err != nil {
				return status.Errorf(codes.DataLoss, "read part %d of the build's log: %v", r.segmentCount+1, err)
			}
		}
		if err := r.sendLines(lines); err != nil {
			return err
		}
	}
	lines := log.tail[r.tailCount:]
	r.tailCount = len(log.tail)
	return r.sendLines(lines)
}

func (r *logReader) sendLines(lines []*pb.LogLine) error {
	progress, size := &pb.BuildProgress{}, 0
	for index, line := range lines {
		if line.Sequence > r.receivedCounts[line.Shard] {
			r.receivedCounts[line.Shard] = line.Sequence
			progress.Lines, size = append(progress.Lines, line), size+line.SizeVT()
		}
		if size >= segmentSize || size > 0 && index == len(lines)-1 {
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
	// recoveryErr follows the lines that exist.
	var recoveryErr error
	if request.Logs && !request.Follow {
		recoveryErr = c.awaitRecoveredLog(ctx)
		if c.debug.GetState().Stopped {
			c.awaitSavedTail(ctx)
		}
	}
	ticker := time.NewTicker(statusInterval)
	defer ticker.Stop()
	var sent *pb.BuildStatus
	for {
		isOver := c.done.Err() != nil
		c.mu.Lock()
		changed := c.changed
		c.mu.Unlock()
		// The status is read first, so that the log is complete if the status has an end.
		current := c.GetStatus()
		if isOver && current.End == nil {
			return getInterruptionError(ctx)
		}
		if request.Logs {
			c.mu.Lock()
			log := c.log
			c.mu.Unlock()
			if err := reader.catchUp(ctx, log); err != nil {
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
			return recoveryErr
		}
		select {
		case <-changed:
		case <-ticker.C:
		case <-c.done.Done():
		case <-ctx.Done():
			return getInterruptionError(ctx)
		}
	}
}

// WatchEndedBuild serves BuildService.WatchBuild for a build that has ended.
func WatchEndedBuild(ctx context.Context, record *pb.BuildRecord, artifacts *artifact.Remote, request *pb.WatchBuildRequest, send func(*pb.BuildProgress) error) error {
	if request.Logs {
		if err := newLogReader(record.Id, artifacts, request, send).catchUp(ctx, buildLog{segments: record.LogSegments}); err != nil {
			return err
		}
	}
	end, err := loadOutcome(ctx, artifacts, record.Id, record.End)
	if err != nil {
		return status.Errorf(codes.DataLoss, "read the build's result: %v", err)
	}
	return send(&pb.BuildProgress{Status: describeBuild(record, end)})
}
