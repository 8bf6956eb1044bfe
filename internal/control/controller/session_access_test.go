package controller

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"allstop/internal/base/pb"
	"allstop/internal/net/identity"
	"allstop/internal/net/transport"
)

func TestSessionEndsWithItsUsersAccess(t *testing.T) {
	t.Parallel()
	pool, ctx := startPool(t, 1, Config{}), t.Context()
	administrator, build := pool.controllers[0].connectClient(pool.administrator), pool.submitBuild().Build
	_, err := administrator.ShareBuild(ctx, &pb.ShareBuildRequest{Build: build, AddedUsers: []string{"bob", "carol", "dave"}})
	require.NoError(t, err)
	attachUser := func(name string) (serial string, receiveEvent func() error) {
		credentials := pool.authority.IssueCredentials(identity.RoleUser, name)
		dialer := transport.NewDialer(credentials)
		t.Cleanup(dialer.Close)
		client := pool.controllers[0].connectClient(dialer)
		stream, err := client.Attach(ctx, &pb.AttachRequest{Build: build, Session: name})
		require.NoError(t, err)
		_, err = stream.Recv()
		require.NoError(t, err)
		return credentials.GetIdentity().Serial, func() error {
			_, err := stream.Recv()
			return err
		}
	}
	_, receiveBobsEvent := attachUser("bob")
	carolsSerial, _ := attachUser("carol")
	attachUser("dave")

	_, err = administrator.ShareBuild(ctx, &pb.ShareBuildRequest{Build: build, RemovedUsers: []string{"bob"}})
	require.NoError(t, err)
	_, err = administrator.RevokeCredential(ctx, &pb.Revocation{Role: "user", Name: "carol", Serial: carolsSerial})
	require.NoError(t, err)
	var debuggers []string
	waitUntil(t, func() bool {
		buildStatus, _ := administrator.GetBuild(ctx, &pb.BuildRequest{Build: build})
		debuggers = buildStatus.GetDebuggers()
		return len(debuggers) == 1
	})
	require.Equal(t, []string{"dave"}, debuggers)
	requireCode(t, codes.PermissionDenied, receiveBobsEvent())
}
