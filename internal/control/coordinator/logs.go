package coordinator

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/control/eventloop"
	"allstop/internal/threads/shard"
)

const (
	logFormatVersion = 1
	// logSaveSpacing separates two saves, which bounds a build's writes to Raft. The first line after a pause is saved at once.
	logSaveSpacing = 100 * time.Millisecond
	// maxRecordTailSize bounds the lines in the build's record. Beyond it they move to a segment.
	maxRecordTailSize = 128 << 10
	// urgentTailSize ends the pause between saves, before a shard has so many unsaved lines that print waits.
	urgentTailSize = 1 << 20
	// maxEndedTailSize bounds the lines that stay in the record of an ended build if no node stores them.
	maxEndedTailSize = 2 << 20
	maxSegmentSize   = 8 << 20
	logRetryDelay    = 200 * time.Millisecond
	// logSaveTimeout bounds a client's wait for the lines so far to be saved.
	logSaveTimeout = 15 * time.Second
)

// buildLog is the build's log. The start of its tail is saved in the build's record. Watchers see only saved lines, so no
// failure takes back a line that they have had. Until a line is saved, the event log of its shard keeps it.
type buildLog struct {
	segmentedList[*pb.LogLine]
	// savedTailCount is the number of lines of tail that the record holds.
	savedTailCount int
	// tailSize is the stored size of tail. totalSize counts against the limit on the log, and segmentLineSize is its part in segments.
	tailSize                   int
	totalSize, segmentLineSize int64
	// isClosed is set once the log takes no further lines from nodes.
	isClosed bool
	// receivedCounts and savedCounts hold, for each shard, the sequence of its last such line.
	receivedCounts, savedCounts map[uint32]uint64
}

func newBuildLog(record *pb.BuildRecord) buildLog {
	log := buildLog{receivedCounts: maps.Collect(maps.All(record.SavedLineCounts)), savedCounts: maps.Collect(maps.All(record.SavedLineCounts))}
	log.segments = slices.Clip(record.LogSegments)
	log.totalSize, log.segmentLineSize = record.LogSegmentLineSize, record.LogSegmentLineSize
	log.appendLines(record.LogTail.GetLines())
	log.savedTailCount = len(log.tail)
	return log
}

// receiveLines returns those of lines that are not repetitions.
func (l *buildLog) receiveLines(lines []*pb.LogLine) (newLines []*pb.LogLine) {
	for _, line := range lines {
		if !l.isClosed && line.Sequence == l.receivedCounts[line.Shard]+1 {
			l.receivedCounts[line.Shard]++
			newLines = append(newLines, line)
		}
	}
	return newLines
}

// receiveUnsavedLines is receiveLines for all lines that shardID has after its first savedCount. The log lacks
// some of those first ones only after a rollback of the controllers. A notice then replaces them.
func (l *buildLog) receiveUnsavedLines(shardID uint32, node ids.Node, savedCount uint64, lines []*pb.LogLine) (newLines []*pb.LogLine) {
	if receivedCount := l.receivedCounts[shardID]; !l.isClosed && savedCount > receivedCount {
		text := fmt.Sprintf("%d lines are missing here: the controllers were restored to an earlier state", savedCount-receivedCount)
		l.receivedCounts[shardID] = savedCount - 1
		newLines = append(newLines, l.newNotice(shardID, node, text))
	}
	return append(newLines, l.receiveLines(lines)...)
}

// newNotice returns a line of no thread, which follows the received lines of shardID.
func (l *buildLog) newNotice(shardID uint32, node ids.Node, text string) *pb.LogLine {
	l.receivedCounts[shardID]++
	return &pb.LogLine{Shard: shardID, Sequence: l.receivedCounts[shardID], ThreadName: "allstop", Node: node, Text: []byte(text)}
}

func (l *buildLog) appendLines(lines []*pb.LogLine) {
	l.tail = append(l.tail, lines...)
	for _, line := range lines {
		l.tailSize += shard.GetStoredLineSize(line)
		l.totalSize += int64(shard.GetLineSize(line))
	}
}

func (c *Coordinator) appendLines(lines []*pb.LogLine) {
	if len(lines) == 0 {
		return
	}
	c.log.appendLines(lines)
	c.logSignal.NotifyReceiver()
	if c.log.tailSize >= urgentTailSize {
		c.logFlushSignal.NotifyReceiver()
	}
	if printedSize := c.log.totalSize - c.debug.GetLogpointSize(); printedSize > limits.BuildLogSize {
		reason := fmt.Sprintf("the build's log has %d bytes; the limit is %d", printedSize, limits.BuildLogSize)
		c.decideEnd(&pb.BuildEnd{State: pb.BuildState_BUILD_STATE_FAILED, Error: reason})
	}
}

// flushLines returns the unsaved lines, and has them saved without the pause of logSaveSpacing.
func (c *Coordinator) flushLines() []*pb.LogLine {
	unsaved := c.log.tail[c.log.savedTailCount:]
	if len(unsaved) > 0 {
		c.logFlushSignal.NotifyReceiver()
	}
	return unsaved
}

// waitForSavedLines returns nil once the lines so far are saved.
func (c *Coordinator) waitForSavedLines(ctx context.Context) error {
	var unsaved []*pb.LogLine
	c.loop.RunEvent(func() { unsaved = c.flushLines() })
	if len(unsaved) == 0 {
		return nil
	}
	last := unsaved[len(unsaved)-1]
	return c.loop.WaitUntil(ctx, eventloop.Condition{
		IsMet:   func() bool { return c.log.savedCounts[last.Shard] >= last.Sequence },
		Timeout: logSaveTimeout, Reason: fmt.Sprintf("the pool to save the last %d lines of the log", len(unsaved)),
	})
}

