package debugserver

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/limits"
	"allstop/internal/pb"
	"allstop/internal/wakeup"
)

const (
	// vanishedSessionTimeout is the time that a session without a connection has to return.
	vanishedSessionTimeout = 5 * time.Minute
	maxSessionIDLength     = 128
)

// session is a debug session. It has either a stream or, while it has vanished, an expiry timer.
type session struct {
	// saved is replaced, never mutated.
	saved  *pb.DebugSession
	stream *eventStream
	expiry *time.Timer
	// savedVersion is the version of the debug state that first holds the session.
	savedVersion uint64
}

func (s *session) cancelExpiry() {
	if s.expiry != nil {
		s.expiry.Stop()
		s.expiry = nil
	}
}

// Attach creates a debug session or reconnects to it, and sends its events, the present state first.
func (s *Server) Attach(ctx context.Context, user string, request *pb.AttachRequest, send func(*pb.DebugEvent) error) error {
	session, stream, err := s.openStream(ctx, user, request)
	if err != nil {
		return err
	}
	defer s.closeStream(session, stream)
	return s.forwardEvents(ctx, stream, send)
}

// Detach ends a session, if it exists. After the last one the build resumes, unless it is held.
func (s *Server) Detach(ctx context.Context, user string, request *pb.DetachRequest) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.WaitForTakeoverLocked(ctx); err != nil {
		return err
	}
	session, err := s.findSessionLocked(user, request.Session)
	if status.Code(err) == codes.NotFound {
		return s.waitForSaveLocked(ctx, s.requestSaveLocked())
	} else if err != nil {
		return err
	}
	if request.StayStopped {
		s.machine.HoldStop(user)
	}
	s.log.Info("debug session detached", "user", user, "stay_stopped", request.StayStopped)
	s.removeSessionLocked(session)
	return s.waitForSaveLocked(ctx, s.requestSaveLocked())
}

// Start lets main start, if the build waits for this session.
func (s *Server) Start(ctx context.Context, user string, request *pb.SessionRequest) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.WaitForTakeoverLocked(ctx); err != nil {
		return err
	}
	if _, err := s.findSessionLocked(user, request.Session); err != nil {
		return err
	}
	if request.Session != s.launchSession {
		return nil
	}
	s.machine.StartBuild(time.Now())
	s.flushLocked()
	s.host.HandleStateChange()
	return s.waitForSaveLocked(ctx, s.requestSaveLocked())
}

func (s *Server) openStream(ctx context.Context, user string, request *pb.AttachRequest) (*session, *eventStream, error) {
	if length := len(request.Session); length == 0 || length > maxSessionIDLength {
		return nil, nil, status.Errorf(codes.InvalidArgument, "the session id has %d bytes, expected 1 to %d", length, maxSessionIDLength)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.WaitForTakeoverLocked(ctx); err != nil {
		return nil, nil, err
	}
	session, err := s.findSessionLocked(user, request.Session)
	if status.Code(err) == codes.NotFound {
		session, err = s.createSessionLocked(user, request.Session)
	}
	if err != nil {
		return nil, nil, err
	}
	// A successor keeps a build stopped only for a session that it knows, so none sees a stop before it is saved.
	if err := s.waitForSaveLocked(ctx, session.savedVersion); err != nil {
		return nil, nil, err
	}
	if s.sessions[request.Session] != session {
		return nil, nil, status.Error(codes.Aborted, "the debug session was detached")
	}
	session.cancelExpiry()
	if session.stream != nil {
		session.stream.endStream(errStreamReplaced)
	}
	session.stream = &eventStream{carriesLogs: request.Logs, ready: wakeup.NewSignal()}
	s.enqueueLocked(session, s.describeStateLocked())
	return session, session.stream, nil
}

func (s *Server) closeStream(session *session, stream *eventStream) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if session.stream == stream && s.closeError == nil {
		session.stream = nil
		s.scheduleExpiryLocked(session)
	}
}

func (s *Server) createSessionLocked(user, id string) (*session, error) {
	if len(s.sessions) >= limits.DebugSessionCount {
		return nil, status.Errorf(codes.ResourceExhausted, "the build has %d debug sessions, which is the limit", len(s.sessions))
	}
	s.log.Info("debug session attached", "user", user)
	created := s.addSessionLocked(&pb.DebugSession{Id: id, User: user})
	s.applyBreakpointsLocked()
	s.host.HandleStateChange()
	created.savedVersion = s.requestSaveLocked()
	return created, nil
}

func (s *Server) addSessionLocked(saved *pb.DebugSession) *session {
	added := &session{saved: saved}
	s.sessions[saved.Id] = added
	s.scheduleExpiryLocked(added)
	return added
}

func (s *Server) scheduleExpiryLocked(session *session) {
	var timer *time.Timer
	timer = time.AfterFunc(vanishedSessionTimeout, func() {
		s.applyEvent(func(time.Time) {
			if session.expiry == timer {
				s.expireSessionLocked(session)
			}
		})
	})
	session.expiry = timer
}

// expireSessionLocked cancels a launched build that no other session has taken over, instead of letting it run unattended.
func (s *Server) expireSessionLocked(session *session) {
	s.log.Info("debug session expired", "user", session.saved.User)
	hasOtherDebugger := slices.ContainsFunc(slices.Collect(maps.Keys(s.sessions)), func(id string) bool { return s.sessions[id].stream != nil })
	if session.saved.Id == s.launchSession && s.options.GetCancelOnSessionExpiry() && !hasOtherDebugger {
		s.host.CancelBuild(fmt.Sprintf("the debugger that launched the build has had no connection for %v", vanishedSessionTimeout))
		return
	}
	s.removeSessionLocked(session)
	s.requestSaveLocked()
}

func (s *Server) removeSessionLocked(session *session) {
	session.cancelExpiry()
	if session.stream != nil {
		session.stream.endStream(nil)
		session.stream = nil
	}
	delete(s.sessions, session.saved.Id)
	s.applyBreakpointsLocked()
	if session.saved.Id == s.launchSession {
		s.machine.StartBuild(time.Now())
		s.flushLocked()
	}
	s.host.HandleStateChange()
}

func (s *Server) findSessionLocked(user, id string) (*session, error) {
	session := s.sessions[id]
	if session == nil {
		return nil, status.Error(codes.NotFound, "the debug session does not exist or has expired: attach again")
	}
	if session.saved.User != user {
		return nil, status.Errorf(codes.PermissionDenied, "the debug session belongs to %s, not to %s", session.saved.User, user)
	}
	return session, nil
}

// restoreSessionsLocked adds the saved sessions as vanished ones.
func (s *Server) restoreSessionsLocked(state *pb.DebugState) {
	s.lastBreakpointID = state.LastBreakpointId
	for _, saved := range state.Sessions {
		s.addSessionLocked(saved)
	}
	s.indexBreakpointsLocked()
	for id, breakpoint := range s.breakpoints {
		breakpoint.passCount = state.PassCounts[id]
	}
}

func (s *Server) exportSessionsLocked() *pb.DebugState {
	state := &pb.DebugState{LastBreakpointId: s.lastBreakpointID, PassCounts: map[uint32]uint64{}}
	for _, id := range slices.Sorted(maps.Keys(s.sessions)) {
		state.Sessions = append(state.Sessions, s.sessions[id].saved)
	}
	for id, breakpoint := range s.breakpoints {
		if breakpoint.passCount > 0 {
			state.PassCounts[id] = breakpoint.passCount
		}
	}
	return state
}
