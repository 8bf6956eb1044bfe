package coordinator

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"allstop/internal/limits"
	"allstop/internal/pb"
	"allstop/internal/shard"
	"allstop/internal/wakeup"
)

const (
	logFormatVersion = 1
	// Log lines are saved once they have segmentSize bytes, or after logSaveInterval. Until then the
	// event logs of their shards keep them safe.
	segmentSize     = 1 << 20
	maxSegmentSize  = 8 << 20
	logSaveInterval = 10 * time.Second
	logRetryDelay   = 200 * time.Millisecond
	// tailSaveTimeout keeps the log of a stopped build readable while nothing can be saved.
	tailSaveTimeout = 2 * time.Second
	// earlySaveSpacing, times the number of segments, separates the saves that let threads move. The
	// segments that they add to the build's record thus grow with the square root of its duration.
	earlySaveSpacing = 10 * time.Millisecond
)

// buildLog is the build's log: segments that are saved as artifacts, followed by a tail in memory.
type buildLog struct {
	segments []*pb.ArtifactRef
	// lastSegment caches the lines of the last segment for watchers that are nearly up to date.
	lastSegment   []*pb.LogLine
	tail          []*pb.LogLine
	tailSize      int
	totalSize     int64
	earlySaveTime time.Time
	// receivedCounts and savedCounts hold, for each shard, the sequence of its last such line.
	receivedCounts, savedCounts map[uint32]uint64
}

func newBuildLog(record *pb.BuildRecord) buildLog {
	log := buildLog{segments: slices.Clip(record.LogSegments), receivedCounts: map[uint32]uint64{}, savedCounts: map[uint32]uint64{}}
	maps.Copy(log.receivedCounts, record.SavedLineCounts)
	maps.Copy(log.savedCounts, record.SavedLineCounts)
	for _, segment := range record.LogSegments {
		log.totalSize += segment.Size
	}
	return log
}

// appendNewLines appends to lines those of received that are not repetitions.
func (l *buildLog) appendNewLines(lines, received []*pb.LogLine) []*pb.LogLine {
	for _, line := range received {
		if line.Sequence == l.receivedCounts[line.Shard]+1 {
			l.receivedCounts[line.Shard]++
			lines = append(lines, line)
		}
	}
	return lines
}

func (c *Coordinator) publishLines(lines []*pb.LogLine) {
	c.mu.Lock()
	defer c.mu.Unlock()
	log := &c.log
	log.tail = append(log.tail, lines...)
	for _, line := range lines {
		log.tailSize += shard.GetLineSize(line.Text)
		log.totalSize += int64(shard.GetLineSize(line.Text))
	}
	if log.tailSize >= segmentSize {
		c.logSignal.NotifyReceiver()
	}
	if log.totalSize > limits.BuildLogSize {
		reason := fmt.Sprintf("the build's log has %d bytes; the limit is %d", log.totalSize, limits.BuildLogSize)
		c.decideEndLocked(&pb.BuildEnd{State: pb.BuildState_BUILD_STATE_FAILED, Error: reason})
	}
	c.notifyWatchersLocked()
}

// requestEarlySaveLocked has the tail saved now, unless it is too soon. Placement rounds repeat the request.
func (c *Coordinator) requestEarlySaveLocked(now time.Time) {
	log := &c.log
	if len(log.tail) > 0 && now.Sub(log.earlySaveTime) >= time.Duration(len(log.segments))*earlySaveSpacing {
		log.earlySaveTime = now
		c.logSignal.NotifyReceiver()
	}
}

// awaitSavedTail fixes the order of the lines so far. A successor collects unsaved lines from the shards
// again, and interleaves them differently.
func (c *Coordinator) awaitSavedTail(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, tailSaveTimeout)
	defer cancel()
	for ctx.Err() == nil {
		c.mu.Lock()
		isSaved, changed := len(c.log.tail) == 0, c.changed
		c.mu.Unlock()
		if isSaved {
			return
		}
		c.logSignal.NotifyReceiver()
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

func (c *Coordinator) runLogSaver(ctx context.Context) {
	ticker := time.NewTicker(logSaveInterval)
	defer ticker.Stop()
	for waitForRound(ctx, ticker, c.logSignal) {
		if _, err := c.saveSegment(ctx); err != nil && ctx.Err() == nil {
			slog.Warn("log lines were not saved and will be retried", "build", c.record.Id, "error", err)
		}
	}
}

func (c *Coordinator) saveAllLines(ctx context.Context) error {
	for {
		savedCount, err := c.saveSegment(ctx)
		if err == nil && savedCount == 0 {
			return nil
		}
		if err != nil && !wakeup.SleepFor(ctx, logRetryDelay) {
			return err
		}
	}
}

// saveSegment moves the start of the tail into a segment, and returns the number of its lines.
// Only one goroutine at a time calls it.
func (c *Coordinator) saveSegment(ctx context.Context) (int, error) {
	c.mu.Lock()
	lines, index := c.log.tail, len(c.log.segments)
	c.mu.Unlock()
	count, size, savedCounts := 0, 0, map[uint32]uint64{}
	for ; count < len(lines) && size < maxSegmentSize; count++ {
		size += shard.GetLineSize(lines[count].Text)
		savedCounts[lines[count].Shard] = lines[count].Sequence
	}
	if count == 0 {
		return 0, nil
	}
	ref, err := writeMessage(ctx, c.artifacts, c.record.Id, &pb.LogSegment{FormatVersion: logFormatVersion, Lines: lines[:count]})
	if err != nil {
		return 0, err
	}
	// An update that was abandoned halfway could still be applied after its replacement.
	if _, err := c.updateBuild(c.done, &pb.BuildUpdate{LogSegment: ref, LogSegmentIndex: uint32(index), SavedLineCounts: savedCounts}); err != nil {
		return 0, err
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	log := &c.log
	log.segments, log.lastSegment = append(log.segments, ref), lines[:count]
	log.tail, log.tailSize = slices.Clone(log.tail[count:]), log.tailSize-size
	if log.tailSize >= segmentSize {
		c.logSignal.NotifyReceiver()
	}
	maps.Copy(log.savedCounts, savedCounts)
	for id := range savedCounts {
		c.acknowledgeLinesLocked(id)
	}
	c.notifyWatchersLocked()
	return count, nil
}

func (c *Coordinator) acknowledgeLinesLocked(shardID uint32) {
	if count := c.log.savedCounts[shardID]; count > 0 {
		acknowledgement := &pb.LogAcknowledgement{Shard: shardID, SavedLineCount: count}
		c.sendFrame(c.shards[shardID].Current.GetOwner().GetName(),
			&pb.ControllerFrame{Kind: &pb.ControllerFrame_LogAcknowledgement{LogAcknowledgement: acknowledgement}})
	}
}
