package controller

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"allstop/internal/base/pb"
	"allstop/internal/control/consensus"
	"allstop/internal/control/poolstate"
	"allstop/internal/net/identity"
	"allstop/internal/net/transport"
	"allstop/internal/net/transport/transporttest"
	"allstop/test/harness/knownbug"
)

func createStampedContext(t *testing.T, client testClient) context.Context {
	stamp, err := client.CreateRequestStamp(t.Context(), &pb.Empty{})
	require.NoError(t, err)
	encoded, err := proto.Marshal(stamp)
	require.NoError(t, err)
	return metadata.AppendToOutgoingContext(t.Context(), transport.RequestStampKey, string(encoded))
}

func listAuditActions(t *testing.T, client testClient) (actions []string) {
	list, err := client.ListAuditRecords(t.Context(), &pb.BuildRequest{})
	require.NoError(t, err)
	for _, record := range list.Records {
		actions = append(actions, record.Action)
	}
	return actions
}

func TestDelayedRequestDoesNotUndoALaterOne(t *testing.T) {
	t.Parallel()
	pool := startPool(t, 3, Config{})
	pool.startNodes(1)
	first, second := pool.controllers[0].connectClient(pool.administrator), pool.controllers[1].connectClient(pool.administrator)
	submission := buildSubmission()
	submitted, err := first.SubmitBuild(t.Context(), submission)
	require.NoError(t, err)
	_, err = second.SubmitBuild(t.Context(), submission)
	require.NoError(t, err)

	ctx, share := createStampedContext(t, first), &pb.ShareBuildRequest{Build: submitted.Build, AddedUsers: []string{"bob"}}
	_, err = second.ShareBuild(ctx, share)
	require.NoError(t, err)
	_, err = second.ShareBuild(createStampedContext(t, second), &pb.ShareBuildRequest{Build: submitted.Build, RemovedUsers: []string{"bob"}})
	require.NoError(t, err)
	response, err := first.ShareBuild(ctx, share)
	require.NoError(t, err)
	require.Empty(t, response.SharedWith)

	// The later request changes nothing, because the earlier one has not arrived.
	ctx = createStampedContext(t, first)
	_, err = second.DrainNode(createStampedContext(t, second), &pb.DrainNodeRequest{Node: "node-0"})
	require.NoError(t, err)
	_, err = first.DrainNode(ctx, &pb.DrainNodeRequest{Node: "node-0", Draining: true})
	requireCode(t, codes.Aborted, err)

	ctx, kept := createStampedContext(t, first), pool.controllers[2]
	_, err = second.AddController(createStampedContext(t, second), &pb.AddControllerRequest{Name: kept.name, Address: kept.proxy.GetAddress()})
	require.NoError(t, err)
	_, err = first.RemoveController(ctx, &pb.RemoveControllerRequest{Name: kept.name})
	requireCode(t, codes.Aborted, err)
	require.Equal(t, []string{"submit", "share", "share", "add controller"}, listAuditActions(t, first))
}

func TestRefusedRemovalOfAControllerIsNotAudited(t *testing.T) {
	t.Parallel()
	pool := startPool(t, 1, Config{})
	client := pool.controllers[0].connectClient(pool.administrator)
	_, err := client.RemoveController(t.Context(), &pb.RemoveControllerRequest{Name: pool.controllers[0].name})
	requireCode(t, codes.FailedPrecondition, err)
	require.Empty(t, listAuditActions(t, client))
}

func TestRaisedLimitStartsQueuedBuilds(t *testing.T) {
	t.Parallel()
	pool := startPool(t, 1, Config{MaxRunningBuilds: 1, Retention: time.Hour})
	nodes := pool.startNodes(3)
	pool.submitBuild()
	queued := pool.submitBuild()
	require.Contains(t, queued.WaitingReason, "limit of running builds")
	pool.controllers[0].stop()
	pool.config.MaxRunningBuilds = 2
	pool.controllers[0].startController()
	waitForTerm(t, nodes, queued.Build, 1)
}

func startSoleController(t *testing.T) *controller {
	member := transporttest.NewPool(t).NewMember(identity.RoleController, "sole")
	c := &controller{state: poolstate.New()}
	var err error
	c.raft, err = consensus.OpenNode(consensus.Config{
		Name: "sole", Directory: t.TempDir(), Addresses: map[string]string{"sole": member.Server.GetAddress()}, Bootstrap: true,
		Listener: member.Server.ListenStreams(transport.LaneRaft, []identity.Role{identity.RoleController}), Dialer: member.Dialer,
		StateMachine: c.state, History: c.state,
	})
	require.NoError(t, err)
	c.name, c.coordinators = "sole", &coordinatorSet{ctx: t.Context()}
	runInBackground(t, func(ctx context.Context) { _ = c.raft.RunMember(ctx) })
	waitUntil(t, func() bool { raftStatus, _ := c.raft.GetStatus(); return raftStatus.Ready })
	return c
}

func TestSoleControllerCommitsARecordBeforeASessionActs(t *testing.T) {
	t.Parallel()
	c := startSoleController(t)
	require.NoError(t, c.auditExecutionControl(t.Context(), buildAccess{record: &pb.BuildRecord{Id: 1}}, "session", "step", "", func() error {
		require.Len(t, c.state.ListAuditRecords(1), 1)
		return nil
	}))
}

// The call ends as it does for a client whose coordinator has crashed between the record and the action.
func TestInterruptedActionWithoutAnEffectHasNoAuditRecord(t *testing.T) {
	t.Parallel()
	c := startSoleController(t)
	require.Error(t, c.auditExecutionControl(t.Context(), buildAccess{record: &pb.BuildRecord{Id: 1}}, "session", "step", "", func() error {
		return status.Error(codes.Unavailable, "the coordinator has failed")
	}))
	require.NoError(t, c.waitForAuditWrites(t.Context()))
	knownbug.ExpectFailure(t, "K18", 0, len(c.state.ListAuditRecords(1)))
}
