// Package proxytest provides a TCP proxy on loopback for tests. It gives a member an address that
// survives restarts, and can discard traffic without closing connections, as a partition does.
package proxytest

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// Proxy forwards connections to its target until the test ends.
type Proxy struct {
	listener                      net.Listener
	target                        atomic.Pointer[string]
	dropsRequests, dropsResponses atomic.Bool
	clientFilter                  atomic.Pointer[func(client net.Addr) bool]
	// connections maps the client's side of each connection to the target's.
	connections sync.Map
}

// New returns a proxy that refuses connections until it has a target.
func New(t testing.TB) *Proxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	p := &Proxy{listener: listener}
	p.SetTarget("")
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			group.Go(func() { p.forwardConnection(ctx, client) })
		}
	})
	t.Cleanup(func() {
		listener.Close()
		cancel()
		group.Wait()
	})
	return p
}

// GetAddress returns the proxy's own address.
func (p *Proxy) GetAddress() string {
	return p.listener.Addr().String()
}

// SetTarget sets the address for new connections. With an empty address they are closed at once.
func (p *Proxy) SetTarget(address string) {
	p.target.Store(&address)
}

// DropTraffic sets whether bytes towards the target, and bytes from it, are discarded.
func (p *Proxy) DropTraffic(requests, responses bool) {
	p.dropsRequests.Store(requests)
	p.dropsResponses.Store(responses)
}

// SetClientFilter limits DropTraffic to those later connections whose client isAffected.
func (p *Proxy) SetClientFilter(isAffected func(client net.Addr) bool) {
	p.clientFilter.Store(&isAffected)
}

// ResetConnections ends all connections with a TCP reset in both directions, and returns their number.
func (p *Proxy) ResetConnections() (count int) {
	for client, server := range p.connections.Range {
		for _, connection := range []*net.TCPConn{client.(*net.TCPConn), server.(*net.TCPConn)} {
			// The connection may have closed already.
			_ = connection.SetLinger(0)
			connection.Close()
		}
		p.connections.Delete(client)
		count++
	}
	return count
}

func (p *Proxy) forwardConnection(ctx context.Context, client net.Conn) {
	defer client.Close()
	target := *p.target.Load()
	if target == "" {
		return
	}
	server, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	defer server.Close()
	defer context.AfterFunc(ctx, func() {
		client.Close()
		server.Close()
	})()
	p.connections.Store(client, server)
	defer p.connections.Delete(client)
	dropsRequests, dropsResponses := &p.dropsRequests, &p.dropsResponses
	if isAffected := p.clientFilter.Load(); isAffected != nil && !(*isAffected)(client.RemoteAddr()) {
		dropsRequests, dropsResponses = new(atomic.Bool), new(atomic.Bool)
	}
	var group sync.WaitGroup
	group.Go(func() { copyBytes(server, client, dropsRequests) })
	copyBytes(client, server, dropsResponses)
	group.Wait()
}

// copyBytes copies until source ends. While drops is set it passes on neither the bytes nor the end.
func copyBytes(destination, source net.Conn, drops *atomic.Bool) {
	buffer := make([]byte, 32<<10)
	for {
		count, err := source.Read(buffer)
		if !drops.Load() {
			if _, writeErr := destination.Write(buffer[:count]); err != nil || writeErr != nil {
				destination.Close()
			}
		}
		if err != nil {
			return
		}
	}
}
