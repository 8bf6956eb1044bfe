package controller

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/identity"
	"allstop/internal/net/membership"
	"allstop/internal/net/proxytest"
	"allstop/internal/net/transport"
	"allstop/internal/net/transport/transporttest"
	"allstop/test/harness/parallel"
)

func TestMain(m *testing.M) {
	parallel.RaiseLimit(10)
	slog.SetDefault(slog.New(slog.DiscardHandler))
	m.Run()
}

func waitUntil(t testing.TB, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, 30*time.Second, 5*time.Millisecond)
}

func requireCode(t testing.TB, expected codes.Code, err error) {
	t.Helper()
	require.Equal(t, expected, status.Code(err), "error: %v", err)
}

// runInBackground returns a function that cancels run and waits for it.
func runInBackground(t testing.TB, run func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { run(ctx) })
	stop = func() {
		cancel()
		group.Wait()
	}
	t.Cleanup(stop)
	return stop
}

// testPool has real controllers and coordinators. Its nodes run no threads, so a build runs until it is killed.
type testPool struct {
	t           testing.TB
	authority   *transporttest.Pool
	config      Config
	controllers []*testController
	// owner and administrator are dialers of the users ada and root.
	owner, administrator *transport.Dialer
	// nodeAddresses has the address of each node that serves calls.
	nodeAddresses map[ids.Node]string
	nodeZones     map[ids.Node]string
}

type testController struct {
	pool      *testPool
	name      string
	directory string
	proxy     *proxytest.Proxy
	stop      func()
	// clockOffset is the error of the wall clock, in nanoseconds.
	clockOffset atomic.Int64
}

// startPool returns a new pool whose controllers are ready and have seen each other.
func startPool(t testing.TB, controllerCount int, config Config) *testPool {
	authority := transporttest.NewPool(t)
	p := &testPool{
		t: t, authority: authority, config: config,
		owner:         authority.NewDialer(identity.RoleUser, "ada"),
		administrator: authority.NewDialer(identity.RoleAdministrator, "root"),
	}
	p.config.Controllers = map[string]string{}
	for range controllerCount {
		c := p.addController()
		p.config.Controllers[c.name] = c.proxy.GetAddress()
	}
	p.config.Bootstrap = true
	for _, c := range p.controllers {
		c.startController()
	}
	p.config.Bootstrap = false
	p.waitUntilReady()
	return p
}

func (p *testPool) addController() *testController {
	c := &testController{pool: p, name: fmt.Sprint("controller-", len(p.controllers)), directory: p.t.TempDir(), proxy: proxytest.New(p.t)}
	p.controllers = append(p.controllers, c)
	return c
}

func (p *testPool) waitUntilReady() {
	for _, c := range p.controllers {
		waitUntil(p.t, func() bool {
			list, err := c.connectClient(p.owner).ListControllers(p.t.Context(), &pb.Empty{})
			return err == nil && !slices.ContainsFunc(list.Controllers, func(c *pb.ControllerStatus) bool { return !c.Ready })
		})
	}
}

// splitByName returns the controller with that name, and another one.
func (p *testPool) splitByName(name string) (named, other *testController) {
	index := slices.IndexFunc(p.controllers, func(c *testController) bool { return c.name == name })
	return p.controllers[index], p.controllers[(index+1)%len(p.controllers)]
}

// submitBuild submits a build of the user ada.
func (p *testPool) submitBuild() *pb.BuildStatus {
	buildStatus, err := p.controllers[0].connectClient(p.owner).SubmitBuild(p.t.Context(), buildSubmission())
	require.NoError(p.t, err)
	return buildStatus
}

func buildSubmission() *pb.SubmitBuildRequest {
	return &pb.SubmitBuildRequest{UploadId: fmt.Sprint(rand.Uint64()), Program: &pb.Program{MainFile: "build.star", Modules: []*pb.Module{{Path: "build.star"}}}}
}

func (c *testController) startController() {
	member := c.pool.authority.NewMember(identity.RoleController, c.name)
	config := c.pool.config
	config.DataDirectory, config.AdvertiseAddress = c.directory, c.proxy.GetAddress()
	config.getWallTime = func() time.Time { return time.Now().Add(time.Duration(c.clockOffset.Load())) }
	c.proxy.SetTarget(member.Server.GetAddress())
	c.stop = runInBackground(c.pool.t, func(ctx context.Context) {
		assert.NoError(c.pool.t, serveRequests(ctx, config, member.Credentials, member.Server, member.Dialer))
		c.proxy.SetTarget("")
		member.StopServer()
	})
}

