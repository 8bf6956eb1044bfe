// Package controller is the controller daemon. It wires Raft, the node registry, the coordinators of
// its builds and the client API together.
//
// A controller answers clients and runs coordinators only while it is ready, that is, in contact with
// a quorum. It runs each term of a build's coordinator at most once, across restarts: when a
// coordinator has stopped for any reason, the build continues only under a new term.
package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"allstop/internal/base/ids"
	"allstop/internal/base/limits"
	"allstop/internal/base/metrics"
	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/control/consensus"
	"allstop/internal/control/poolstate"
	"allstop/internal/net/identity"
	"allstop/internal/net/membership"
	"allstop/internal/net/mesh"
	"allstop/internal/net/transport"
	"allstop/internal/store/artifact"
)

// DefaultRetention is how long an ended build, with its logs and artifacts, is kept by default.
const DefaultRetention = 7 * 24 * time.Hour

// Config holds the flags of a controller. Its name is the name in its credentials.
type Config struct {
	ListenAddress string
	// AdvertiseAddress is the address that others dial. It defaults to the one in Controllers.
	AdvertiseAddress string
	DataDirectory    string
	CredentialsFile  string
	// MetricsAddress serves /metrics and /healthz, unless it is empty.
	MetricsAddress string
	// Controllers maps names to addresses. This controller need not be listed.
	Controllers map[string]string
	// Bootstrap and TrustDisk are described in consensus.Config.
	Bootstrap, TrustDisk bool
	// Zone is the failure domain, as in the label of nodes. It may be empty.
	Zone string
	// Retention defaults to DefaultRetention. The Raft leader's value applies.
	Retention time.Duration
	// MaxStopDuration caps how long a build stays stopped; 0 for no limit.
	MaxStopDuration time.Duration
	// MaxClientSilence is the time for which a build or a debug session is kept for a silent client; 0 for the default.
	MaxClientSilence time.Duration
	// MaxRunningBuilds is the number of running builds past which new ones queue; 0 for the default.
	// The value of the controller that received the latest submission applies, and the Raft leader's while builds are queued.
	MaxRunningBuilds int
	// PacketBudget is the packets a second that the router sends to nodes; 0 for a default for each CPU.
	PacketBudget int

	// getWallTime is consensus.Config.GetWallTime.
	getWallTime func() time.Time
	// observeStart, if set, receives the controller before it serves.
	observeStart func(*controller)
}

type controller struct {
	queuedClients queuedClients

	config      Config
	name        string
	server      *transport.Server
	dialer      *transport.Dialer
	state       *poolstate.State
	raft        *consensus.Node
	registry    *membership.Registry
	router      *mesh.Router
	auditWrites auditWrites
	stalls      stallDetector
	peers       *transport.Peers
	debugCopies debugCopies
	artifacts   *artifact.Remote
	ends        *endConfirmations
	// peerSessions holds the last answers of the other controllers. It is nil unless one of them hears a node that this one does not.
	peerSessions atomic.Pointer[map[string]*pb.NodeSessionList]
	// coordinators is updated only under reconcileMu.
	coordinators      *coordinatorSet
	maintenanceNeeded wakeup.Signal

	reconcileMu sync.Mutex
	// view is the one that the registry has.
	view *pb.PoolView
	// reconciled closes at the next reconciliation.
	reconciled chan struct{}
}

// RunDaemon serves until ctx ends, and then returns nil.
func RunDaemon(ctx context.Context, config Config) error {
	for {
		if err := runController(ctx, config); !errors.Is(err, consensus.ErrDiskSetAside) && !errors.Is(err, consensus.ErrSuperseded) {
			return err
		}
	}
}

func runController(ctx context.Context, config Config) error {
	if config.Retention < 0 || config.MaxRunningBuilds < 0 {
		return fmt.Errorf("retention %v and running build limit %d must not be negative", config.Retention, config.MaxRunningBuilds)
	}
	credentials, err := identity.LoadCredentials(config.CredentialsFile)
	if err != nil {
		return err
	}
	if self := credentials.GetIdentity(); self.Role != identity.RoleController {
		return fmt.Errorf("%s holds the credentials of %s; expected those of a controller", config.CredentialsFile, self)
	}
	server, err := transport.OpenServer(config.ListenAddress, credentials)
	if err != nil {
		return err
	}
	defer server.Close()
	dialer := transport.NewDialer(credentials)
	defer dialer.Close()
	return serveRequests(ctx, config, credentials, server, dialer)
}

// serveRequests is RunDaemon on a server that is already bound.
func serveRequests(ctx context.Context, config Config, credentials *identity.Credentials, server *transport.Server, dialer *transport.Dialer) error {
	group, ctx := errgroup.WithContext(ctx)
	c, err := newController(ctx, config, credentials, server, dialer)
	if err != nil {
		return err
	}
	if config.observeStart != nil {
		config.observeStart(c)
	}
	slog.Info("controller is listening", "controller", c.name, "address", c.config.AdvertiseAddress)
	group.Go(func() error { return c.raft.RunMember(ctx) })
	group.Go(func() error { return server.ServeConnections(ctx) })
	group.Go(func() error {
		return metrics.ServeMetrics(ctx, config.MetricsAddress, c.checkHealth, metrics.NewExpiryGauge(credentials.GetExpiryTime))
	})
	for _, run := range []func(context.Context){c.registry.MonitorNodes, c.runReconciliation, c.runMaintenance, c.runGauges, c.monitorPeerSessions, c.monitorProgress, c.proposeStoredAuditCopies} {
		group.Go(func() error {
			run(ctx)
			return nil
		})
	}
	defer c.waitForCoordinators()
	return group.Wait()
}

