package debugger

import (
	"context"
	"slices"

	"allstop/internal/base/hitcondition"
	"allstop/internal/base/pb"
	"allstop/internal/language/interpreter"
)

// Breakpoints is everything that makes a session stop its build.
type Breakpoints struct {
	// List holds results of ResolveBreakpoint, with ids of the caller's choice. The session keeps the elements.
	List          []*pb.Breakpoint
	StopOnFailure bool
	StopOnEntry   bool
}

// installedBreakpoints is immutable.
type installedBreakpoints struct {
	Breakpoints
	// coordinatorIDs parallels List. It is nil until the coordinator has answered.
	coordinatorIDs []uint32
}

// ResolveBreakpoint returns a copy of breakpoint whose line is that of a statement, or the reason
// why it can never be hit.
func (s *Session) ResolveBreakpoint(breakpoint *pb.Breakpoint) (*pb.Breakpoint, error) {
	if breakpoint.HitCondition != "" {
		if _, err := hitcondition.ParseCondition(breakpoint.HitCondition); err != nil {
			return nil, err
		}
	}
	resolved := breakpoint.CloneVT()
	if resolved.IsNative || IsNativeFunction(s.program, resolved.Function) {
		return s.resolveNativeBreakpoint(resolved)
	}
	if err := resolveTargetBreakpoint(s.program, resolved); err != nil {
		return nil, err
	}
	line, err := interpreter.ResolveBreakpoint(s.program, resolved)
	if err != nil {
		return nil, err
	}
	if resolved.TargetRanges == nil {
		resolved.Line = line
	}
	return resolved, nil
}

// SetBreakpoints replaces all breakpoints of the session, and returns once the reachable nodes honour them.
func (s *Session) SetBreakpoints(ctx context.Context, breakpoints Breakpoints) error {
	s.breakpointMutex.Lock()
	defer s.breakpointMutex.Unlock()
	// An editor repeats its table while it attaches, and each request would wait for all nodes again.
	if installed := s.breakpoints.Load(); s.areBreakpointsConfirmed && installed.StopOnFailure == breakpoints.StopOnFailure &&
		installed.StopOnEntry == breakpoints.StopOnEntry && slices.EqualFunc(installed.List, breakpoints.List, (*pb.Breakpoint).EqualVT) {
		return nil
	}
	breakpoints.List = slices.Clone(breakpoints.List)
	return s.installBreakpointsLocked(ctx, breakpoints)
}

// restoreBreakpoints repeats the last SetBreakpoints, for a coordinator that may not know the session.
func (s *Session) restoreBreakpoints(ctx context.Context) error {
	s.breakpointMutex.Lock()
	defer s.breakpointMutex.Unlock()
	if installed := s.breakpoints.Load(); installed != nil {
		return s.installBreakpointsLocked(ctx, installed.Breakpoints)
	}
	return nil
}

func (s *Session) installBreakpointsLocked(ctx context.Context, breakpoints Breakpoints) error {
	if s.IsPostMortem() {
		installed := &installedBreakpoints{Breakpoints: breakpoints}
		for _, breakpoint := range breakpoints.List {
			installed.coordinatorIDs = append(installed.coordinatorIDs, breakpoint.Id)
		}
		s.breakpoints.Store(installed)
		return nil
	}
	previous := s.breakpoints.Swap(&installedBreakpoints{Breakpoints: breakpoints})
	response, err := callMethod(ctx, s.pool, s.GetBuild(), pb.DebugServiceClient.SetBreakpoints, &pb.SetBreakpointsRequest{
		Build: s.GetBuild(), Session: s.id, Breakpoints: breakpoints.List,
		StopOnFailure: breakpoints.StopOnFailure, StopOnEntry: breakpoints.StopOnEntry,
	})
	if s.areBreakpointsConfirmed = err == nil; err != nil {
		s.breakpoints.Store(previous)
		return err
	}
	s.breakpoints.Store(&installedBreakpoints{Breakpoints: breakpoints, coordinatorIDs: response.Ids})
	for index, breakpoint := range breakpoints.List {
		if id := getElement(response.Ids, uint32(index)); breakpoint.LogMessage != "" && !slices.Contains(s.logpointIDs, id) {
			s.logpointIDs = append(s.logpointIDs, id)
		}
	}
	return nil
}

// listLogpointIDs waits for a request in progress, whose logpoints may already have written messages.
func (s *Session) listLogpointIDs() []uint32 {
	s.breakpointMutex.Lock()
	defer s.breakpointMutex.Unlock()
	return slices.Clone(s.logpointIDs)
}

// ListHitBreakpoints returns this session's breakpoints among those that caused hit, which may be nil.
func (s *Session) ListHitBreakpoints(stop *Stop, hit *pb.Hit) []*pb.Breakpoint {
	installed := s.breakpoints.Load()
	if installed == nil || len(hit.GetBreakpointIds()) == 0 {
		return nil
	}
	var matches []*pb.Breakpoint
	for index, breakpoint := range installed.List {
		// A hit can overtake the answer that names the ids. Its position identifies the breakpoint then.
		if index < len(installed.coordinatorIDs) && slices.Contains(hit.BreakpointIds, installed.coordinatorIDs[index]) ||
			installed.coordinatorIDs == nil && stop.isAtBreakpoint(hit.Thread, breakpoint) {
			matches = append(matches, breakpoint)
		}
	}
	return matches
}

// ListThreadBreakpoints is ListHitBreakpoints for all hits of thread. It lists each breakpoint once.
func (s *Session) ListThreadBreakpoints(stop *Stop, thread uint32) (matches []*pb.Breakpoint) {
	for _, hit := range stop.ListHits(thread) {
		for _, breakpoint := range s.ListHitBreakpoints(stop, hit) {
			if !slices.Contains(matches, breakpoint) {
				matches = append(matches, breakpoint)
			}
		}
	}
	return matches
}

func (s *Stop) isAtBreakpoint(threadID uint32, breakpoint *pb.Breakpoint) bool {
	thread, err := s.GetThread(threadID)
	if err != nil || breakpoint.LogMessage != "" {
		return false
	}
	frame := getElement(thread.Frames, 0)
	return frame.Line == breakpoint.Line && (frame.File == breakpoint.File || frame.Function == breakpoint.Function)
}