// testClient calls one controller.
type testClient struct {
	pb.PoolServiceClient
	pb.BuildServiceClient
	pb.DebugServiceClient
	pb.AdministrationServiceClient
	pb.ControllerServiceClient
}

func (c *testController) connectClient(dialer *transport.Dialer) testClient {
	connection, err := dialer.GetConnection(transport.Target{Address: c.proxy.GetAddress(), Role: identity.RoleController})
	require.NoError(c.pool.t, err)
	return testClient{
		pb.NewPoolServiceClient(connection), pb.NewBuildServiceClient(connection), pb.NewDebugServiceClient(connection),
		pb.NewAdministrationServiceClient(connection), pb.NewControllerServiceClient(connection),
	}
}

func (c *testController) waitForNodeCount(expected int) {
	waitUntil(c.pool.t, func() bool {
		list, _ := c.connectClient(c.pool.owner).ListNodes(c.pool.t.Context(), &pb.Empty{})
		return len(list.GetNodes()) == expected && !slices.ContainsFunc(list.GetNodes(), func(node *pb.NodeStatus) bool { return node.Load == nil })
	})
}

// testNode records the coordinator terms that it sees, and confirms the end of a build.
type testNode struct {
	*membership.Agent
	credentials *identity.Credentials
	dialer      *transport.Dialer
	stop        func()
	// terms maps a build to the term of its last frame.
	terms sync.Map
	// ignoredEndCount is how many orders to end a build the node loses, and endCount how many it has been sent.
	ignoredEndCount, endCount atomic.Int64
}

// startNodes starts nodes that know only the first controller.
func (p *testPool) startNodes(count int) []*testNode {
	nodes := make([]*testNode, count)
	for index := range nodes {
		nodes[index] = p.newNode(ids.Node(fmt.Sprint("node-", index)))
	}
	for _, node := range nodes {
		node.stop = runInBackground(p.t, node.MaintainSessions)
	}
	for _, c := range p.controllers {
		c.waitForNodeCount(count)
	}
	return nodes
}

func (p *testPool) newNode(name ids.Node) *testNode {
	credentials := p.authority.IssueCredentials(identity.RoleNode, string(name))
	dialer := transport.NewDialer(credentials)
	node := &testNode{credentials: credentials, dialer: dialer}
	p.t.Cleanup(dialer.Close)
	var labels map[string]string
	if zone := p.nodeZones[name]; zone != "" {
		labels = map[string]string{membership.ZoneLabel: zone}
	}
	node.Agent = membership.NewAgent(membership.AgentConfig{
		ConnectRouter:    func(context.Context, transport.Target) error { return nil },
		Self:             &pb.NodeRecord{Peer: &pb.Peer{Name: name, Address: cmp.Or(p.nodeAddresses[name], "127.0.0.1:1"), Incarnation: rand.Uint64()}, Slots: 1, Labels: labels},
		Controllers:      []string{p.controllers[0].proxy.GetAddress()},
		Dialer:           dialer,
		Credentials:      credentials,
		GetLoad:          func() *pb.NodeLoad { return &pb.NodeLoad{} },
		HandleViewChange: func() {},
		HandleFrame: func(session *membership.Session, frame *pb.ControllerFrame) {
			node.terms.Store(frame.Build, frame.Term)
			if shard := frame.GetLastLinesRequest().GetShard(); shard != nil {
				answer := &pb.LastLines{Shard: shard.Id, Source: pb.LastLinesSource_LAST_LINES_SOURCE_OWNER}
				session.SendFrame(&pb.NodeFrame{Build: frame.Build, Term: frame.Term, Kind: &pb.NodeFrame_LastLines{LastLines: answer}})
			}
			if frame.GetEnd() && node.endCount.Add(1) > node.ignoredEndCount.Load() {
				session.SendFrame(&pb.NodeFrame{Build: frame.Build, Term: frame.Term, Kind: &pb.NodeFrame_Ended{Ended: true}})
			}
		},
	})
	return node
}

// waitForTerm waits until some node has a frame of the build with at least that term, and returns its term.
func waitForTerm(t testing.TB, nodes []*testNode, build ids.Build, minimum ids.Term) (term ids.Term) {
	t.Helper()
	waitUntil(t, func() bool {
		for _, node := range nodes {
			if seen, found := node.terms.Load(build); found {
				term = max(term, seen.(ids.Term))
			}
		}
		return term >= minimum
	})
	return term
}
