package debugserver_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"allstop/internal/base/pb"
)

func TestSessionOutlivesItsCertificateOnlyIfItIsRenewed(t *testing.T) {
	runTest(t, nil, func(t *testing.T, h *harness) {
		attach := func(user, serial string) <-chan error {
			return startCall(func() error {
				return h.server.Attach(t.Context(), user, &pb.AttachRequest{Session: user, Role: "user", Serial: serial}, func(*pb.DebugEvent) error { return nil })
			})
		}
		checkAccessAfter := func(delay time.Duration) (users []string) {
			time.Sleep(delay)
			h.loop.RunEvent(func() {
				h.server.RemoveUnauthorizedSessions(func(session *pb.DebugSession) bool { return session.Serial != "old" && session.User != "eve" })
			})
			for _, user := range []string{"ada", "bob", "eve"} {
				if h.server.Start(t.Context(), user, &pb.SessionRequest{Session: user}) == nil {
					users = append(users, user)
				}
			}
			return users
		}
		renewed, stale, revoked := attach("ada", "old"), attach("bob", "old"), attach("eve", "new")
		require.Equal(t, []string{"ada", "bob"}, checkAccessAfter(time.Second))
		requireCode(t, codes.Unavailable, <-renewed)
		requireCode(t, codes.Unavailable, <-stale)
		requireCode(t, codes.PermissionDenied, <-revoked)
		attach("ada", "new")
		require.Equal(t, []string{"ada"}, checkAccessAfter(10*time.Second))
	})
}
