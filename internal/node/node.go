// Package node is the agent of one build machine. It runs the threads and commands of many builds.
//
// Each build on the node has one lock, which guards its gate, its shards and its threads. A thread
// takes that lock for every builtin with an effect, so nothing has an effect behind a closed gate.
//
// stop.go follows a breakpoint through the node, and messages.go a message.
package node

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"allstop/internal/base/ids"
	"allstop/internal/base/limits"
	"allstop/internal/base/metrics"
	"allstop/internal/base/pb"
	"allstop/internal/exec/actioncache"
	"allstop/internal/exec/command"
	"allstop/internal/exec/commanddebug"
	"allstop/internal/exec/fileview"
	"allstop/internal/language/interpreter/guard"
	"allstop/internal/net/goprofile"
	"allstop/internal/net/identity"
	"allstop/internal/net/membership"
	"allstop/internal/net/mesh"
	"allstop/internal/net/transport"
	"allstop/internal/node/executor"
	"allstop/internal/node/health"
	"allstop/internal/node/heaplimit"
	"allstop/internal/node/scheduler"
	"allstop/internal/store/artifact"
	"allstop/internal/store/eventlog"
)

// Config holds the flags of the node command.
type Config struct {
	ListenAddress string
	// AdvertiseAddress is the address that other members dial; the listener's if empty.
	AdvertiseAddress string
	DataDirectory    string
	CredentialsFile  string
	// MetricsAddress serves metrics and health checks unless it is empty.
	MetricsAddress string
	Controllers    []string
	Labels         map[string]string
	// Slots is the number of CPU slots for commands; the number of processors if 0.
	Slots       int
	Freezer     string
	CommandUser string
	// Isolation and HiddenPaths are as in command.Config.
	Isolation   string
	HiddenPaths []string
	// CacheSizeMiB bounds the node's part of the action cache.
	CacheSizeMiB uint32
	// IsRouter makes the node route the messages of others, and take no work.
	IsRouter bool
	// Once Leave is closed, the node hands over its work for up to LeaveTimeout, and then RunDaemon returns. Leave may be nil.
	Leave        <-chan struct{}
	LeaveTimeout time.Duration
}

type node struct {
	pb.UnimplementedRegenerationServiceServer

	ctx        context.Context
	record     *pb.NodeRecord
	server     *transport.Server
	dialer     *transport.Dialer
	mesh       *mesh.Mesh
	agent      *membership.Agent
	logs       *eventlog.Service
	artifacts  *artifact.Service
	runner     *command.Runner
	shared     *executor.Shared
	health     *health.Monitor
	recoveries health.RecoveryTracker
	departure  *departure
	// interpreterPool leaves one of Go's processors
	// free, so that a control frame never waits behind a thread.
	interpreterPool *scheduler.Pool
	memory          *sharedMemory
	heap            *heaplimit.Enforcer
	slotVersion     atomic.Uint64

	mu            sync.RWMutex
	builds        map[ids.Build]*build
	closingBuilds map[ids.Build]*closingBuild
}

