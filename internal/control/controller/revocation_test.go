package controller

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"allstop/internal/base/pb"
	"allstop/internal/net/identity"
	"allstop/internal/net/transport"
)

// A stream that needs no coordinator, such as that of a shell, would otherwise outlive its user's revocation.
func TestUsersStreamsEndWithTheQuorum(t *testing.T) {
	t.Parallel()
	pool := startPool(t, 3, Config{})
	stream, err := pool.controllers[0].connectClient(pool.owner).WatchController(t.Context(), &pb.Empty{})
	require.NoError(t, err)
	_, err = stream.Recv()
	require.NoError(t, err)
	pool.controllers[1].stop()
	pool.controllers[2].stop()
	waitUntil(t, func() bool {
		_, err = stream.Recv()
		return err != nil
	})
	requireCode(t, codes.Unavailable, err)
}

func TestSerialNumberIsRevokedWhateverTheRole(t *testing.T) {
	t.Parallel()
	pool := startPool(t, 1, Config{})
	credentials := pool.authority.IssueCredentials(identity.RoleAdministrator, "alice")
	dialer := transport.NewDialer(credentials)
	defer dialer.Close()
	revocation := &pb.Revocation{Role: "user", Name: "alice", Serial: credentials.GetIdentity().Serial}
	_, err := pool.controllers[0].connectClient(pool.administrator).RevokeCredential(t.Context(), revocation)
	require.NoError(t, err)
	_, err = pool.controllers[0].connectClient(dialer).ListNodes(t.Context(), &pb.Empty{})
	require.ErrorContains(t, err, "has been revoked")
}

func TestShortenedAuditDetailSaysSo(t *testing.T) {
	record := newAuditRecord(identity.Identity{}, "share", 1, strings.Repeat("x", maxAuditDetailLength+7))
	require.True(t, strings.HasSuffix(record.Detail, "x... (7 more bytes)"), record.Detail)
}
