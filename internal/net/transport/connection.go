package transport

import (
	"crypto/tls"
	"maps"
	"slices"
	"sync"
	"time"

	"allstop/internal/net/identity"
)

// connection is a TLS connection that belongs to a connectionSet until it is closed.
type connection struct {
	*tls.Conn
	set  *connectionSet
	peer identity.Identity // Set once, by connectionSet.setPeer.
	// expiry closes the connection when the peer's certificate expires. The set's mutex guards it.
	expiry *time.Timer
}

// Close omits the TLS closure alert, whose write can block. Framing reveals a truncated stream.
func (c *connection) Close() error {
	c.set.mutex.Lock()
	delete(c.set.connections, c)
	if c.expiry != nil {
		c.expiry.Stop()
	}
	c.set.mutex.Unlock()
	return c.NetConn().Close()
}

// connectionSet tracks the open connections of a Server or a Dialer.
type connectionSet struct {
	credentials *identity.Credentials

	mutex       sync.Mutex
	connections map[*connection]identity.Identity // The identity is zero during the handshake.
	isClosed    bool
}

func newConnectionSet(credentials *identity.Credentials) *connectionSet {
	return &connectionSet{credentials: credentials, connections: map[*connection]identity.Identity{}}
}

// addConnection takes ownership of tlsConnection, and closes it if the set is closed.
func (s *connectionSet) addConnection(tlsConnection *tls.Conn) *connection {
	added := &connection{Conn: tlsConnection, set: s}
	s.mutex.Lock()
	s.connections[added] = identity.Identity{}
	isClosed := s.isClosed
	s.mutex.Unlock()
	if isClosed {
		added.Close()
	}
	return added
}

// setPeer records the verified identity of c, which holds until its certificate expires. It closes c if
// a concurrent CloseRevoked has missed it.
func (s *connectionSet) setPeer(c *connection, peer identity.Identity) {
	c.peer = peer
	expiryTime := c.ConnectionState().PeerCertificates[0].NotAfter
	s.mutex.Lock()
	if _, isOpen := s.connections[c]; isOpen {
		s.connections[c] = peer
		c.expiry = time.AfterFunc(time.Until(expiryTime), func() { c.Close() })
	}
	s.mutex.Unlock()
	if s.credentials.IsRevoked(peer) {
		c.Close()
	}
}

// CloseRevoked closes the connections of peers that now fail the revocation check of the credentials.
func (s *connectionSet) CloseRevoked() { s.closeMatching(s.credentials.IsRevoked) }

func (s *connectionSet) closeMatching(matches func(identity.Identity) bool) {
	s.mutex.Lock()
	connections := maps.Clone(s.connections)
	s.mutex.Unlock()
	for c, peer := range connections {
		if peer != (identity.Identity{}) && matches(peer) {
			c.Close()
		}
	}
}

func (s *connectionSet) closeAll() {
	s.mutex.Lock()
	s.isClosed = true
	s.mutex.Unlock()
	s.DropConnections()
}

// DropConnectionsOf closes the present connections of the peers with one of roles.
func (s *connectionSet) DropConnectionsOf(roles ...identity.Role) {
	s.closeMatching(func(peer identity.Identity) bool { return slices.Contains(roles, peer.Role) })
}

// DropConnections closes the present connections, as if their peers had.
func (s *connectionSet) DropConnections() {
	s.mutex.Lock()
	connections := slices.Collect(maps.Keys(s.connections))
	s.mutex.Unlock()
	for _, c := range connections {
		c.Close()
	}
}
