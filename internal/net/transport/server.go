package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"allstop/internal/net/identity"
)

const (
	// maxHandshakeCount bounds the connections that are not yet authenticated. More wait in the kernel.
	maxHandshakeCount = 4096
	acceptRetryDelay  = 50 * time.Millisecond
)

// Server accepts gRPC connections, links and streams on one TCP port.
type Server struct {
	*connectionSet
	listener     net.Listener
	grpcServer   *grpc.Server
	grpcListener net.Listener

	// These fields are constant once ServeConnections has been called.
	services        map[Lane]service
	streamListeners []net.Listener

	// tunnelMutex serializes dialTunnelCaller.
	tunnelMutex sync.Mutex
}

type service struct {
	roles  []identity.Role
	accept func(*connection)
}

// OpenServer binds address. Connections wait until ServeConnections is called.
func OpenServer(address string, credentials *identity.Credentials) (*Server, error) {
	config := net.ListenConfig{KeepAliveConfig: tcpKeepAlive}
	config.SetMultipathTCP(false)
	listener, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	s := &Server{
		connectionSet: newConnectionSet(credentials),
		listener:      listener,
		grpcServer:    newGRPCServer(),
		services:      map[Lane]service{},
	}
	// Each gRPC handler narrows the roles with RequireRole.
	s.grpcListener = s.ListenStreams(laneGRPC, []identity.Role{
		identity.RoleController, identity.RoleNode, identity.RoleUser, identity.RoleAdministrator,
	})
	return s, nil
}

// GetAddress returns the bound address as HOST:PORT.
func (s *Server) GetAddress() string {
	return s.listener.Addr().String()
}

// GetRegistrar returns the registrar of gRPC services, for use before ServeConnections.
func (s *Server) GetRegistrar() grpc.ServiceRegistrar {
	return s.grpcServer
}

// HandleLinks admits links on lane from peers with one of roles. It must be called before ServeConnections.
// accept runs in a goroutine of its own and owns the link, also after it returns.
func (s *Server) HandleLinks(lane Lane, roles []identity.Role, accept func(*Link)) {
	s.services[lane] = service{roles: roles, accept: func(c *connection) { accept(newLink(c)) }}
}

// ListenStreams admits unframed streams on lane from peers with one of roles. It must be called
// before ServeConnections.
func (s *Server) ListenStreams(lane Lane, roles []identity.Role) net.Listener {
	listener := newStreamListener(s.listener.Addr())
	s.services[lane] = service{roles: roles, accept: listener.deliverConnection}
	s.streamListeners = append(s.streamListeners, listener)
	return listener
}

// ServeConnections accepts connections until ctx ends or Close is called. It then closes every accepted
// connection and returns nil, without waiting for handlers.
func (s *Server) ServeConnections(ctx context.Context) error {
	var group sync.WaitGroup
	defer group.Wait()
	defer s.Close()
	defer context.AfterFunc(ctx, s.Close)()
	// grpcListener fails only when Close has closed it.
	group.Go(func() { _ = s.grpcServer.Serve(s.grpcListener) })

	handshakePermits := make(chan struct{}, maxHandshakeCount)
	for {
		handshakePermits <- struct{}{}
		socket, err := s.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil
		}
		if err != nil {
			slog.Warn("accept failed", "address", s.GetAddress(), "error", err)
			<-handshakePermits
			time.Sleep(acceptRetryDelay)
			continue
		}
		group.Go(func() {
			defer func() { <-handshakePermits }()
			s.serveSocket(socket)
		})
	}
}

func (s *Server) serveSocket(socket net.Conn) {
	c := s.addConnection(tls.Server(wrapSocket(socket), &tls.Config{GetConfigForClient: s.chooseTLSConfig}))
	timeout := time.AfterFunc(handshakeTimeout, func() { c.Close() })
	defer timeout.Stop()
	if err := c.Handshake(); err != nil {
		slog.Debug("handshake failed", "remote_address", socket.RemoteAddr(), "error", err)
		c.Close()
		return
	}
	selected, refusal := s.admitClient(c)
	if refusal != nil {
		refusedConnectionCount.Inc()
		slog.Warn("connection refused", "remote_address", socket.RemoteAddr(), "error", refusal)
		_ = writeTextFrame(c, refusal.Error()) // The connection closes in any case.
	}
	if refusal != nil || writeTextFrame(c, "") != nil {
		c.Close()
		return
	}
	// A new goroutine does not inherit the stack that the handshake has grown.
	go selected.accept(c)
}

func (s *Server) admitClient(c *connection) (service, error) {
	state := c.ConnectionState()
	peer, err := s.credentials.VerifyPeer(state.PeerCertificates[0])
	if err != nil {
		return service{}, err
	}
	lane, err := parseProtocol(state.NegotiatedProtocol)
	if err != nil {
		return service{}, err
	}
	selected := s.services[lane]
	if !slices.Contains(selected.roles, peer.Role) {
		return service{}, fmt.Errorf("%s may not use the service %q of %s", peer, lane, s.credentials.GetIdentity())
	}
	s.setPeer(c, peer)
	return selected, nil
}

// Close releases the port and closes every accepted connection, whether or not ServeConnections was called.
func (s *Server) Close() {
	s.listener.Close()
	for _, listener := range s.streamListeners {
		listener.Close()
	}
	s.closeAll()
	s.grpcServer.Stop()
}
