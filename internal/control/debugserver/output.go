package debugserver

import (
	"context"
	"maps"
	"slices"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/net/transport"
	"allstop/internal/threads/shard"
)

// The log is frozen from the announcement of a stop until its end, also across a failover. Three rules make that true:
//
//   - A read of a frozen log waits until its line counts are saved, so a successor knows every count that a client has seen.
//   - A partial stop is announced only once those counts are saved. A successor that finds no saved stop
//     therefore follows at most a complete one, after which no thread has printed.
//   - A successor that continues a saved stop admits no line beyond its counts, and none at all after its own announcement.

// heldOutput holds log lines, and the messages of logpoints among them, during a stop and during a takeover.
// The limit on a build's log bounds the held lines.
type heldOutput struct {
	isHolding bool
	heldLines []*pb.LogLine
	// inheritedLineCounts holds, during a takeover, the line counts at which an earlier term froze the log.
	inheritedLineCounts map[uint32]uint64
	// frozenVersion is the first version of the debug state with the counts at which this term has frozen the log; 0 if it has not.
	frozenVersion uint64
	// logpointSize is as in pb.DebugState.
	logpointSize int64
	// unsentLines are in the log, but have not gone to the sessions.
	unsentLines []*pb.LogLine
	// publishedLineCounts holds, for each shard, the sequence of the last line of the log that went to the sessions.
	publishedLineCounts map[uint32]uint64
}

// AdmitLines returns those of lines that join the build's log now. The others follow in Effects.Lines when the stop ends.
func (s *Server) AdmitLines(lines []*pb.LogLine) (admitted []*pb.LogLine) {
	for _, line := range lines {
		if line.LogpointId != 0 {
			s.countLogpointLine(line)
		}
		if s.output.isHolding && line.Sequence > s.output.inheritedLineCounts[line.Shard] {
			s.output.heldLines = append(s.output.heldLines, line)
		} else {
			admitted = append(admitted, line)
		}
	}
	s.output.unsentLines = append(s.output.unsentLines, admitted...)
	return admitted
}

// HasHeldLines reports whether any line waits for the end of a stop.
func (s *Server) HasHeldLines() bool { return len(s.output.heldLines) > 0 }

func (o *heldOutput) isPublished(line *pb.LogLine) bool {
	return line.Sequence <= o.publishedLineCounts[line.Shard]
}

// GetLogpointSize returns the size of the messages of logpoints in the build's log, which has a limit of its own.
func (s *Server) GetLogpointSize() int64 { return s.output.logpointSize }

func (o *heldOutput) isLogpointLimitReached() bool { return o.logpointSize > limits.LogpointSize }

// countLogpointLine disables all logpoints at their limit, since a debugger must not fail the build.
func (s *Server) countLogpointLine(line *pb.LogLine) {
	wasReached := s.output.isLogpointLimitReached()
	s.output.logpointSize += int64(shard.GetLineSize(line))
	if s.scheduleSave(); s.output.isLogpointLimitReached() && !wasReached {
		s.applyBreakpoints()
		s.broadcastEvent(newNotice("The logpoints of this build have written %d bytes; the limit is %d. They are now disabled.", s.output.logpointSize, limits.LogpointSize))
	}
}

// releaseOutput adds the held lines to the log.
func (s *Server) releaseOutput() {
	o := &s.output
	o.unsentLines, s.effects.Lines = append(o.unsentLines, o.heldLines...), append(s.effects.Lines, o.heldLines...)
	o.isHolding, o.heldLines, o.inheritedLineCounts, o.frozenVersion = false, nil, nil, 0
}

// freezeLog precedes the announcement of each revision. Only this term's first one of a stop has an effect.
func (s *Server) freezeLog() {
	o := &s.output
	if o.frozenVersion != 0 {
		return
	}
	if !s.ContinuesSavedStop() {
		s.releaseOutput()
	}
	s.SendLines(o.unsentLines)
	s.scheduleSave()
	o.isHolding, o.inheritedLineCounts, o.frozenVersion = true, nil, s.saver.version
}

// exportLineCounts returns pb.DebugState.PublishedLineCounts.
func (o *heldOutput) exportLineCounts() map[uint32]uint64 {
	if o.frozenVersion != 0 {
		return maps.Clone(o.publishedLineCounts)
	}
	return o.inheritedLineCounts
}

// WaitForSavedLineCounts returns once a successor would keep the log frozen at its present end, or at once if it is not frozen.
func (s *Server) WaitForSavedLineCounts(ctx context.Context) error {
	var version uint64
	s.loop.RunEvent(func() {
		if !s.isSaved(s.output.frozenVersion) {
			version = s.requestSave()
		}
	})
	if version == 0 {
		return nil
	}
	return s.runAfterSave(ctx, version, doNothing)
}

// ListReportedHeldLines returns the held lines that precede the reports of the present revision. They are those of late nodes,
// which sessions get with that revision, and again once they are in the log.
func (s *Server) ListReportedHeldLines() []*pb.LogLine {
	if !s.HasHeldLines() || !s.IsStopped() {
		return nil
	}
	shards := s.GetRevision().Shards
	return slices.DeleteFunc(slices.Clone(s.output.heldLines), func(line *pb.LogLine) bool {
		return int(line.Shard) >= len(shards) || shards[line.Shard].Report == nil || line.Sequence > shards[line.Shard].Report.LineCount
	})
}

// SendLines sends the sessions those of lines that they have not had. A line goes out once it is saved, or with
// the first stop that follows it, because a stop does not wait for Raft.
func (s *Server) SendLines(lines []*pb.LogLine) {
	var unsent []*pb.LogLine
	for _, line := range lines {
		if !s.output.isPublished(line) {
			s.output.publishedLineCounts[line.Shard], unsent = line.Sequence, append(unsent, line)
		}
	}
	s.output.unsentLines = slices.DeleteFunc(s.output.unsentLines, s.output.isPublished)
	s.enqueueLines(unsent)
}

func (s *Server) enqueueLines(lines []*pb.LogLine) {
	for _, session := range s.sessions {
		if session.stream == nil {
			continue
		}
		selected := slices.DeleteFunc(slices.Clone(lines), func(line *pb.LogLine) bool { return !isLineFor(session, line) })
		for _, batch := range transport.SplitBatches(selected, transport.BatchSize) {
			s.enqueueEvent(session, &pb.DebugEvent{Kind: &pb.DebugEvent_Logs{Logs: &pb.LogSegment{Lines: batch}}})
		}
	}
}

func isLineFor(session *session, line *pb.LogLine) bool {
	if line.LogpointId == 0 {
		return session.stream.carriesLogs
	}
	return session.logpointIDs[line.LogpointId]
}
