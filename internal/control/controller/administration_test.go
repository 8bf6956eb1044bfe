package controller

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/identity"
)

// drainedStore is the artifact store of a node that has no copies.
type drainedStore struct {
	pb.UnimplementedArtifactStoreServiceServer
}

func (drainedStore) CheckDrained(context.Context, *pb.Empty) (*pb.CheckDrainedResponse, error) {
	return &pb.CheckDrainedResponse{IsDrained: true}, nil
}

func TestNodeIsDrainedAndRemoved(t *testing.T) {
	t.Parallel()
	pool, ctx := startPool(t, 1, Config{}), t.Context()
	member := pool.authority.NewMember(identity.RoleNode, "node-0")
	pb.RegisterArtifactStoreServiceServer(member.Server.GetRegistrar(), drainedStore{})
	member.StartServer()
	pool.nodeAddresses = map[ids.Node]string{"node-0": member.Peer.Address}
	nodes, build := pool.startNodes(3), pool.submitBuild().Build
	waitForTerm(t, nodes, build, 1)
	client := pool.controllers[0].connectClient(pool.administrator)
	_, err := client.DrainNode(ctx, &pb.DrainNodeRequest{Node: "unknown", Draining: true})
	requireCode(t, codes.NotFound, err)

	// A shard needs three nodes, so none of them can be freed while the build runs.
	drain, removal := &pb.DrainNodeRequest{Node: "node-0", Draining: true}, &pb.RemoveNodeRequest{Node: "node-0"}
	response, err := client.DrainNode(ctx, drain)
	require.NoError(t, err)
	require.Equal(t, []ids.Build{build}, response.Builds)
	require.False(t, response.Drained)
	waitUntil(t, func() bool { return len(nodes[1].ListNodes()) > 0 && nodes[1].ListNodes()[0].Record.Draining })
	_, err = client.KillBuild(ctx, &pb.BuildRequest{Build: build})
	require.NoError(t, err)
	response, err = client.DrainNode(ctx, drain)
	require.NoError(t, err)
	require.True(t, response.Drained)

	_, err = client.RemoveNode(ctx, removal)
	require.ErrorContains(t, err, "is connected")
	nodes[0].stop()
	waitUntil(t, func() bool {
		_, err := client.RemoveNode(ctx, removal)
		return err == nil
	})
	waitUntil(t, func() bool { return len(nodes[1].ListNodes()) == 2 })
}

func TestRevocationEndsConnectionsOnEveryController(t *testing.T) {
	t.Parallel()
	pool, ctx := startPool(t, 3, Config{}), t.Context()
	node := pool.startNodes(1)[0]
	waitUntil(t, func() bool { return node.CheckHealth() == nil })
	client := pool.controllers[0].connectClient(pool.administrator)
	for revocation, expected := range map[*pb.Revocation]codes.Code{
		{Role: "administrator", Name: "root"}:      codes.FailedPrecondition,
		{Role: "controller", Name: "controller-1"}: codes.FailedPrecondition,
		{Role: "guest", Name: "ada"}:               codes.InvalidArgument,
		{Role: "user", Name: "ada", Serial: "0A"}:  codes.InvalidArgument,
		{Role: "user", Name: "ada"}:                codes.OK,
		{Role: "node", Name: "node-0"}:             codes.OK,
	} {
		_, err := client.RevokeCredential(ctx, revocation)
		requireCode(t, expected, err)
	}
	for _, c := range pool.controllers {
		_, err := c.connectClient(pool.administrator).ListNodes(ctx, &pb.Empty{})
		require.NoError(t, err)
		_, err = c.connectClient(pool.owner).ListNodes(ctx, &pb.Empty{})
		require.Error(t, err)
	}
	waitUntil(t, func() bool { return node.CheckHealth() != nil })
}

func TestControllerIsReplacedWhileBuildRuns(t *testing.T) {
	t.Parallel()
	pool, ctx := startPool(t, 3, Config{}), t.Context()
	nodes, submitted := pool.startNodes(3), pool.submitBuild()
	term := waitForTerm(t, nodes, submitted.Build, 1)
	removed, other := pool.splitByName(submitted.Coordinator)
	client, added := other.connectClient(pool.administrator), pool.addController()
	added.startController()
	_, err := client.AddController(ctx, &pb.AddControllerRequest{Name: added.name, Address: ":7000"})
	requireCode(t, codes.InvalidArgument, err)
	_, err = client.AddController(ctx, &pb.AddControllerRequest{Name: added.name, Address: added.proxy.GetAddress()})
	require.NoError(t, err)
	added.waitForNodeCount(len(nodes))

	list, err := client.RemoveController(ctx, &pb.RemoveControllerRequest{Name: removed.name})
	require.NoError(t, err)
	require.Len(t, list.Controllers, 3)
	require.False(t, slices.ContainsFunc(list.Controllers, func(c *pb.ControllerStatus) bool { return c.Name == removed.name || c.Learner }))
	waitForTerm(t, nodes, submitted.Build, term+1)
	waitUntil(t, func() bool {
		_, err := removed.connectClient(pool.owner).ListNodes(ctx, &pb.Empty{})
		return err != nil
	})
}

func TestRunRefusesInvalidConfiguration(t *testing.T) {
	t.Parallel()
	authority := startPool(t, 0, Config{}).authority
	for text, change := range map[string]func(*Config){
		"expected those of a controller": func(config *Config) { config.CredentialsFile = authority.WriteCredentials(identity.RoleNode, "node-0") },
		"set --advertise":                func(config *Config) { config.AdvertiseAddress = "0.0.0.0:7000" },
		"must not be negative":           func(config *Config) { config.Retention = -1 },
	} {
		config := Config{ListenAddress: "127.0.0.1:0", DataDirectory: t.TempDir(), CredentialsFile: authority.WriteCredentials(identity.RoleController, "controller-0")}
		change(&config)
		require.ErrorContains(t, RunDaemon(t.Context(), config), text)
	}
}

// BenchmarkRegistration measures the time until all nodes, started at once, list each other.
func BenchmarkRegistration(b *testing.B) {
	const nodeCount = 1000
	for range b.N {
		b.StopTimer()
		pool := startPool(b, 3, Config{})
		var nodes []*testNode
		for index := range nodeCount {
			nodes = append(nodes, pool.newNode(ids.Node(fmt.Sprint("node-", index))))
		}
		b.StartTimer()
		for _, node := range nodes {
			node.stop = runInBackground(b, node.MaintainSessions)
		}
		waitUntil(b, func() bool {
			return !slices.ContainsFunc(nodes, func(node *testNode) bool { return len(node.ListNodes()) < nodeCount })
		})
		b.StopTimer()
		for _, node := range nodes {
			node.stop()
		}
	}
}