// newController registers all services with server. Coordinators run until ctx ends, at the latest.
func newController(ctx context.Context, config Config, credentials *identity.Credentials, server *transport.Server, dialer *transport.Dialer) (*controller, error) {
	name := credentials.GetIdentity().Name
	config.Retention = cmp.Or(config.Retention, DefaultRetention)
	config.MaxRunningBuilds = cmp.Or(config.MaxRunningBuilds, limits.DefaultRunningBuildCount)
	config.AdvertiseAddress = cmp.Or(config.AdvertiseAddress, config.Controllers[name], server.GetAddress())
	if err := transport.CheckDialAddress(config.AdvertiseAddress); err != nil {
		return nil, fmt.Errorf("%w; set --advertise", err)
	}
	addresses := map[string]string{name: config.AdvertiseAddress}
	maps.Copy(addresses, config.Controllers)

	c := &controller{
		config:            config,
		name:              name,
		server:            server,
		dialer:            dialer,
		state:             poolstate.New(),
		debugCopies:       debugCopies{byBuild: map[ids.Build]*pb.DebugStateCopy{}},
		maintenanceNeeded: wakeup.NewSignal(),
		view:              &pb.PoolView{},
		reconciled:        make(chan struct{}),
	}
	var err error
	c.raft, err = consensus.OpenNode(consensus.Config{
		Name:             name,
		Directory:        config.DataDirectory,
		Addresses:        addresses,
		Bootstrap:        config.Bootstrap,
		Zone:             config.Zone,
		CheckNewGroup:    membership.CheckFirstControllerZones,
		CheckVoterChange: c.checkVoterZones,
		TrustDisk:        config.TrustDisk,
		Listener:         server.ListenStreams(transport.LaneRaft, []identity.Role{identity.RoleController}),
		Dialer:           dialer,
		StateMachine:     c.state,
		History:          c.state,
		CheckProgress:    c.stalls.checkProgress,
		GetWallTime:      config.getWallTime,
		AdvertiseAddress: config.AdvertiseAddress,
	})
	if err != nil {
		return nil, err
	}
	credentials.SetRevocationCheck(func(peer identity.Identity) bool { return membership.IsRevoked(c.state.ListRevocations(), peer) })
	c.ends = newEndConfirmations()
	c.coordinators = newCoordinatorSet(ctx, name, c.newCoordinator, c.requestMaintenance)
	server.HandleTunnels(c.offerTunnel)
	server.HandleControllerTunnels(dialer, c.listMemberAddresses)
	c.registry = membership.NewRegistry(server, membership.RegistryConfig{
		HandleSessionStart: c.coordinators.handleSessionStart,
		HandleFrame:        c.handleFrame,
		ListTraceDigests:   c.state.ListTraceDigests,
		HandleNodeChange: func() {
			c.coordinators.handleNodeChange()
			c.requestMaintenance()
		},
	})
	c.router = mesh.NewRouter(server, dialer, ids.Node(name), cmp.Or(config.PacketBudget, mesh.DefaultPacketBudget*runtime.NumCPU()))
	c.peers = transport.NewPeers(dialer, c)
	c.artifacts = artifact.NewRemote(c.peers, artifactPool{c})

	artifact.RegisterGateway(server, c.artifacts, c)
	pb.RegisterPoolServiceServer(server.GetRegistrar(), &poolService{controller: c})
	pb.RegisterBuildServiceServer(server.GetRegistrar(), &buildService{controller: c})
	pb.RegisterDebugServiceServer(server.GetRegistrar(), &debugService{controller: c})
	pb.RegisterClientAgentServiceServer(server.GetRegistrar(), &clientAgentService{controller: c})
	pb.RegisterDumpServiceServer(server.GetRegistrar(), &dumpService{controller: c})
	pb.RegisterAdministrationServiceServer(server.GetRegistrar(), &administrationService{controller: c})
	registerProfileServices(server, c)
	pb.RegisterNativeServiceServer(server.GetRegistrar(), &nativeGateway{controller: c})
	pb.RegisterDepartureServiceServer(server.GetRegistrar(), &departureService{controller: c})
	pb.RegisterControllerServiceServer(server.GetRegistrar(), &controllerService{controller: c})
	return c, nil
}

// checkReady returns the reason why the controller has no quorum, if it has none.
func (c *controller) checkReady() error {
	if status, _ := c.raft.GetStatus(); !status.Ready {
		return errors.New(status.WaitingReason)
	}
	return nil
}

// mayHaveSplitOff reports whether the controller is the only member that it knows, so that others may have a later state.
func (c *controller) mayHaveSplitOff() bool {
	status, _ := c.raft.GetStatus()
	return len(status.Members) <= 1
}

// checkHealth returns the reason why the controller may lack the state of its pool, or its disk lacks a confirmed change, if there is one.
func (c *controller) checkHealth() error {
	if err := c.checkReady(); err != nil {
		return err
	}
	if err := c.registry.CheckStateCurrent(); err != nil && c.mayHaveSplitOff() {
		return err
	}
	return c.raft.CheckDurability()
}

// waitForCoordinators must be called after the context of the coordinators has ended.
func (c *controller) waitForCoordinators() {
	c.reconcileMu.Lock()
	defer c.reconcileMu.Unlock()
	c.coordinators.group.Wait()
}
