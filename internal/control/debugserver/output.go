package debugserver

import (
	"slices"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/net/transport"
	"allstop/internal/threads/shard"
)

// heldOutput holds log lines, and the messages of logpoints among them, from the publication of a stop until its end.
// The limit on a build's log bounds the held lines.
type heldOutput struct {
	isHolding bool
	heldLines []*pb.LogLine
	// logpointSize is as in pb.DebugState.
	logpointSize int64
	// unsentLines are in the log, but have not gone to the sessions.
	unsentLines []*pb.LogLine
	// publishedLineCounts holds, for each shard, the sequence of the last line that went to the sessions. It also covers
	// lines that an earlier term published before the open stop, which are not held when the nodes send them again.
	publishedLineCounts map[uint32]uint64
}

// AdmitLines returns those of lines that join the build's log now. The others follow in Effects.Lines when the stop ends.
func (s *Server) AdmitLines(lines []*pb.LogLine) (admitted []*pb.LogLine) {
	for _, line := range lines {
		if line.LogpointId != 0 {
			s.countLogpointLine(line)
		}
		if s.output.isHolding && !s.output.isPublished(line) {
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

func (s *Server) releaseOutput() {
	s.releaseLines(s.output.heldLines)
	s.output.isHolding, s.output.heldLines = false, nil
}

func (s *Server) releaseLines(lines []*pb.LogLine) {
	s.output.unsentLines, s.effects.Lines = append(s.output.unsentLines, lines...), append(s.effects.Lines, lines...)
}

// releaseReportedLines publishes the held lines that precede the reports of the present revision, as a refresh has admitted them.
func (s *Server) releaseReportedLines() {
	revision := s.GetRevision()
	if revision == nil {
		return
	}
	var reported []*pb.LogLine
	s.output.heldLines = slices.DeleteFunc(s.output.heldLines, func(line *pb.LogLine) bool {
		if int(line.Shard) >= len(revision.Shards) {
			return false
		}
		shown := revision.Shards[line.Shard]
		isReported := shown.State == pb.ThreadState_THREAD_STATE_STOPPED && shown.Report != nil && line.Sequence <= shown.Report.LineCount
		if isReported {
			reported = append(reported, line)
		}
		return isReported
	})
	s.releaseLines(reported)
	s.SendLines(s.output.unsentLines)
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
	for _, session := range s.sessions {
		if session.stream == nil {
			continue
		}
		selected := slices.DeleteFunc(slices.Clone(unsent), func(line *pb.LogLine) bool { return !isLineFor(session, line) })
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
