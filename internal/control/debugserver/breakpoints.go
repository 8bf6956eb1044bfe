package debugserver

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/hitcondition"
	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/control/eventloop"
)

const (
	// breakpointTimeout bounds the wait for nodes to confirm breakpoints. An attach sets them more than once, and must take under a second.
	breakpointTimeout = 250 * time.Millisecond
)

// activeBreakpoint is a breakpoint of a session, or one of its earlier forms.
type activeBreakpoint struct {
	// hitCondition is zero for a breakpoint without one. Nodes send no hit count request for such a breakpoint.
	hitCondition hitcondition.Condition
	// passCount is the sum of the counts in shardPasses.
	passCount   uint64
	shardPasses map[uint32]*shardPasses
	// dueHitCount is the number of passes up to passCount that meet the condition, less those that were answered so. It is not
	// zero only if the last answers of an earlier term have reached some shards and not others, or passes arrive out of order.
	dueHitCount int64
	// problems has the problem of each status that has been published.
	problems []string
}

// sessionEdit is a session's settings, with the first version of the debug state that holds them.
type sessionEdit struct {
	*pb.DebugSession
	version uint64
}

// SetBreakpoints replaces the session's breakpoints. An unchanged one keeps its id and pass count.
// It returns once they are saved, and each node has either confirmed them or been named in a notice.
func (s *Server) SetBreakpoints(ctx context.Context, user string, request *pb.SetBreakpointsRequest) (*pb.SetBreakpointsResponse, error) {
	if err := validateBreakpoints(request); err != nil {
		return nil, err
	}
	response := &pb.SetBreakpointsResponse{}
	var editor *session
	var edit sessionEdit
	if err := s.runAfterTakeover(ctx, func() (err error) {
		if editor, err = s.findSession(user, request.Session); err != nil {
			return err
		}
		previous := editor.saved
		assigned := s.assignBreakpointIDs(request.Breakpoints, previous.Breakpoints)
		for _, breakpoint := range assigned {
			breakpoint.IsOfOtherUser = user != s.config.Record.Owner
			response.Ids = append(response.Ids, breakpoint.Id)
		}
		editor.saved = &pb.DebugSession{
			Id: request.Session, User: user, Role: previous.Role, Serial: previous.Serial, Groups: previous.Groups,
			StopOnFailure: request.StopOnFailure, StopOnEntry: request.StopOnEntry,
			Breakpoints: assigned, RemovedLogpointIds: listRemovedLogpoints(previous, assigned),
		}
		edit = sessionEdit{editor.saved, s.requestSave()}
		editor.lastEdit = edit
		return nil
	}); err != nil {
		return nil, err
	}
	// No node learns an id before it is saved. A successor would assign it again, and its hits and messages would go to that other breakpoint.
	if err := s.runAfterSave(ctx, edit.version, func() error {
		s.applyEdit(editor, edit)
		return nil
	}); err != nil {
		return nil, err
	}
	// The notice reports a timeout, and the last event any other error.
	_ = s.loop.WaitUntil(ctx, eventloop.Condition{IsMet: func() bool { return s.hasEnded() || s.AreBreakpointsApplied() }, Timeout: breakpointTimeout})
	s.loop.PostEvent(eventloop.Control, s.AnnounceMissingBreakpoints)
	return response, s.runAfterSave(ctx, edit.version, doNothing)
}

func validateBreakpoints(request *pb.SetBreakpointsRequest) error {
	if size := request.SizeVT(); size > limits.BreakpointSetSize {
		return status.Errorf(codes.InvalidArgument, "the %d breakpoints take %d bytes, above the limit of %d", len(request.Breakpoints), size, limits.BreakpointSetSize)
	}
	for index, breakpoint := range request.Breakpoints {
		if (breakpoint.File == "" || breakpoint.Line == 0) && breakpoint.Function == "" {
			return status.Errorf(codes.InvalidArgument, "breakpoint %d has neither a file and line nor a function", index)
		}
		if breakpoint.HitCondition != "" {
			if _, err := hitcondition.ParseCondition(breakpoint.HitCondition); err != nil {
				return status.Error(codes.InvalidArgument, err.Error())
			}
		}
	}
	return nil
}