// RunDaemon serves until ctx ends or the node has left the pool, then kills all commands.
func RunDaemon(ctx context.Context, config Config) error {
	if config.Slots == 0 {
		config.Slots = runtime.NumCPU()
	}
	config.Slots = health.LimitSlotCount(config.Slots)
	guard.SetMemorySize(int64(health.GetMemorySize()))
	credentials, err := identity.LoadCredentials(config.CredentialsFile)
	if err != nil {
		return err
	}
	self := credentials.GetIdentity()
	if self.Role != identity.RoleNode {
		return fmt.Errorf("credentials %s have role %s, expected %s", config.CredentialsFile, self.Role, identity.RoleNode)
	}
	if config.IsRouter && !self.MayRoute {
		return fmt.Errorf("credentials %s do not permit --router; issue them with `allstop credentials issue --router`", config.CredentialsFile)
	}
	unlock, err := lockDataDirectory(config.DataDirectory)
	if err != nil {
		return err
	}
	defer unlock()
	history, err := openHistoryFile(config.DataDirectory)
	if err != nil {
		return err
	}

	ctx, exit := context.WithCancel(ctx)
	defer exit()
	group, ctx := errgroup.WithContext(ctx)
	n := &node{
		ctx:             ctx,
		dialer:          transport.NewDialer(credentials),
		interpreterPool: scheduler.NewPool(scheduler.ConfigureProcessors()),
		memory:          newSharedMemory(),
		builds:          map[ids.Build]*build{},
		closingBuilds:   map[ids.Build]*closingBuild{},
	}
	defer n.dialer.Close()
	if n.server, err = transport.OpenServer(config.ListenAddress, credentials); err != nil {
		return err
	}
	defer n.server.Close()
	if config.AdvertiseAddress == "" {
		config.AdvertiseAddress = n.server.GetAddress()
	}
	if err := transport.CheckDialAddress(config.AdvertiseAddress); err != nil {
		return fmt.Errorf("%w; set --advertise", err)
	}
	peer := &pb.Peer{Name: ids.Node(self.Name), Address: config.AdvertiseAddress, Incarnation: rand.Uint64()}
	n.record = &pb.NodeRecord{Peer: peer, Labels: config.Labels, Slots: uint32(config.Slots), MemoryMib: executor.ComputeMemoryMiB(health.GetMemorySize())}
	n.mesh = mesh.New(n.server, n.dialer, peer.Name)
	n.mesh.SetThrottleCheck(func() bool { return n.runner.IsLightUserShortOfCPU() })
	n.mesh.EnableShortcuts(ctx, peer.Address)
	if n.record.Router = config.IsRouter; config.IsRouter {
		n.mesh.StartRouter(ctx, n.server)
	}
	if err := membership.CheckRecordSize(n.record); err != nil {
		return err
	}
	n.agent = membership.NewAgent(membership.AgentConfig{
		Self: n.record, Controllers: config.Controllers, Dialer: n.dialer, Credentials: credentials,
		ConnectRouter: n.mesh.ConnectRouter, GetLoad: n.getLoad, HandleShares: n.handleShares,
		HandleFrame: n.handleFrame, HandleViewChange: n.handleViewChange,
		DisconnectDedicatedRouters: func() { n.mesh.SetDedicatedRouters(ctx, nil) },
	})
	n.mesh.HandleFrames(mesh.ProtocolEnvelopes, n.handleBatch)
	if n.logs, err = eventlog.NewService(filepath.Join(config.DataDirectory, "logs"), peer, n.mesh); err != nil {
		return err
	}
	defer n.logs.Close()
	peers := transport.NewPeers(n.dialer, n.agent)
	pb.RegisterPeerServiceServer(n.server.GetRegistrar(), peers)
	n.artifacts, err = artifact.NewService(artifact.ServiceConfig{
		Directory: filepath.Join(config.DataDirectory, "artifacts"), Self: peer, Server: n.server, Peers: peers, Pool: n.agent, Mesh: n.mesh,
	})
	if err != nil {
		return err
	}
	n.runner, err = command.NewRunner(command.Config{
		Directory: filepath.Join(config.DataDirectory, "commands"), AgentName: self.Name, PoolID: credentials.GetCertificate().Leaf.AuthorityKeyId,
		Freezer: config.Freezer, Slots: config.Slots, User: config.CommandUser, Isolation: config.Isolation,
		HiddenPaths: append(config.HiddenPaths, config.DataDirectory), CredentialsFile: config.CredentialsFile,
	})
	if err != nil {
		return err
	}
	defer n.runner.Close()
	n.shared = &executor.Shared{Peers: peers}
	cacheLimit := health.ComputeCacheLimit(config.DataDirectory)
	n.shared.Views, err = fileview.OpenService(fileview.ServiceConfig{
		Directory: filepath.Join(config.DataDirectory, "views"), Capacity: min(limits.ViewCacheSize, cacheLimit), Sandbox: n.runner.DescribeSandbox(), Artifacts: n.artifacts,
	})
	if err != nil {
		return err
	}
	n.shared.Cache, err = actioncache.Open(actioncache.Config{
		Directory: filepath.Join(config.DataDirectory, "cache"),
		Capacity:  min(int64(config.CacheSizeMiB)<<20, cacheLimit), NodeName: peer.Name, Artifacts: n.artifacts, Peers: peers, Mesh: n.mesh, ListNodes: n.agent.ListNodes,
	})
	if err != nil {
		return err
	}
	pb.RegisterActionCacheServiceServer(n.server.GetRegistrar(), n.shared.Cache)
	n.heap = heaplimit.NewEnforcer(n.listHeapBuilds)
	n.health = health.NewMonitor(config.DataDirectory, n.runner, &n.recoveries)
	n.shared.Health = n.health
	n.artifacts.SetDiskCheck(n.health.MeasureShortage)
	n.artifacts.SetSpaceCheck(n.health.HasSpace)
	buildLimit := health.ComputeBuildLimit(config.DataDirectory)
	n.artifacts.SetBuildLimit(buildLimit.Size, buildLimit.FileCount, func() bool { return n.runner.IsDiskLimitExceeded(buildLimit) })
	n.shared.Debugger = commanddebug.NewService(commanddebug.Config{
		NodeName: peer.Name, TemporaryDirectory: filepath.Join(config.DataDirectory, "commands"), IsDiskFull: n.health.CheckDisk,
	})
	pb.RegisterNativeServiceServer(n.server.GetRegistrar(), n.shared.Debugger)
	pb.RegisterRegenerationServiceServer(n.server.GetRegistrar(), n)
	pb.RegisterPublicationServiceServer(n.server.GetRegistrar(), publicationServer{node: n})
	pb.RegisterLineageServiceServer(n.server.GetRegistrar(), lineageServer{node: n})
	pb.RegisterHandoverServiceServer(n.server.GetRegistrar(), handoverServer{node: n})
	goprofile.RegisterService(n.server)
	n.departure = &departure{self: peer, dialer: n.dialer, agent: n.agent, controllers: config.Controllers, artifacts: n.artifacts}

	slog.Info("node started", "name", peer.Name, "address", peer.Address, "incarnation", peer.Incarnation, "slots", config.Slots)
	group.Go(func() error {
		// Nothing is served or deleted until the data directory is known to be this pool's.
		if n.joinPool(ctx, history) {
			n.departure.hasJoined.Store(true)
			group.Go(func() error { return n.server.ServeConnections(ctx) })
			group.Go(func() error { n.agent.MaintainSessions(ctx); return nil })
			group.Go(func() error { n.artifacts.RunMaintenance(ctx); return nil })
			group.Go(func() error { n.health.MonitorResources(ctx, n.reclaimSpace); return nil })
			n.saveHistoryChanges(ctx, history)
		}
		return nil
	})
	group.Go(func() error {
		membership.MonitorReachability(ctx, peers, n.agent, peer.Name, n.health.ReportIsolation)
		return nil
	})
	group.Go(func() error { n.shared.Debugger.ExpireSubjects(ctx); return nil })
	group.Go(func() error { n.heap.EnforceLimit(ctx); return nil })
	group.Go(func() error {
		select {
		case <-ctx.Done():
		case <-config.Leave:
			if err := n.departure.leavePool(ctx, config.LeaveTimeout); err != nil {
				return err
			}
			exit()
		}
		return nil
	})
	gauges := append(n.listGauges(), metrics.NewExpiryGauge(credentials.GetExpiryTime))
	checkHealth := func() error { return n.agent.CheckRegistration(peer) }
	group.Go(func() error { return metrics.ServeMetrics(ctx, config.MetricsAddress, checkHealth, gauges...) })
	err = group.Wait()
	// Closing the builds first keeps the deaths of their commands out of the event logs.
	n.removeAllBuilds()
	return err
}

