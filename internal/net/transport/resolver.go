package transport

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	// refreshTimeout is how long a dial waits for a lookup if an earlier one has succeeded.
	refreshTimeout = 50 * time.Millisecond
	// attemptDelay separates the connection attempts to the addresses of one host, as in RFC 8305.
	attemptDelay = 250 * time.Millisecond
)

// resolver keeps the duration of name lookups out of the timeouts that detect dead peers. A lookup has only the
// system resolver's timeouts and outlasts the dial that started it, and its result applies until another succeeds.
type resolver struct {
	lookUpHost func(ctx context.Context, host string) ([]string, error)
	lookups    singleflight.Group
	// addresses maps a host to the result of its last successful lookup.
	addresses sync.Map
	// firstLookups maps a host to the function that waits for its first lookup.
	firstLookups sync.Map
}

// processResolver is shared by all dialers, so a process waits for each host once.
var processResolver = &resolver{lookUpHost: net.DefaultResolver.LookupHost}

// WaitForFirstLookup returns once a lookup of the host in address has ended. A dial reports its error.
func WaitForFirstLookup(address string) {
	host, _, _ := net.SplitHostPort(address)
	wait, _ := processResolver.firstLookups.LoadOrStore(host, sync.OnceFunc(func() { _, _ = processResolver.resolveHost(context.Background(), host) }))
	wait.(func())()
}

func (r *resolver) resolveHost(ctx context.Context, host string) ([]string, error) {
	if _, err := netip.ParseAddr(host); err == nil || host == "" {
		return []string{host}, nil
	}
	results := r.lookups.DoChan(host, func() (any, error) {
		addresses, err := r.lookUpHost(context.WithoutCancel(ctx), host)
		if err == nil {
			r.addresses.Store(host, addresses)
		}
		return nil, err
	})
	var overdue <-chan time.Time
	if _, isKnown := r.addresses.Load(host); isKnown {
		overdue = time.After(refreshTimeout)
	}
	var result singleflight.Result
	select {
	case result = <-results:
	case <-overdue:
	case <-ctx.Done():
		return nil, &net.DNSError{Name: host, Err: "the name server has not answered yet", UnwrapErr: ctx.Err()}
	}
	if addresses, isKnown := r.addresses.Load(host); isKnown {
		return addresses.([]string), nil
	}
	return nil, result.Err
}

// dialSocket starts connectTimeout after the lookup.
func (r *resolver) dialSocket(ctx context.Context, network, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	addresses, err := r.resolveHost(ctx, host)
	if err != nil {
		return nil, err
	}
	return dialAnyAddress(ctx, network, addresses, port)
}

// dialAnyAddress returns the first connection to one of addresses, which is not empty, or else the last error.
func dialAnyAddress(ctx context.Context, network string, addresses []string, port string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sockets, failures := make(chan net.Conn), make(chan error, len(addresses))
	dialAddress := func(address string) {
		dialer := net.Dialer{Timeout: connectTimeout, KeepAliveConfig: tcpKeepAlive}
		socket, err := dialer.DialContext(ctx, network, net.JoinHostPort(address, port))
		if err != nil {
			failures <- err
			return
		}
		select {
		case sockets <- socket:
		case <-ctx.Done():
			socket.Close()
			failures <- ctx.Err()
		}
	}
	for index, failureCount := 0, 0; ; index++ {
		var nextAttempt <-chan time.Time
		if index < len(addresses) {
			go dialAddress(addresses[index])
			nextAttempt = time.After(attemptDelay)
		}
		select {
		case socket := <-sockets:
			return socket, nil
		case err := <-failures:
			if failureCount++; failureCount == len(addresses) {
				return nil, err
			}
		case <-nextAttempt:
		}
	}
}
