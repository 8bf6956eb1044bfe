package controller

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/identity"
	"allstop/internal/net/transport"
)

// callMethods calls every method of service with request, and returns the errors by method name.
// Every request on a build has the build as its first field, so a BuildRequest stands for all.
func callMethods(t *testing.T, c *testController, dialer *transport.Dialer, service grpc.ServiceDesc, request *pb.BuildRequest) map[string]error {
	connection, err := dialer.GetConnection(transport.Target{Address: c.proxy.GetAddress(), Role: identity.RoleController})
	require.NoError(t, err)
	var names []string
	for _, method := range service.Methods {
		names = append(names, method.MethodName)
	}
	for _, stream := range service.Streams {
		names = append(names, stream.StreamName)
	}
	errorsByName := map[string]error{}
	for _, name := range names {
		errorsByName[name] = connection.Invoke(t.Context(), "/"+service.ServiceName+"/"+name, request, &pb.Empty{})
	}
	return errorsByName
}

func receiveFirstPage[Page any](stream grpc.ServerStreamingClient[Page], err error) (*Page, error) {
	if err != nil {
		return nil, err
	}
	return stream.Recv()
}

func TestEveryMethodRefusesOtherRolesAndUsers(t *testing.T) {
	t.Parallel()
	pool := startPool(t, 1, Config{})
	build := pool.submitBuild().Build
	// The node and the controller have the name of the build's owner.
	node, controller := pool.authority.NewDialer(identity.RoleNode, "ada"), pool.authority.NewDialer(identity.RoleController, "ada")
	otherUser := pool.authority.NewDialer(identity.RoleUser, "bob")
	for _, refusal := range []struct {
		service grpc.ServiceDesc
		build   ids.Build
		callers []*transport.Dialer
	}{
		{pb.BuildService_ServiceDesc, build, []*transport.Dialer{node, controller, otherUser}},
		{pb.DebugService_ServiceDesc, build, []*transport.Dialer{node, controller, otherUser}},
		{pb.PoolService_ServiceDesc, 0, []*transport.Dialer{node, controller}},
		{pb.AdministrationService_ServiceDesc, 0, []*transport.Dialer{node, controller, pool.owner}},
		{pb.ControllerService_ServiceDesc, 0, []*transport.Dialer{node, pool.owner, pool.administrator}},
	} {
		for _, caller := range refusal.callers {
			for name, err := range callMethods(t, pool.controllers[0], caller, refusal.service, &pb.BuildRequest{Build: refusal.build}) {
				t.Run(name, func(t *testing.T) { requireCode(t, codes.PermissionDenied, err) })
			}
		}
	}
}

func TestSharingGrantsAndWithdrawsAccess(t *testing.T) {
	t.Parallel()
	pool, ctx := startPool(t, 1, Config{}), t.Context()
	controller, build := pool.controllers[0], pool.submitBuild().Build
	owner, guest := controller.connectClient(pool.owner), controller.connectClient(pool.authority.NewDialer(identity.RoleUser, "bob"))
	request := &pb.BuildRequest{Build: build}
	_, err := guest.GetBuild(ctx, request)
	requireCode(t, codes.PermissionDenied, err)
	_, err = guest.LocateBuild(ctx, request)
	requireCode(t, codes.PermissionDenied, err)
	_, err = owner.ShareBuild(ctx, &pb.ShareBuildRequest{Build: build, AddedUsers: []string{"not a name"}})
	requireCode(t, codes.InvalidArgument, err)

	shared, err := owner.ShareBuild(ctx, &pb.ShareBuildRequest{Build: build, AddedUsers: []string{"bob"}})
	require.NoError(t, err)
	require.Equal(t, []string{"bob"}, shared.SharedWith)
	stream, err := guest.WatchBuild(ctx, &pb.WatchBuildRequest{Build: build, Follow: true})
	require.NoError(t, err)
	_, err = stream.Recv()
	require.NoError(t, err)
	_, err = guest.ShareBuild(ctx, &pb.ShareBuildRequest{Build: build, AddedUsers: []string{"eve"}})
	requireCode(t, codes.PermissionDenied, err)

	_, err = owner.ShareBuild(ctx, &pb.ShareBuildRequest{Build: build, RemovedUsers: []string{"bob"}})
	require.NoError(t, err)
	_, err = controller.connectClient(pool.administrator).KillBuild(ctx, request)
	require.NoError(t, err)
	for err == nil {
		_, err = stream.Recv()
	}
	requireCode(t, codes.PermissionDenied, err)
	for client, expectedError := range map[testClient]string{owner: "killed by root", guest: ""} {
		list, err := receiveFirstPage(client.ListBuilds(ctx, &pb.Empty{}))
		require.NoError(t, err)
		require.Equal(t, expectedError, list.Builds[0].End.Error)
	}
}

func TestAuditRecordsNameUsersAndSurviveRestart(t *testing.T) {
	t.Parallel()
	pool, ctx := startPool(t, 1, Config{}), t.Context()
	controller, build := pool.controllers[0], pool.submitBuild().Build
	owner, administrator := controller.connectClient(pool.owner), controller.connectClient(pool.administrator)
	request := &pb.BuildRequest{Build: build}
	_, err := owner.Resume(ctx, &pb.ResumeRequest{Build: build})
	requireCode(t, codes.FailedPrecondition, err)
	_, err = receiveFirstPage(owner.Pause(ctx, &pb.SessionRequest{Build: build}))
	require.NoError(t, err)
	_, err = administrator.Resume(ctx, &pb.ResumeRequest{Build: build})
	require.NoError(t, err)
	_, err = administrator.KillBuild(ctx, request)
	require.NoError(t, err)

	for range 2 {
		list, err := owner.ListAuditRecords(ctx, request)
		require.NoError(t, err)
		var actions []string
		for _, record := range list.Records {
			actions = append(actions, fmt.Sprint(record.User, " ", record.Action))
		}
		require.Equal(t, "ada submit, ada pause, root resume, root kill", strings.Join(actions, ", "))
		controller.stop()
		controller.startController()
		pool.waitUntilReady()
	}
	_, err = owner.ListAuditRecords(ctx, &pb.BuildRequest{})
	requireCode(t, codes.PermissionDenied, err)
}
