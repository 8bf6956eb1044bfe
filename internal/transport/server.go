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

	"allstop/internal/identity"
)

const (
	// maxHandshakeCount bounds the connections that are not yet authenticated. More wait in the kernel.
	maxHandshakeCount = 4096
	acceptRetryDelay  = 50 * time.Millisecond
)

// Server accepts gRPC connections, links and streams on one TCP port.
type Server struct {
	listener     net.Listener
	credentials  *identity.Credentials
	tlsConfig    *tls.Config
	connections  *connectionSet
	grpcServer   *grpc.Server
	grpcListener net.Listener

	// These fields are constant once ServeConnections has been called.
	services        map[string]service
	streamListeners []net.Listener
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
		listener:    listener,
		credentials: credentials,
		tlsConfig:   newServerTLSConfig(credentials),
		connections: newConnectionSet(credentials),
		grpcServer:  newGRPCServer(),
		services:    map[string]service{},
	}
	// Each gRPC handler narrows the roles with RequireRole.
	s.grpcListener = s.listenService(grpcService, []identity.Role{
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
	s.services[lane.String()] = service{roles: roles, accept: func(c *connection) { accept(newLink(c)) }}
}

// ListenStreams admits unframed streams on lane from peers with one of roles. It must be called
// before ServeConnections.
func (s *Server) ListenStreams(lane Lane, roles []identity.Role) net.Listener {
	return s.listenService(lane.String(), roles)
}

func (s *Server) listenService(name string, roles []identity.Role) net.Listener {
	listener := newStreamListener(s.listener.Addr())
	s.services[name] = service{roles: roles, accept: listener.deliverConnection}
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

	handshakeSlots := make(chan struct{}, maxHandshakeCount)
	for {
		handshakeSlots <- struct{}{}
		socket, err := s.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil
		}
		if err != nil {
			slog.Warn("accept failed", "address", s.GetAddress(), "error", err)
			<-handshakeSlots
			time.Sleep(acceptRetryDelay)
			continue
		}
		group.Go(func() {
			defer func() { <-handshakeSlots }()
			s.serveSocket(socket)
		})
	}
}

func (s *Server) serveSocket(socket net.Conn) {
	c := s.connections.addConnection(tls.Server(wrapSocket(socket), s.tlsConfig))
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
	}
	if err := writeAdmission(c, refusal); err != nil || refusal != nil {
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
	name, err := parseProtocol(state.NegotiatedProtocol)
	if err != nil {
		return service{}, err
	}
	selected := s.services[name]
	if !slices.Contains(selected.roles, peer.Role) {
		return service{}, fmt.Errorf("%s may not use the service %q of %s", peer, name, s.credentials.GetIdentity())
	}
	s.connections.setPeer(c, peer)
	return selected, nil
}

// CloseRevoked closes the accepted connections of peers that now fail the revocation check of the credentials.
func (s *Server) CloseRevoked() {
	s.connections.closeRevoked()
}

// Close releases the port and closes every accepted connection, whether or not ServeConnections was called.
func (s *Server) Close() {
	s.listener.Close()
	for _, listener := range s.streamListeners {
		listener.Close()
	}
	s.connections.closeAll()
	s.grpcServer.Stop()
}
