package transport

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/connectivity"

	"allstop/internal/base/metrics"
	"allstop/internal/net/identity"
)

// A tunnel is a connection to a node that the caller cannot dial. The caller dials a controller and
// names the node. The controller sends the node a token through its session, the node dials the controller
// with that token, and the controller copies bytes between the two. Caller and node then run their usual TLS
// handshake inside, so a tunnel reaches every node that can heartbeat, and grants no access of its own.

// errNoSession reports that the controller of a tunnel answered, and has no session with the node.
var errNoSession = errors.New("controller has no session with the node")

var openTunnelCount = metrics.Factory.NewGauge(prometheus.GaugeOpts{
	Name: "allstop_tunnels", Help: "Connections to nodes that this controller carries, because the direct path failed.",
})

// HandleTunnels makes the server of a controller carry tunnels. It must be called before ServeConnections.
// offerTunnel has node call AcceptTunnel with token, or returns false if the node has no session.
func (s *Server) HandleTunnels(offerTunnel func(node, token string) bool) {
	s.startTunnelBroker(offerTunnel, getMaxTunnelCount())
}

func (s *Server) startTunnelBroker(offerTunnel func(node, token string) bool, maxTunnelCount int64) {
	broker := &tunnelBroker{offerTunnel: offerTunnel, permits: semaphore.NewWeighted(maxTunnelCount)}
	s.services[laneTunnelCaller] = service{roles: []identity.Role{identity.RoleNode, identity.RoleController}, accept: broker.serveCaller}
	s.services[laneTunnelCallee] = service{roles: []identity.Role{identity.RoleNode}, accept: broker.serveCallee}
}

// AcceptTunnel dials the controller at address, and serves the caller that waits there under token.
func (s *Server) AcceptTunnel(ctx context.Context, dialer *Dialer, address, token string) {
	c, err := s.dialTunnelCaller(ctx, dialer, address, token)
	if err != nil {
		slog.Debug("cannot accept a tunnel", "controller_address", address, "error", err)
		return
	}
	s.serveSocket(c)
}

// dialTunnelCaller dials for one caller at a time while there is a backlog of handshakes. Most callers then
// have a direct connection in that backlog, but for some the tunnel is the only route.
func (s *Server) dialTunnelCaller(ctx context.Context, dialer *Dialer, address, token string) (net.Conn, error) {
	if hasHandshakeBacklog() {
		offerTime := time.Now()
		s.tunnelMutex.Lock()
		defer s.tunnelMutex.Unlock()
		if time.Since(offerTime) > handshakeTimeout {
			return nil, errors.New("the offer has expired during a backlog of handshakes")
		}
	}
	return dialer.dialTunnelEnd(ctx, address, laneTunnelCallee, token)
}

// openSocket returns the connection on which the TLS handshake with target runs.
func (d *Dialer) openSocket(ctx context.Context, target Target) (net.Conn, error) {
	if target.TunnelAddress == "" {
		return d.dialSocket(ctx, "tcp", target.Address)
	}
	lane, argument := laneTunnelCaller, target.Name
	if target.Role == identity.RoleController {
		lane, argument = laneControllerTunnel, target.Address
	}
	c, err := d.dialTunnelEnd(ctx, target.TunnelAddress, lane, argument)
	if err != nil {
		return nil, fmt.Errorf("open a tunnel to %s through %s: %w", argument, target.TunnelAddress, err)
	}
	return c, nil
}

// closeAfterUse removes the gRPC connection of a tunnel once it has failed or become idle. gRPC would
// otherwise dial the controller again every second.
func (d *Dialer) closeAfterUse(target Target, client *sharedClient) {
	client.Connect()
	for state := connectivity.Idle; client.WaitForStateChange(context.Background(), state); {
		if state = client.GetState(); state != connectivity.Connecting && state != connectivity.Ready {
			break
		}
	}
	defer client.Close()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.clients[target] == client {
		delete(d.clients, target)
	}
}

// closePendingTunnels closes the gRPC connections to those of targets that are tunnels and have not been established.
func (d *Dialer) closePendingTunnels(targets []Target) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, target := range targets {
		if client := d.clients[target]; client != nil && target.TunnelAddress != "" && client.GetState() != connectivity.Ready {
			delete(d.clients, target)
			go client.Close()
		}
	}
}

// dialTunnelEnd sends argument to a controller, and returns the connection once the other end has arrived.
func (d *Dialer) dialTunnelEnd(ctx context.Context, address string, lane Lane, argument string) (net.Conn, error) {
	c, err := d.dialProtocol(ctx, Target{Address: address, Role: identity.RoleController}, formatProtocol(ProtocolVersion, lane))
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { c.Close() })()
	var refusal string
	if err = writeTextFrame(c, argument); err == nil {
		refusal, err = readTunnelFrame(c)
	}
	if refusal != "" {
		err = errNoSession
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func readTunnelFrame(c *connection) (string, error) {
	defer time.AfterFunc(handshakeTimeout, func() { c.Close() }).Stop()
	return readTextFrame(c)
}

type tunnelBroker struct {
	offerTunnel func(node, token string) bool
	callers     sync.Map // token -> *connection, while it waits for its node
	// permits bounds the tunnels that wait or are open. Nodes that are only slow ask for tunnels too, up to two for each
	// pair of them, and a controller without a free descriptor would lose its sessions.
	permits *semaphore.Weighted
}

func (b *tunnelBroker) serveCaller(caller *connection) {
	node, err := readTunnelFrame(caller)
	if err != nil || !b.permits.TryAcquire(1) {
		caller.Close()
		return
	}
	token := rand.Text()
	b.callers.Store(token, caller)
	if b.offerTunnel(node, token) {
		time.Sleep(handshakeTimeout)
	} else {
		_ = writeTextFrame(caller, errNoSession.Error())
	}
	if _, isWaiting := b.callers.LoadAndDelete(token); isWaiting {
		caller.Close()
		b.permits.Release(1)
	}
}

func (b *tunnelBroker) serveCallee(callee *connection) {
	defer callee.Close()
	token, err := readTunnelFrame(callee)
	if err != nil {
		return
	}
	found, isWaiting := b.callers.LoadAndDelete(token)
	if !isWaiting {
		return
	}
	caller := found.(*connection)
	defer b.permits.Release(1)
	openTunnelCount.Inc()
	defer openTunnelCount.Dec()
	// The end of either direction closes both connections.
	copyBytes := func(destination, source *connection) {
		if writeTextFrame(destination, "") == nil {
			_, _ = io.Copy(destination, source)
		}
		destination.Close()
		source.Close()
	}
	go copyBytes(caller, callee)
	copyBytes(callee, caller)
}
