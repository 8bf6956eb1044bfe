package debugserver

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/control/eventloop"
	"allstop/internal/control/presence"
	"allstop/internal/net/transport"
)

const maxSessionIDLength = 128

// session is a debug session. It has a stream while its client is connected.
type session struct {
	// saved is replaced, never mutated.
	saved *pb.DebugSession
	// applied has the breakpoints that the nodes get. It lags behind lastEdit until a successor would find that.
	applied, lastEdit sessionEdit
	stream            *eventStream
	presence          *presence.Tracker
	// absence is the last change of presence that a successor is to continue from. It may be nil.
	absence *pb.ClientAbsence
	// resumeNotice names the other user who has just ended the epoch. It is sent after the event for that end.
	resumeNotice *pb.DebugEvent
	// revocationTime is when the session was first found unauthorized, or zero.
	revocationTime time.Time
	// savedVersion is the version of the debug state that first holds the session.
	savedVersion uint64
	// logpointIDs includes the removed logpoints, whose last messages may still be on their way.
	logpointIDs map[uint32]bool
}

// Attach creates a debug session or reconnects to it, and sends its events, the present state first.
func (s *Server) Attach(ctx context.Context, user string, request *pb.AttachRequest, send func(*pb.DebugEvent) error) error {
	if length := len(request.Session); length == 0 || length > maxSessionIDLength {
		return status.Errorf(codes.InvalidArgument, "the session id has %d bytes, expected 1 to %d", length, maxSessionIDLength)
	}
	var attached *session
	if err := s.runAfterTakeover(ctx, func() (err error) {
		if attached, err = s.findSession(user, request.Session); status.Code(err) == codes.NotFound {
			attached, err = s.createSession(user, request.Session)
		}
		if err == nil {
			s.AddShownHits(request.ShownHits)
		}
		if err == nil && (attached.saved.Role != request.Role || attached.saved.Serial != request.Serial) {
			attached.saved = proto.CloneOf(attached.saved)
			attached.saved.Role, attached.saved.Serial, attached.saved.Groups = request.Role, request.Serial, request.Groups
			attached.savedVersion = s.requestSave()
		}
		return err
	}); err != nil {
		return err
	}
	stream := &eventStream{carriesLogs: request.Logs, ready: wakeup.NewSignal()}
	recordEnd := attached.presence.AddConnection()
	defer func() {
		silence := transport.GetCallerSilence(ctx)
		s.loop.PostEvent(eventloop.Control, func() {
			if recordEnd(silence, time.Now()); attached.stream == stream {
				attached.stream = nil
			}
		})
	}()
	// A successor keeps a build stopped only for a saved session, so a session sees no stop before it is saved.
	if err := s.runAfterSave(ctx, attached.savedVersion, func() error { return s.openStream(attached, stream) }); err != nil {
		return err
	}
	locals := &localsSender{server: s, session: attached, stream: stream, user: user, count: request.LocalCount}
	return s.forwardEvents(ctx, stream, func(event *pb.DebugEvent) error {
		locals.startQuery(ctx, event.GetStopped())
		return send(event)
	})
}

// Detach ends a session, if it exists. After the last one the build resumes, unless it is held.
func (s *Server) Detach(ctx context.Context, user string, request *pb.DetachRequest) error {
	return s.saveChange(ctx, func() error {
		session, err := s.findSession(user, request.Session)
		if status.Code(err) == codes.NotFound {
			return nil
		} else if err != nil {
			return err
		}
		if request.StayStopped {
			s.HoldStop(user)
		}
		s.log.Info("debug session detached", "user", user, "stay_stopped", request.StayStopped)
		s.removeSession(session)
		return nil
	})
}

// Start lets main start, if the build waits for this session.
func (s *Server) Start(ctx context.Context, user string, request *pb.SessionRequest) error {
	// Only the launching session changes the state, so no other waits for a save.
	isLauncher, run := request.Session == s.options.GetDebugSession(), s.runAfterTakeover
	if isLauncher {
		run = s.saveChange
	}
	return run(ctx, func() error {
		_, err := s.findSession(user, request.Session)
		if err == nil && isLauncher {
			s.StartBuild(time.Now())
		}
		return err
	})
}

