package debugserver

import (
	"slices"

	"allstop/internal/base/pb"
	"allstop/internal/net/transport"
)

// maxHeldLogpointCount bounds the logpoint outputs that wait for a resume; later ones are dropped.
const maxHeldLogpointCount = 1024

// heldOutput holds log lines and logpoint outputs from the publication of a stop until its end.
// The limit on a build's log bounds the held lines.
type heldOutput struct {
	isHolding     bool
	heldLines     []*pb.LogLine
	heldLogpoints []*pb.LogpointOutput
	// unsentLines are in the log, but have not gone to the sessions.
	unsentLines []*pb.LogLine
	// publishedLineCounts holds, for each shard, the sequence of the last line that went to the sessions. It also covers
	// lines that an earlier term published before the open stop, which are not held when the nodes send them again.
	publishedLineCounts map[uint32]uint64
}

// AdmitLines returns those of lines that join the build's log now. The others follow in Effects.Lines when the stop ends.
func (s *Server) AdmitLines(lines []*pb.LogLine) (admitted []*pb.LogLine) {
	for _, line := range lines {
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

// AdmitLogpointOutput sends output to the session of its breakpoint: now, or when the published stop ends.
func (s *Server) AdmitLogpointOutput(output *pb.LogpointOutput) {
	if s.output.isHolding {
		if len(s.output.heldLogpoints) < maxHeldLogpointCount {
			s.output.heldLogpoints = append(s.output.heldLogpoints, output)
		}
	} else if breakpoint := s.breakpoints[output.BreakpointId]; breakpoint != nil {
		s.enqueueEvent(breakpoint.session, &pb.DebugEvent{Kind: &pb.DebugEvent_LogpointOutput{LogpointOutput: output}})
	}
}

func (s *Server) releaseOutput() {
	lines, logpoints := s.output.heldLines, s.output.heldLogpoints
	s.output.isHolding, s.output.heldLines, s.output.heldLogpoints = false, nil, nil
	s.output.unsentLines, s.effects.Lines = append(s.output.unsentLines, lines...), append(s.effects.Lines, lines...)
	for _, output := range logpoints {
		s.AdmitLogpointOutput(output)
	}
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
	if len(s.sessions) == 0 {
		return
	}
	for _, batch := range transport.SplitBatches(unsent, transport.BatchSize) {
		event := &pb.DebugEvent{Kind: &pb.DebugEvent_Logs{Logs: &pb.LogSegment{Lines: batch}}}
		for _, session := range s.sessions {
			if session.stream != nil && session.stream.carriesLogs {
				s.enqueueEvent(session, event)
			}
		}
	}
}
