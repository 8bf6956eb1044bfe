package membership

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/identity"
	"allstop/internal/net/proxytest"
	"allstop/internal/net/transport"
	"allstop/internal/net/transport/transporttest"
	"allstop/test/harness/parallel"
)

const (
	alive       = pb.NodeHealth_NODE_HEALTH_ALIVE
	unreachable = pb.NodeHealth_NODE_HEALTH_UNREACHABLE
	dead        = pb.NodeHealth_NODE_HEALTH_DEAD
)

func TestMain(m *testing.M) {
	parallel.RaiseLimit(10)
	slog.SetDefault(slog.New(slog.DiscardHandler))
	m.Run()
}

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, 30*time.Second, 2*time.Millisecond)
}

// runInBackground returns a function that cancels run and waits for it.
func runInBackground(t *testing.T, run func(context.Context)) (stop func()) {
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

type testController struct {
	*Registry
	member       *transporttest.Member
	proxy        *proxytest.Proxy
	sessionCount atomic.Int32
	// frames has no buffer, so the reader of a link waits until the test takes its frame.
	frames chan *pb.NodeFrame
	// beforeFrame, unless it is nil, runs in that reader first.
	beforeFrame atomic.Pointer[func(*pb.NodeFrame)]
}

// startController returns a ready controller on which node-0 is registered with incarnation 1.
func startController(t *testing.T, pool *transporttest.Pool, name string) *testController {
	c := &testController{member: pool.NewMember(identity.RoleController, name), proxy: proxytest.New(t), frames: make(chan *pb.NodeFrame)}
	c.Registry = NewRegistry(c.member.Server, RegistryConfig{
		HandleSessionStart: func(ids.Node) { c.sessionCount.Add(1) },
		HandleNodeChange:   func() {},
		HandleFrame: func(_ ids.Node, frame *pb.NodeFrame) {
			if beforeFrame := c.beforeFrame.Load(); beforeFrame != nil {
				(*beforeFrame)(frame)
			}
			c.frames <- frame
		},
	})
	c.SetPool(buildPool(1))
	c.SetReady(true)
	c.proxy.SetTarget(c.member.Server.GetAddress())
	c.member.StartServer()
	runInBackground(t, c.MonitorNodes)
	return c
}

func buildRecord(name ids.Node, incarnation uint64) *pb.NodeRecord {
	return &pb.NodeRecord{Peer: &pb.Peer{Name: name, Address: "127.0.0.1:1", Incarnation: incarnation}}
}

// buildPool returns a view in which the builds below index have ended, and the build index runs.
func buildPool(index uint64) *pb.PoolView {
	build := ids.Build(index)
	return &pb.PoolView{Index: index, Nodes: []*pb.NodeStatus{{Record: buildRecord("node-0", 1)}}, LastBuild: build, UnendedBuilds: []ids.Build{build}}
}

func (c *testController) waitForHealth(t *testing.T, expected pb.NodeHealth) {
	t.Helper()
	waitUntil(t, func() bool { return c.ListNodes()[0].Health == expected })
}

func (c *testController) waitForSessionCount(t *testing.T, expected int32) {
	t.Helper()
	waitUntil(t, func() bool { return c.sessionCount.Load() >= expected })
}

// startAgent starts an agent with the credentials of node-0. It answers a directive with a gate
// status, and any other frame with ended.
func startAgent(t *testing.T, pool *transporttest.Pool, record *pb.NodeRecord, addresses ...string) (agent *Agent, stop func()) {
	agent = newTestAgent(t, pool, record, addresses...)
	return agent, runInBackground(t, agent.MaintainSessions)
}

// newTestAgent returns the agent of startAgent without starting its sessions.
func newTestAgent(t *testing.T, pool *transporttest.Pool, record *pb.NodeRecord, addresses ...string) *Agent {
	credentials := pool.IssueCredentials(identity.RoleNode, "node-0")
	dialer := transport.NewDialer(credentials)
	t.Cleanup(dialer.Close)
	return NewAgent(AgentConfig{
		ConnectRouter: func(context.Context, transport.Target) error { return nil },
		Self:          record, Controllers: addresses, Dialer: dialer, Credentials: credentials,
		GetLoad:          func() *pb.NodeLoad { return &pb.NodeLoad{ThreadCount: 7} },
		HandleViewChange: func() {},
		HandleFrame: func(session *Session, frame *pb.ControllerFrame) {
			if frame.GetDirective() != nil {
				session.SendFrame(&pb.NodeFrame{Build: frame.Build, Term: frame.Term, Kind: &pb.NodeFrame_GateStatus{GateStatus: &pb.GateStatus{}}})
			} else {
				session.SendFrame(&pb.NodeFrame{Build: frame.Build, Term: frame.Term, Kind: &pb.NodeFrame_Ended{Ended: true}})
			}
		},
	})
}

func startSession(t *testing.T) (*transporttest.Pool, *testController, *Agent) {
	t.Parallel()
	pool := transporttest.NewPool(t)
	controller := startController(t, pool, "controller-0")
	agent, _ := startAgent(t, pool, buildRecord("node-0", 1), controller.proxy.GetAddress())
	controller.waitForSessionCount(t, 1)
	return pool, controller, agent
}

func buildDirective(build ids.Build) *pb.ControllerFrame {
	return &pb.ControllerFrame{Build: build, Kind: &pb.ControllerFrame_Directive{Directive: &pb.Directive{}}}
}

func TestFramesOfABuildArriveInOrderOnBothLinks(t *testing.T) {
	_, controller, _ := startSession(t)
	const buildCount, termCount = 5, 100
	for term := range ids.Term(termCount) {
		for build := range ids.Build(buildCount) {
			directive := buildDirective(build)
			directive.Term = term
			controller.SendFrame(directive, "node-0")
			controller.SendFrame(&pb.ControllerFrame{Build: build, Term: term, Kind: &pb.ControllerFrame_End{End: true}}, "node-0")
			controller.SendFrame(directive, "unknown")
		}
	}
	nextTermsByLink := map[bool]*[buildCount]ids.Term{false: {}, true: {}}
	for range 2 * buildCount * termCount {
		frame := <-controller.frames
		nextTerms := nextTermsByLink[frame.GetEnded()]
		require.Equal(t, nextTerms[frame.Build], frame.Term)
		nextTerms[frame.Build]++
	}
	waitUntil(t, func() bool { return controller.ListNodes()[0].Load.GetThreadCount() == 7 })
}

func TestSilentNodeBecomesUnreachableThenDeadThenAlive(t *testing.T) {
	_, controller, _ := startSession(t)
	startTime := time.Now()
	controller.proxy.DropTraffic(true, false)
	controller.waitForHealth(t, unreachable)
	controller.waitForHealth(t, dead)
	require.Greater(t, time.Since(startTime), UnreachableTimeout)
	require.False(t, controller.HasSession("node-0"))
	controller.proxy.DropTraffic(false, false)
	controller.waitForHealth(t, alive)
	controller.waitForSessionCount(t, 2)
}

func TestAgentClosesSessionOfSilentController(t *testing.T) {
	_, controller, agent := startSession(t)
	waitUntil(t, func() bool { return agent.CheckHealth() == nil })
	controller.proxy.DropTraffic(false, true)
	waitUntil(t, func() bool { return agent.CheckHealth() != nil })
	controller.proxy.DropTraffic(false, false)
	waitUntil(t, func() bool { return agent.CheckHealth() == nil })
}

func TestBlockedHandlerIsNotSilence(t *testing.T) {
	_, controller, _ := startSession(t)
	controller.SendFrame(buildDirective(1), "node-0")
	time.Sleep(UnreachableTimeout + time.Second)
	require.Equal(t, alive, controller.ListNodes()[0].Health)
	<-controller.frames
	require.EqualValues(t, 1, controller.sessionCount.Load())
}

func TestStallOfObserverIsNotSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		var intervals []time.Duration
		runTicker(ctx, time.Second, func(elapsed time.Duration) {
			if intervals = append(intervals, elapsed); len(intervals) == 1 {
				time.Sleep(time.Minute)
			} else {
				cancel()
			}
		})
		require.Equal(t, []time.Duration{time.Second, 2 * time.Second}, intervals)
	})
}

