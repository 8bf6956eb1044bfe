package debugserver

import (
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/pb"
)

// RemoveUnauthorizedSessions ends the sessions for which isAuthorized is false. Their breakpoints go with them,
// and a build that was stopped only for them resumes.
func (s *Server) RemoveUnauthorizedSessions(isAuthorized func(*pb.DebugSession) bool) {
	if s.IsTakingOver() {
		return
	}
	for _, session := range s.sessions {
		// The launching session has no certificate until it attaches.
		if session.saved.Role == "" || isAuthorized(session.saved) {
			continue
		}
		reason := fmt.Sprintf("has lost access to build b-%d", s.config.Record.Id)
		if session.stream != nil {
			session.stream.endStream(status.Errorf(codes.PermissionDenied, "%s %s", session.saved.User, reason))
			session.stream = nil
		}
		s.log.Info("debug session lost its access", "user", session.saved.User)
		s.abandonSession(session, reason)
	}
}