func (s *Server) openStream(session *session, stream *eventStream) error {
	if s.sessions[session.saved.Id] != session {
		return status.Error(codes.Aborted, "the debug session was detached")
	}
	if session.stream != nil {
		session.stream.endStream(errStreamReplaced)
	}
	session.stream = stream
	state := s.describeState()
	state.LineCounts = maps.Clone(s.output.publishedLineCounts)
	s.enqueueEvent(session, state)
	for _, notice := range s.ListStopNotices() {
		s.enqueueEvent(session, newNotice("%s", notice))
	}
	s.sendClientMessages(s.clientMessages...)
	if notice := s.DescribeMissingBreakpoints(); notice != "" {
		s.enqueueEvent(session, newNotice("%s", notice))
	}
	return nil
}

func (s *Server) createSession(user, id string) (*session, error) {
	if len(s.sessions) >= limits.DebugSessionCount {
		return nil, status.Errorf(codes.ResourceExhausted, "the build has %d debug sessions, which is the limit", len(s.sessions))
	}
	s.log.Info("debug session attached", "user", user)
	created := s.addSession(&pb.DebugSession{Id: id, User: user})
	s.applyBreakpoints()
	created.savedVersion = s.requestSave()
	return created, nil
}

func (s *Server) addSession(saved *pb.DebugSession) *session {
	timeouts := presence.Timeouts{Exit: presence.ReconnectionTimeout, Silence: cmp.Or(s.config.MaxClientSilence, presence.DefaultSilenceTimeout)}
	added := &session{saved: saved, applied: sessionEdit{DebugSession: saved}, logpointIDs: map[uint32]bool{}, presence: presence.NewTracker(timeouts, time.Now())}
	for _, id := range saved.RemovedLogpointIds {
		added.logpointIDs[id] = true
	}
	s.sessions[saved.Id] = added
	return added
}

// RecordSuspension notes that a client process of user is suspended, and has not exited.
func (s *Server) RecordSuspension(user string, now time.Time) {
	for _, session := range s.sessions {
		if session.saved.User == user {
			session.presence.RecordSuspension(now)
		}
	}
}

// SaveAbsences lets a successor continue the timeouts of the sessions without a connection. The coordinator calls it periodically.
func (s *Server) SaveAbsences(now time.Time) {
	for _, session := range s.sessions {
		if absence := session.presence.TakeAbsenceChange(now); absence != nil {
			session.absence = absence
			s.scheduleSave()
		}
	}
}

// abandonSession cancels a launched build that no other session has taken over, instead of letting it run unattended.
func (s *Server) abandonSession(session *session, reason string) {
	hasOtherDebugger := slices.ContainsFunc(slices.Collect(maps.Keys(s.sessions)), func(id string) bool { return s.sessions[id].stream != nil })
	if session.saved.Id == s.options.GetDebugSession() && s.options.GetCancelOnSessionExpiry() && !hasOtherDebugger {
		s.effects.CancelReason = "the debugger that launched the build " + reason
		return
	}
	s.removeSession(session)
	s.requestSave()
}

func (s *Server) removeSession(session *session) {
	if session.stream != nil {
		session.stream.endStream(nil)
		session.stream = nil
	}
	delete(s.sessions, session.saved.Id)
	s.applyBreakpoints()
	if session.saved.Id == s.options.GetDebugSession() {
		s.StartBuild(time.Now())
	}
}

func (s *Server) findSession(user, id string) (*session, error) {
	session := s.sessions[id]
	if session == nil {
		return nil, status.Error(codes.NotFound, "the debug session does not exist or has expired: attach again")
	}
	if session.saved.User != user {
		return nil, status.Errorf(codes.PermissionDenied, "the debug session belongs to %s, not to %s", session.saved.User, user)
	}
	return session, nil
}

// restoreSessions adds the saved sessions as disconnected ones.
func (s *Server) restoreSessions(state *pb.DebugState) {
	s.sessions, s.breakpoints, s.lastBreakpointID = map[string]*session{}, nil, state.LastBreakpointId
	for _, saved := range state.Sessions {
		restored := s.addSession(saved)
		restored.absence = state.SessionAbsences[saved.Id]
		restored.presence.ContinueAbsence(restored.absence, time.Now())
	}
	s.indexBreakpoints()
}

func (s *Server) exportSessions() *pb.DebugState {
	state := &pb.DebugState{LastBreakpointId: s.lastBreakpointID, SessionAbsences: map[string]*pb.ClientAbsence{}}
	for _, id := range slices.Sorted(maps.Keys(s.sessions)) {
		state.Sessions = append(state.Sessions, s.sessions[id].saved)
		if absence := s.sessions[id].absence; absence != nil {
			state.SessionAbsences[id] = absence
		}
	}
	return state
}
