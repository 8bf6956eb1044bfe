package debugserver

import (
	"allstop/internal/pb"
)

const (
	// batchSize bounds the size of one message of a stream, unless it has a single element.
	batchSize = 1 << 20
	// maxHeldLogpointCount bounds the logpoint outputs that wait for a resume; later ones are dropped.
	maxHeldLogpointCount = 1024
)

// outputGate holds log lines and logpoint outputs from the publication of a stop until its end.
// The limit on a build's log bounds the held lines.
type outputGate struct {
	closed        bool
	heldLines     []*pb.LogLine
	heldLogpoints []*pb.LogpointOutput
	// publishedLineCounts holds, for each shard, the sequence of the last line that went to the sessions. It also covers
	// lines that an earlier term published before the open stop, which are not held when the nodes send them again.
	publishedLineCounts map[uint32]uint64
}

func newOutputGate(state *pb.DebugState, term uint64) outputGate {
	gate := outputGate{closed: term > 1, publishedLineCounts: state.PublishedLineCounts}
	if gate.publishedLineCounts == nil {
		gate.publishedLineCounts = map[uint32]uint64{}
	}
	return gate
}

// AdmitLinesLocked passes lines to Host.AppendLines: now, or when the published stop ends.
func (s *Server) AdmitLinesLocked(lines []*pb.LogLine) {
	if !s.output.closed {
		s.host.AppendLines(lines)
		return
	}
	var repeated []*pb.LogLine
	for _, line := range lines {
		if line.Sequence <= s.output.publishedLineCounts[line.Shard] {
			repeated = append(repeated, line)
		} else {
			s.output.heldLines = append(s.output.heldLines, line)
		}
	}
	s.host.AppendLines(repeated)
}

// AdmitLogpointOutputLocked sends output to the session of its breakpoint: now, or when the published stop ends.
func (s *Server) AdmitLogpointOutputLocked(output *pb.LogpointOutput) {
	if s.output.closed {
		if len(s.output.heldLogpoints) < maxHeldLogpointCount {
			s.output.heldLogpoints = append(s.output.heldLogpoints, output)
		}
	} else if breakpoint := s.breakpoints[output.BreakpointId]; breakpoint != nil {
		s.enqueueLocked(breakpoint.session, &pb.DebugEvent{Kind: &pb.DebugEvent_LogpointOutput{LogpointOutput: output}})
	}
}

func (s *Server) releaseOutputLocked() {
	lines, logpoints := s.output.heldLines, s.output.heldLogpoints
	s.output.closed, s.output.heldLines, s.output.heldLogpoints = false, nil, nil
	s.host.AppendLines(lines)
	for _, output := range logpoints {
		s.AdmitLogpointOutputLocked(output)
	}
}

// SendLinesLocked sends the sessions those of lines that they have not had. A line goes out once it is saved, or with
// the first stop that follows it, because a stop does not wait for Raft.
func (s *Server) SendLinesLocked(lines []*pb.LogLine) {
	counts := s.output.publishedLineCounts
	var unsent []*pb.LogLine
	for _, line := range lines {
		if line.Sequence > counts[line.Shard] {
			counts[line.Shard], unsent = line.Sequence, append(unsent, line)
		}
	}
	if len(s.sessions) == 0 {
		return
	}
	for _, batch := range splitBatches(unsent) {
		event := &pb.DebugEvent{Kind: &pb.DebugEvent_Logs{Logs: &pb.LogSegment{Lines: batch}}}
		for _, session := range s.sessions {
			if session.stream != nil && session.stream.carriesLogs {
				s.enqueueLocked(session, event)
			}
		}
	}
}

func splitBatches(lines []*pb.LogLine) (batches [][]*pb.LogLine) {
	start, size := 0, 0
	for index, line := range lines {
		size += line.SizeVT()
		if size >= batchSize || index == len(lines)-1 {
			batches = append(batches, lines[start:index+1:index+1])
			start, size = index+1, 0
		}
	}
	return batches
}
