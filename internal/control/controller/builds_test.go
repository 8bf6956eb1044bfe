package controller

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/net/identity"
)

func TestEveryControllerSeesSubmissionAndEndAtOnce(t *testing.T) {
	t.Parallel()
	pool, ctx := startPool(t, 3, Config{}), t.Context()
	coordinators := map[string]bool{}
	var builds []*pb.BuildStatus
	for range 6 {
		submitted := pool.submitBuild()
		builds, coordinators[submitted.Coordinator] = append(builds, submitted), true
		request := &pb.BuildRequest{Build: submitted.Build}
		coordinator, other := pool.splitByName(submitted.Coordinator)
		require.Equal(t, coordinator.proxy.GetAddress(), submitted.CoordinatorAddress)
		location, err := other.connectClient(pool.owner).LocateBuild(ctx, request)
		require.NoError(t, err)
		require.Equal(t, submitted.CoordinatorAddress, location.CoordinatorAddress)
		_, err = coordinator.connectClient(pool.owner).ListThreads(ctx, request)
		require.NoError(t, err)
		_, err = other.connectClient(pool.owner).ListThreads(ctx, request)
		requireCode(t, codes.Unavailable, err)
	}
	require.Greater(t, len(coordinators), 1)

	for _, build := range builds {
		request := &pb.BuildRequest{Build: build.Build}
		coordinator, other := pool.splitByName(build.Coordinator)
		// Only the coordinator knows that the build waits for nodes.
		waitUntil(t, func() bool {
			local, _ := coordinator.connectClient(pool.owner).GetBuild(ctx, request)
			remote, _ := other.connectClient(pool.owner).GetBuild(ctx, request)
			return local.GetWaitingReason() != "" && local.EqualVT(remote)
		})
		_, err := coordinator.connectClient(pool.owner).KillBuild(ctx, request)
		require.NoError(t, err)
		ended, err := other.connectClient(pool.owner).GetBuild(ctx, request)
		require.NoError(t, err)
		require.Equal(t, pb.BuildState_BUILD_STATE_CANCELLED, ended.State)
		location, err := other.connectClient(pool.owner).LocateBuild(ctx, request)
		require.NoError(t, err)
		require.NotNil(t, location.End)
	}
}

func TestEndedBuildIsServedFromRecordUntilItExpires(t *testing.T) {
	t.Parallel()
	pool, ctx := startPool(t, 1, Config{}), t.Context()
	node, controller := pool.startNodes(1)[0], pool.controllers[0]
	client, request := controller.connectClient(pool.owner), &pb.BuildRequest{Build: pool.submitBuild().Build}
	require.False(t, node.HasBuildEnded(request.Build))
	for range 2 {
		ended, err := client.KillBuild(ctx, request)
		require.NoError(t, err)
		require.Equal(t, "killed by ada", ended.End.Error)
	}
	stream, err := client.WatchBuild(ctx, &pb.WatchBuildRequest{Build: request.Build, Logs: true, Follow: true})
	require.NoError(t, err)
	progress, err := stream.Recv()
	require.NoError(t, err)
	require.Equal(t, pb.BuildState_BUILD_STATE_CANCELLED, progress.Status.State)
	_, err = receiveFirstPage(client.Pause(ctx, &pb.SessionRequest{Build: request.Build}))
	requireCode(t, codes.FailedPrecondition, err)
	require.ErrorContains(t, err, "cancelled")
	waitUntil(t, func() bool { return node.HasBuildEnded(request.Build) })
	require.False(t, node.IsPinExpired(request.Build))

	controller.stop()
	pool.config.Retention = time.Millisecond
	controller.startController()
	waitUntil(t, func() bool { return node.IsPinExpired(request.Build) })
	pool.waitUntilReady()
	_, err = client.GetBuild(ctx, request)
	requireCode(t, codes.NotFound, err)
}

func TestSubmissionIsValidatedAndIdempotent(t *testing.T) {
	t.Parallel()
	pool := startPool(t, 1, Config{})
	client, request := pool.controllers[0].connectClient(pool.owner), buildSubmission()
	for range 2 {
		submitted, err := client.SubmitBuild(t.Context(), request)
		require.NoError(t, err)
		require.EqualValues(t, 1, submitted.Build)
	}
	for text, change := range map[string]func(*pb.SubmitBuildRequest){
		"upload id has 0 bytes":     func(request *pb.SubmitBuildRequest) { request.UploadId = "" },
		"no modules":                func(request *pb.SubmitBuildRequest) { request.Program = nil },
		"is unknown or has expired": func(request *pb.SubmitBuildRequest) { request.Program.Workspace = &pb.ArtifactRef{} },
		"the limit is 16777216": func(request *pb.SubmitBuildRequest) {
			request.Program.Params = map[string]string{"large": string(make([]byte, limits.SubmissionSize))}
		},
	} {
		request := buildSubmission()
		change(request)
		_, err := client.SubmitBuild(t.Context(), request)
		require.ErrorContains(t, err, text)
	}
}