func (n *node) reclaimSpace() {
	n.shared.Views.ReclaimSpace()
	n.shared.Cache.ReclaimSpace()
	n.artifacts.ReclaimSpace(n.agent.HasBuildEnded)
}

func (n *node) listBuilds() []*build {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return slices.Collect(maps.Values(n.builds))
}

func (n *node) findBuild(id ids.Build) *build {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return n.builds[id]
}

// openBuild returns the build with id, or nil if it has ended. A directive, an assignment or an
// envelope may each be the first message about a build.
func (n *node) openBuild(id ids.Build) *build {
	if b := n.findBuild(id); b != nil || n.agent.HasBuildEnded(id) {
		return b
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.builds[id] == nil && n.closingBuilds[id] == nil {
		n.builds[id] = newBuild(n, id)
		n.memory.setBuildCount(len(n.builds))
	}
	return n.builds[id]
}

func (n *node) handleViewChange() {
	n.server.CloseRevoked()
	n.dialer.CloseRevoked()
	n.mesh.SetDedicatedRouters(n.ctx, mesh.ListDedicatedRouters(n.agent.ListNodes()))
	for _, b := range n.listBuilds() {
		if n.agent.HasBuildEnded(b.id) {
			go n.removeBuild(b.id)
		}
	}
	n.logs.RetainBuilds(n.agent.HasBuildEnded)
}

func (n *node) handleFrame(session *membership.Session, frame *pb.ControllerFrame) {
	switch {
	case frame.GetEnd():
		go func() {
			reply := &pb.NodeFrame{Build: frame.Build, Term: frame.Term, Kind: &pb.NodeFrame_Ended{Ended: true}}
			reply.Survivors = n.removeBuild(frame.Build)
			session.SendFrame(reply)
		}()
	case frame.GetLastLinesRequest() != nil:
		go n.answerLastLinesRequest(session, frame)
	case frame.GetMissedStop():
		n.health.RecordMissedStop()
	case frame.GetTunnelOffer() != nil:
		go n.server.AcceptTunnel(n.ctx, n.dialer, frame.GetTunnelOffer().ControllerAddress, frame.GetTunnelOffer().Token)
	case frame.GetAssignment().GetRevokeShards() && n.findBuild(frame.Build) == nil:
	default:
		if b := n.openBuild(frame.Build); b != nil {
			b.handleFrame(session, frame)
		}
	}
}