func TestNewIncarnationIsListedBeforeRaftHasIt(t *testing.T) {
	t.Parallel()
	pool := transporttest.NewPool(t)
	controller := startController(t, pool, "controller-0")
	_, stop := startAgent(t, pool, buildRecord("node-0", 2), controller.proxy.GetAddress())
	controller.waitForSessionCount(t, 1)
	require.EqualValues(t, 2, controller.ListNodes()[0].Record.Peer.Incarnation)
	require.Len(t, controller.ListUnregistered(), 1)

	// Another controller has heard a later incarnation.
	stop()
	waitUntil(t, func() bool { return !controller.HasSession("node-0") })
	require.EqualValues(t, 2, controller.ListNodes()[0].Record.Peer.Incarnation)
	controller.SetPool(&pb.PoolView{Index: 2, Nodes: []*pb.NodeStatus{{Record: buildRecord("node-0", 3)}}})
	require.EqualValues(t, 3, controller.ListNodes()[0].Record.Peer.Incarnation)
}

func TestNodeCannotRegisterUnderAnotherName(t *testing.T) {
	t.Parallel()
	pool := transporttest.NewPool(t)
	controller := startController(t, pool, "controller-0")
	link, err := pool.NewDialer(identity.RoleNode, "node-1").DialLink(t.Context(), controller.member.Target, transport.LaneControl)
	require.NoError(t, err)
	link.SendMessage(&pb.NodeSessionFrame{Kind: &pb.NodeSessionFrame_Hello{Hello: &pb.SessionHello{Record: buildRecord("node-0", 2)}}})
	_, err = link.ReceiveFrame()
	require.Error(t, err)
	require.Empty(t, controller.ListUnregistered())

	_, err = pool.NewDialer(identity.RoleAdministrator, "node-0").DialLink(t.Context(), controller.member.Target, transport.LaneControl)
	require.ErrorIs(t, err, transport.ErrRefused)
}