// copyLog returns the log for use outside the event loop, which must not read its maps.
func (c *Coordinator) copyLog() (log buildLog) {
	c.loop.RunEvent(func() { log = c.log })
	return log
}

func (c *Coordinator) runLogSaver(ctx context.Context) {
	for c.logSignal.WaitForNotification(ctx, nil) {
		if _, err := c.saveLines(ctx, maxRecordTailSize); err != nil && ctx.Err() == nil {
			slog.Warn("log lines were not saved and will be retried", "build", c.record.Id, "error", err)
			c.logSignal.NotifyReceiver()
		}
		c.logFlushSignal.WaitForNotification(ctx, time.After(logSaveSpacing))
	}
}

// saveAllLines moves the whole tail to segments, since every controller keeps the record of an ended build in memory.
// If no node stores them, a tail that fits stays in the record.
func (c *Coordinator) saveAllLines(ctx context.Context) error {
	for maxTailSize := 0; ; {
		switch savedCount, err := c.saveLines(ctx, maxTailSize); {
		case err == nil && savedCount == 0:
			return nil
		case err == nil:
		case maxTailSize == 0:
			maxTailSize = maxRecordTailSize
		default:
			c.loop.RunEvent(func() { c.waitingReason = "waiting for nodes to store the build's log: " + err.Error() })
			if !wakeup.SleepFor(ctx, logRetryDelay) {
				return err
			}
		}
	}
}

// saveTailInRecord is the last resort of an ending build. It replaces the lines beyond maxEndedTailSize by a notice.
func (c *Coordinator) saveTailInRecord() {
	c.loop.RunEvent(func() {
		log, size := &c.log, 0
		for index, line := range log.tail {
			if size += shard.GetStoredLineSize(line); size > maxEndedTailSize && index >= log.savedTailCount {
				text := fmt.Sprintf("the last %d lines of the log are missing: no node has stored them", len(log.tail)-index)
				log.tail = append(log.tail[:index:index], log.newNotice(line.Shard, line.Node, text))
				break
			}
		}
	})
	_, _ = c.saveLines(c.done, math.MaxInt) // It fails only if the term is over.
}

// saveLines adds the unsaved lines to the record if the tail has at most maxTailSize bytes, and otherwise moves the start
// of the tail into a segment. It returns the number of lines written. Only one goroutine at a time calls it.
func (c *Coordinator) saveLines(ctx context.Context, maxTailSize int) (int, error) {
	log := c.copyLog()
	update := &pb.BuildUpdate{SavedLineCounts: map[uint32]uint64{}}
	content, segmentSize := &pb.LogSegment{FormatVersion: logFormatVersion}, 0
	if log.tailSize <= maxTailSize {
		content.Lines, update.LogTail = log.tail[log.savedTailCount:], content
	} else {
		for ; len(content.Lines) < len(log.tail) && segmentSize < maxSegmentSize; content.Lines = log.tail[:len(content.Lines)+1] {
			segmentSize += shard.GetStoredLineSize(log.tail[len(content.Lines)])
			log.segmentLineSize += int64(shard.GetLineSize(log.tail[len(content.Lines)]))
		}
		ref, err := c.store.writeMessage(ctx, content)
		if err != nil {
			return 0, err
		}
		update.LogSegment, update.LogSegmentIndex, update.LogSegmentLineSize = ref, uint32(len(log.segments)), log.segmentLineSize
	}
	if len(content.Lines) == 0 {
		return 0, nil
	}
	for _, line := range content.Lines {
		update.SavedLineCounts[line.Shard] = line.Sequence
	}
	// An update that was abandoned halfway could still be applied after its replacement.
	if err := c.updateBuild(c.done, update); err != nil {
		return 0, err
	}
	c.loop.RunEvent(func() { c.recordSavedLines(update, content.Lines, segmentSize) })
	return len(content.Lines), nil
}

// recordSavedLines shows the lines that update has saved to the clients, and lets their shards discard them.
func (c *Coordinator) recordSavedLines(update *pb.BuildUpdate, lines []*pb.LogLine, segmentSize int) {
	log := &c.log
	if update.LogSegment == nil {
		log.savedTailCount += len(lines)
	} else {
		log.segments, log.lastSegment, log.segmentLineSize = append(log.segments, update.LogSegment), lines, update.LogSegmentLineSize
		log.tail, log.savedTailCount, log.tailSize = slices.Clone(log.tail[len(lines):]), 0, log.tailSize-segmentSize
	}
	if len(log.tail) > log.savedTailCount {
		c.logSignal.NotifyReceiver()
	}
	for id, count := range update.SavedLineCounts {
		if count > log.savedCounts[id] {
			log.savedCounts[id] = count
			c.acknowledgeLines(ids.Shard(id))
		}
	}
	c.debug.SendLines(lines)
	c.progressVersion++
}

func (c *Coordinator) acknowledgeLines(shardID ids.Shard) {
	if count := c.log.savedCounts[uint32(shardID)]; count > 0 {
		c.sendAcknowledgement(&pb.LogAcknowledgement{Shard: uint32(shardID), SavedLineCount: count})
	}
}

func (c *Coordinator) sendAcknowledgement(saved *pb.LogAcknowledgement) {
	c.sendFrame(&pb.ControllerFrame{Kind: &pb.ControllerFrame_LogAcknowledgement{LogAcknowledgement: saved}}, c.shards[saved.Shard].Current.GetOwner().GetName())
}