func TestBuildsPastLimitQueueVisibly(t *testing.T) {
	t.Parallel()
	pool, ctx := startPool(t, 1, Config{MaxRunningBuilds: 1}), t.Context()
	client := pool.controllers[0].connectClient(pool.owner)
	running, cancelled, queued := pool.submitBuild(), pool.submitBuild(), pool.submitBuild()
	require.NotContains(t, running.WaitingReason, "queued")
	require.Contains(t, queued.WaitingReason, "queued")
	_, err := receiveFirstPage(client.Pause(ctx, &pb.SessionRequest{Build: queued.Build}))
	requireCode(t, codes.FailedPrecondition, err)
	stream, err := client.WatchBuild(ctx, &pb.WatchBuildRequest{Build: queued.Build, Follow: true})
	require.NoError(t, err)
	progress, err := stream.Recv()
	require.NoError(t, err)
	require.Contains(t, progress.Status.WaitingReason, "queued")

	for _, build := range []*pb.BuildStatus{cancelled, running} {
		ended, err := client.KillBuild(ctx, &pb.BuildRequest{Build: build.Build})
		require.NoError(t, err)
		require.Equal(t, pb.BuildState_BUILD_STATE_CANCELLED, ended.State)
	}
	progress, err = stream.Recv()
	require.NoError(t, err)
	require.NotContains(t, progress.Status.WaitingReason, "queued")
}

func TestCoordinatorFailsOverUnderHigherTerm(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*testing.T, *testController) (repair func()){
		"crash": func(_ *testing.T, c *testController) func() {
			c.stop()
			return c.startController
		},
		"crash and empty disk": func(t *testing.T, c *testController) func() {
			c.stop()
			require.NoError(t, os.RemoveAll(c.directory))
			return c.startController
		},
		"one-way partition": func(_ *testing.T, c *testController) func() {
			c.proxy.DropTraffic(true, false)
			return func() { c.proxy.DropTraffic(false, false) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			pool, ctx := startPool(t, 3, Config{}), t.Context()
			nodes, submitted := pool.startNodes(3), pool.submitBuild()
			request := &pb.BuildRequest{Build: submitted.Build}
			term := waitForTerm(t, nodes, submitted.Build, 1)
			failed, other := pool.splitByName(submitted.Coordinator)
			repair := fault(t, failed)
			waitForTerm(t, nodes, submitted.Build, term+1)
			repair()
			pool.waitUntilReady()

			moved, err := other.connectClient(pool.owner).GetBuild(ctx, request)
			require.NoError(t, err)
			require.NotEqual(t, failed.name, moved.Coordinator)
			_, err = failed.connectClient(pool.owner).ListThreads(ctx, request)
			requireCode(t, codes.Unavailable, err)
			successor, _ := pool.splitByName(moved.Coordinator)
			_, err = successor.connectClient(pool.owner).KillBuild(ctx, request)
			require.NoError(t, err)
		})
	}
}

func TestControllerCutOffFromNodesHandsOverItsBuilds(t *testing.T) {
	t.Parallel()
	pool := startPool(t, 3, Config{})
	nodes, submitted := pool.startNodes(3), pool.submitBuild()
	term := waitForTerm(t, nodes, submitted.Build, 1)
	for _, node := range nodes {
		node.credentials.SetRevocationCheck(func(peer identity.Identity) bool { return peer.Name == submitted.Coordinator })
		node.dialer.CloseRevoked()
	}
	waitForTerm(t, nodes, submitted.Build, term+1)
}

func TestRestartedControllerCoordinatesUnderNewTerm(t *testing.T) {
	t.Parallel()
	pool := startPool(t, 1, Config{})
	nodes, build := pool.startNodes(3), pool.submitBuild().Build
	term := waitForTerm(t, nodes, build, 1)
	pool.controllers[0].stop()
	pool.controllers[0].startController()
	waitForTerm(t, nodes, build, term+1)
}

func TestMinorityStopsCoordinating(t *testing.T) {
	t.Parallel()
	pool, ctx := startPool(t, 3, Config{}), t.Context()
	nodes, submitted := pool.startNodes(3), pool.submitBuild()
	term := waitForTerm(t, nodes, submitted.Build, 1)
	survivor, _ := pool.splitByName(submitted.Coordinator)
	client := survivor.connectClient(pool.owner)
	stream, err := client.WatchBuild(ctx, &pb.WatchBuildRequest{Build: submitted.Build, Follow: true})
	require.NoError(t, err)
	for _, c := range pool.controllers {
		if c != survivor {
			c.stop()
		}
	}
	for err == nil {
		_, err = stream.Recv()
	}
	requireCode(t, codes.Unavailable, err)
	_, err = client.ListThreads(ctx, &pb.BuildRequest{Build: submitted.Build})
	requireCode(t, codes.Unavailable, err)
	require.ErrorContains(t, err, "waiting for a majority")

	for _, c := range pool.controllers {
		if c != survivor {
			c.startController()
		}
	}
	waitForTerm(t, nodes, submitted.Build, term+1)
}
