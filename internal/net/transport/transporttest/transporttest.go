// Package transporttest creates authorities, servers and dialers on loopback for tests.
// Everything that it creates is closed when the test ends.
package transporttest

import (
	"context"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/identity"
	"allstop/internal/net/transport"
)

// Pool issues credentials from one temporary authority.
type Pool struct {
	Authority *identity.Authority
	t         testing.TB
}

// NewPool creates an authority.
func NewPool(t testing.TB) *Pool {
	t.Helper()
	authority, err := identity.CreateAuthority(t.TempDir())
	require.NoError(t, err)
	return &Pool{Authority: authority, t: t}
}

// IssueBundle returns a PEM bundle that is valid for a day.
func (p *Pool) IssueBundle(role identity.Role, name string) []byte {
	p.t.Helper()
	bundle, err := p.Authority.IssueBundle(role, name, 24*time.Hour)
	require.NoError(p.t, err)
	return bundle
}

// IssueCredentials returns new credentials.
func (p *Pool) IssueCredentials(role identity.Role, name string) *identity.Credentials {
	p.t.Helper()
	credentials, err := identity.ParseCredentials(p.IssueBundle(role, name))
	require.NoError(p.t, err)
	return credentials
}

// WriteCredentials returns the path of a new credentials file.
func (p *Pool) WriteCredentials(role identity.Role, name string) string {
	p.t.Helper()
	path := filepath.Join(p.t.TempDir(), "credentials.pem")
	require.NoError(p.t, identity.WriteCredentials(path, p.IssueBundle(role, name)))
	return path
}

// NewDialer returns a dialer with new credentials.
func (p *Pool) NewDialer(role identity.Role, name string) *transport.Dialer {
	p.t.Helper()
	dialer := transport.NewDialer(p.IssueCredentials(role, name))
	p.t.Cleanup(dialer.Close)
	return dialer
}

// Member is a server and a dialer with the same credentials.
type Member struct {
	Credentials *identity.Credentials
	Server      *transport.Server
	Dialer      *transport.Dialer
	// Peer has a random incarnation.
	Peer   *pb.Peer
	Target transport.Target

	t       testing.TB
	serving sync.WaitGroup
}

// NewMember listens on a free port. The caller registers handlers, then calls StartServer.
func (p *Pool) NewMember(role identity.Role, name string) *Member {
	p.t.Helper()
	return p.NewMemberAt(role, name, "127.0.0.1:0")
}

// NewMemberAt is NewMember at a given address, such as that of a stopped member.
func (p *Pool) NewMemberAt(role identity.Role, name, address string) *Member {
	p.t.Helper()
	credentials := p.IssueCredentials(role, name)
	server, err := transport.OpenServer(address, credentials)
	require.NoError(p.t, err)
	member := &Member{
		Credentials: credentials,
		Server:      server,
		Dialer:      transport.NewDialer(credentials),
		Peer:        &pb.Peer{Name: ids.Node(name), Address: server.GetAddress(), Incarnation: rand.Uint64()},
		Target:      transport.Target{Address: server.GetAddress(), Role: role, Name: name},
		t:           p.t,
	}
	p.t.Cleanup(member.StopServer)
	return member
}

// StartServer serves in the background.
func (m *Member) StartServer() {
	m.serving.Go(func() { assert.NoError(m.t, m.Server.ServeConnections(context.Background())) })
}

// StopServer closes the port and every connection, as the end of a process does.
func (m *Member) StopServer() {
	m.Server.Close()
	m.Dialer.Close()
	m.serving.Wait()
}
