package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	"allstop/internal/net/identity"
)

// Target is an address and the identity that must answer there.
type Target struct {
	Address string
	Role    identity.Role
	// Name is empty if any holder of Role is acceptable.
	Name string
	// TunnelAddress, if set, is that of a controller through which the node Name, or the controller at Address, is reached.
	TunnelAddress string
}

func (t Target) checkIdentity(peer identity.Identity) error {
	if peer.Role != t.Role {
		return fmt.Errorf("server is %s, expected role %s", peer, t.Role)
	}
	if t.Name != "" && peer.Name != t.Name {
		return fmt.Errorf("server is %s, expected name %q", peer, t.Name)
	}
	return nil
}

// Dialer makes connections with one identity. It is safe for concurrent use.
type Dialer struct {
	*connectionSet
	dialSocket  func(ctx context.Context, network, address string) (net.Conn, error)
	dialPermits *semaphore.Weighted
	// controllerAddresses is the argument of UseControllerTunnels.
	controllerAddresses []string

	mutex   sync.Mutex
	clients map[Target]*sharedClient // Nil once closed.
}

// sharedClient is a result of GetConnection. Dialer.mutex guards requestTime, when it was last returned.
type sharedClient struct {
	*grpc.ClientConn
	requestTime time.Time
}

// NewDialer returns a dialer that presents credentials.
func NewDialer(credentials *identity.Credentials) *Dialer {
	return &Dialer{
		connectionSet: newConnectionSet(credentials),
		dialSocket:    processResolver.dialSocket,
		dialPermits:   semaphore.NewWeighted(maxDialCount),
		clients:       map[Target]*sharedClient{},
	}
}

// DialLink returns a link that target has admitted. ctx bounds only the dial.
func (d *Dialer) DialLink(ctx context.Context, target Target, lane Lane) (*Link, error) {
	c, err := d.dialLane(ctx, target, lane)
	if err != nil {
		return nil, err
	}
	return newLink(c), nil
}

// DialStream returns an unframed stream that target has admitted. ctx bounds only the dial.
func (d *Dialer) DialStream(ctx context.Context, target Target, lane Lane) (net.Conn, error) {
	c, err := d.dialLane(ctx, target, lane)
	if err != nil {
		return nil, err
	}
	return c, nil
}

// dialProtocol returns a connection with the ALPN name protocol, once target has admitted it.
func (d *Dialer) dialProtocol(ctx context.Context, target Target, protocol string) (*connection, error) {
	socket, err := d.openSocket(ctx, target)
	if err != nil {
		return nil, err
	}
	var peer identity.Identity
	config := newTLSConfig(d.credentials, protocol)
	config.VerifyConnection = func(state tls.ConnectionState) (err error) {
		if peer, err = d.credentials.VerifyPeer(state.PeerCertificates[0]); err == nil {
			err = target.checkIdentity(peer)
		}
		if err != nil {
			return fmt.Errorf("%w: %w", ErrRefused, err)
		}
		return nil
	}
	c := d.addConnection(tls.Client(wrapSocket(socket), config))

	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	stopInterrupt := context.AfterFunc(ctx, func() { c.Close() })
	if err = c.Handshake(); err == nil {
		err = readAdmission(c)
	}
	if !stopInterrupt() {
		err = ctx.Err()
	}
	if err != nil {
		c.Close()
		return nil, fmt.Errorf("handshake with %s: %w", target.Address, err)
	}
	d.setPeer(c, peer)
	return c, nil
}

// GetConnection returns the shared gRPC connection to target, which the caller must neither close nor keep unused.
// It connects at the first call of a method, and again after a failure or an idle period.
func (d *Dialer) GetConnection(target Target) (*grpc.ClientConn, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.clients == nil {
		return nil, fmt.Errorf("connect to %s: %w", target.Address, net.ErrClosed)
	}
	if client := d.clients[target]; client != nil {
		client.requestTime = time.Now()
		return client.ClientConn, nil
	}
	connection, err := newGRPCClient(target.Address, func(ctx context.Context, _ string) (net.Conn, error) {
		if len(d.controllerAddresses) > 0 {
			return d.dialAnyPath(ctx, target, laneGRPC)
		}
		return d.DialStream(ctx, target, laneGRPC)
	})
	if err != nil {
		return nil, fmt.Errorf("connect to %s: %w", target.Address, err)
	}
	client := &sharedClient{ClientConn: connection, requestTime: time.Now()}
	d.clients[target] = client
	if target.TunnelAddress != "" {
		go d.closeAfterUse(target, client)
	} else if target.Role == identity.RoleNode {
		d.closeWhenIdle(target, client)
	}
	return connection, nil
}

// closeWhenIdle removes client once it has no socket and has not been requested for grpcIdleTimeout. An idle
// gRPC connection keeps its goroutines, so a member would otherwise have some for every node that it has ever called.
func (d *Dialer) closeWhenIdle(target Target, client *sharedClient) {
	time.AfterFunc(grpcIdleTimeout/4, func() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		switch {
		case d.clients[target] != client:
		case client.GetState() != connectivity.Idle || time.Since(client.requestTime) < grpcIdleTimeout:
			d.closeWhenIdle(target, client)
		default:
			delete(d.clients, target)
			go client.Close()
		}
	})
}

// Close closes every connection, link and stream of the dialer. Later dials fail.
func (d *Dialer) Close() {
	d.mutex.Lock()
	clients := d.clients
	d.clients = nil
	d.mutex.Unlock()
	for _, client := range clients {
		client.Close()
	}
	d.closeAll()
}