func (s *Server) assignBreakpointIDs(requested, previous []*pb.Breakpoint) []*pb.Breakpoint {
	type definition struct {
		file, function, condition, hitCondition, logMessage string
		line                                                uint32
		isNative                                            bool
	}
	getDefinition := func(b *pb.Breakpoint) definition {
		return definition{b.File, b.Function, b.Condition, b.HitCondition, b.LogMessage, b.Line, b.IsNative}
	}
	previousIDs := map[definition][]uint32{}
	for _, breakpoint := range previous {
		key := getDefinition(breakpoint)
		previousIDs[key] = append(previousIDs[key], breakpoint.Id)
	}
	assigned := make([]*pb.Breakpoint, len(requested))
	for index, breakpoint := range requested {
		assigned[index] = breakpoint.CloneVT()
		if key := getDefinition(breakpoint); len(previousIDs[key]) > 0 {
			assigned[index].Id, previousIDs[key] = previousIDs[key][0], previousIDs[key][1:]
		} else {
			s.lastBreakpointID++
			assigned[index].Id = s.lastBreakpointID
		}
	}
	linkEarlierForms(assigned, previous)
	return assigned
}

// applyEdit does nothing if edit or a later one has been applied.
func (s *Server) applyEdit(editor *session, edit sessionEdit) {
	if edit.version > editor.applied.version {
		editor.applied = edit
		s.applyBreakpoints()
	}
}

// applySavedEdits follows each save, so that the nodes also get an edit whose request has ended before that.
func (s *Server) applySavedEdits() {
	for _, session := range s.sessions {
		if s.isSaved(session.lastEdit.version) {
			s.applyEdit(session, session.lastEdit)
		}
	}
}

// applyBreakpoints passes a change of the sessions on to the nodes.
func (s *Server) applyBreakpoints() {
	s.indexBreakpoints()
	s.ReplaceBreakpoints(s.mergeBreakpoints(), time.Now())
}

func (s *Server) indexBreakpoints() {
	previous := s.breakpoints
	s.breakpoints = map[uint32]*activeBreakpoint{}
	activateForm := func(id uint32, hitCondition string) {
		if s.breakpoints[id] = previous[id]; s.breakpoints[id] == nil {
			// validateBreakpoints has refused every error but that for an empty condition.
			condition, _ := hitcondition.ParseCondition(hitCondition)
			s.breakpoints[id] = &activeBreakpoint{hitCondition: condition, shardPasses: map[uint32]*shardPasses{}}
		}
	}
	for _, session := range s.sessions {
		for _, breakpoint := range session.applied.Breakpoints {
			for _, form := range breakpoint.EarlierForms {
				activateForm(form.Id, form.HitCondition)
			}
			if activateForm(breakpoint.Id, breakpoint.HitCondition); breakpoint.LogMessage != "" {
				session.logpointIDs[breakpoint.Id] = true
			}
		}
	}
}

func (s *Server) mergeBreakpoints() *pb.BreakpointSet {
	merged := &pb.BreakpointSet{}
	for id, session := range s.sessions {
		merged.Attached = merged.Attached || id != s.options.GetDebugSession() || !s.options.GetNoDebug()
		merged.StopOnFailure = merged.StopOnFailure || session.applied.StopOnFailure
		merged.StopOnEntry = merged.StopOnEntry || session.applied.StopOnEntry
		merged.Breakpoints = append(merged.Breakpoints, session.applied.Breakpoints...)
	}
	if s.output.isLogpointLimitReached() {
		merged.Breakpoints = slices.DeleteFunc(merged.Breakpoints, func(b *pb.Breakpoint) bool { return b.LogMessage != "" })
	}
	slices.SortFunc(merged.Breakpoints, func(a, b *pb.Breakpoint) int { return cmp.Compare(a.Id, b.Id) })
	return merged
}
