package client

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"allstop/internal/base/pb"
	"allstop/internal/net/identity"
	"allstop/internal/net/transport/transporttest"
)

// lookupController names its own address as the coordinator of every build.
type lookupController struct {
	pb.UnimplementedPoolServiceServer
	address     string
	revocations []*pb.Revocation
	// hasLookup closes at the first LocateBuild that the test waits for. No list of revocations precedes that.
	hasLookup               chan struct{}
	recordLookup            func()
	listCount, locatedCount atomic.Int32
}

func (c *lookupController) ListRevokedControllers(ctx context.Context, _ *pb.Empty) (*pb.RevocationList, error) {
	c.listCount.Add(1)
	select {
	case <-c.hasLookup:
		return &pb.RevocationList{Revocations: c.revocations}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (c *lookupController) LocateBuild(context.Context, *pb.BuildRequest) (*pb.BuildStatus, error) {
	c.locatedCount.Add(1)
	c.recordLookup()
	return &pb.BuildStatus{CoordinatorAddress: c.address}, nil
}

// startLookupControllers returns a client, and controllers that answer its first requests only once the first of them has had a lookup.
func startLookupControllers(t *testing.T, revocations ...*pb.Revocation) (*Client, []*lookupController) {
	pool, hasLookup := transporttest.NewPool(t), make(chan struct{})
	config := &Config{Credentials: string(pool.IssueBundle(identity.RoleUser, "user"))}
	var controllers []*lookupController
	for _, name := range []string{"first", "second", "third"} {
		member := pool.NewMember(identity.RoleController, name)
		controller := &lookupController{address: member.Target.Address, hasLookup: hasLookup, recordLookup: func() {}}
		if name == "first" {
			controller.recordLookup = sync.OnceFunc(func() { close(hasLookup) })
		} else {
			controller.revocations = revocations
		}
		pb.RegisterPoolServiceServer(member.Server.GetRegistrar(), controller)
		member.StartServer()
		controllers, config.Controllers = append(controllers, controller), append(config.Controllers, controller.address)
	}
	client, err := New(config)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	client.router.controllers = config.Controllers
	return client, controllers
}

func findServingAddress(t *testing.T, client *Client) (address string) {
	require.NoError(t, client.CallBuild(t.Context(), testBuild, func(_ context.Context, connection grpc.ClientConnInterface) error {
		address = connection.(*grpc.ClientConn).Target()
		return nil
	}))
	return address
}

func TestLookupSharesARoundTripWithTheRevocations(t *testing.T) {
	client, _ := startLookupControllers(t)
	require.Contains(t, findServingAddress(t, client), "passthrough:///127.0.0.1:")
}

func TestEarlyAnswerOfARevokedControllerIsDiscarded(t *testing.T) {
	client, controllers := startLookupControllers(t, &pb.Revocation{Role: string(identity.RoleController), Name: "first"})
	require.NotEqual(t, "passthrough:///"+controllers[0].address, findServingAddress(t, client))
}

func TestCloneConnectsAtOnceAndKnowsTheCoordinatorOfASubmission(t *testing.T) {
	client, controllers := startLookupControllers(t)
	controllers[0].recordLookup()
	clone, err := client.Clone()
	require.NoError(t, err)
	defer clone.Close()
	require.Eventually(t, func() bool { return controllers[0].listCount.Load() > 0 }, time.Minute, time.Millisecond)
	client.router.recordCoordinator(&pb.BuildStatus{Build: testBuild, CoordinatorAddress: controllers[1].address})
	found, err := clone.router.findRoute(t.Context(), routeKey{build: testBuild}, nil)
	require.NoError(t, err)
	require.Equal(t, controllers[1].address, found.address)
	require.Zero(t, controllers[0].locatedCount.Load()+controllers[1].locatedCount.Load()+controllers[2].locatedCount.Load())
}
