package debugserver

import (
	"fmt"
	"slices"

	"allstop/internal/base/pb"
)

// maxProblemCount bounds the problems that sessions get for one breakpoint, and maxProblemLength the characters of each.
const (
	maxProblemCount  = 5
	maxProblemLength = 1000
)

// publishBreakpointStatus passes status on to the sessions, unless another machine has reported the same.
func (s *Server) publishBreakpointStatus(status *pb.BreakpointStatus) {
	breakpoint := s.breakpoints[status.BreakpointId]
	status.Problem = fmt.Sprintf("%.*s", maxProblemLength, status.Problem)
	if breakpoint != nil && !slices.Contains(breakpoint.problems, status.Problem) && (status.Problem == "" || len(breakpoint.problems) < maxProblemCount) {
		breakpoint.problems = append(breakpoint.problems, status.Problem)
		s.broadcastEvent(&pb.DebugEvent{Kind: &pb.DebugEvent_BreakpointStatus{BreakpointStatus: status}})
	}
}
