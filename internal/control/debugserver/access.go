package debugserver

import (
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"allstop/internal/base/pb"
)

// renewalTimeout is the time in which the client of a session whose certificate was revoked must attach with another.
const renewalTimeout = 10 * time.Second

// RemoveUnauthorizedSessions ends the sessions for which isAuthorized is false. Their breakpoints go with them,
// and a build that was stopped only for them resumes. If only its certificate is revoked, a session loses its stream at once, and
// the rest after renewalTimeout.
func (s *Server) RemoveUnauthorizedSessions(isAuthorized func(*pb.DebugSession) bool) {
	if s.IsTakingOver() {
		return
	}
	for _, session := range s.sessions {
		// The launching session has no certificate until it attaches.
		if session.saved.Role == "" || isAuthorized(session.saved) {
			session.revocationTime = time.Time{}
			continue
		}
		withoutCertificate := proto.CloneOf(session.saved)
		withoutCertificate.Serial = ""
		if session.revocationTime.IsZero() {
			session.revocationTime = time.Now()
		}
		if isAuthorized(withoutCertificate) && time.Since(session.revocationTime) < renewalTimeout {
			if session.stream != nil {
				session.stream.endStream(status.Error(codes.Unavailable, "the certificate of the debug session is revoked"))
				session.stream = nil
			}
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