func TestStaleControllerCannotRollBackView(t *testing.T) {
	pool, current, agent := startSession(t)
	stale := startController(t, pool, "controller-1")
	view := buildPool(5)
	view.ControllerAddresses = []string{stale.proxy.GetAddress()}
	view.Revocations = []*pb.Revocation{{Role: "node", Name: "node-9"}}
	current.SetPool(view)
	stale.waitForSessionCount(t, 1)
	require.True(t, agent.HasBuildEnded(4))
	require.True(t, agent.config.Credentials.IsRevoked(identity.Identity{Role: identity.RoleNode, Name: "node-9"}))

	current.SetReady(false)
	waitUntil(t, func() bool { return agent.CheckHealth() != nil })
	stale.SetPool(buildPool(4))
	require.Never(t, func() bool { return !agent.HasBuildEnded(4) }, 4*heartbeatInterval, time.Millisecond)
	waitUntil(t, func() bool { return stale.GetHighestSubscribedIndex() == 5 })
	require.False(t, agent.HasBuildEnded(5))
	require.False(t, agent.IsPinExpired(6))

	view = view.CloneVT()
	view.Index, view.UnendedBuilds, view.RetainedBuilds = 6, nil, []ids.Build{5}
	stale.SetPool(view)
	waitUntil(t, func() bool { return agent.HasBuildEnded(5) })
	require.False(t, agent.IsPinExpired(5))
}

func TestTwoAddressesOfOneControllerShareOneSession(t *testing.T) {
	_, controller, agent := startSession(t)
	for index := ids.Build(2); index < 20; index++ {
		view := buildPool(uint64(index))
		view.ControllerAddresses = []string{controller.member.Server.GetAddress()}
		view.Nodes = append(view.Nodes, &pb.NodeStatus{Record: buildRecord(ids.Node(fmt.Sprint("node-", index)), 1)})
		controller.SetPool(view)
		waitUntil(t, func() bool { return agent.HasBuildEnded(index - 1) })
		require.Equal(t, ids.Node(fmt.Sprint("node-", index)), getNodeName(agent.ListNodes()[1]))
	}
	require.EqualValues(t, 1, controller.sessionCount.Load())
}
