// Package loopback listens on this machine only, and identifies the users who connect.
package loopback

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/netip"
	"strings"
)

// OpenListener listens on address, as ResolveAddress takes it. The caller must check each connection with CheckPeerUser.
func OpenListener(ctx context.Context, address string) (net.Listener, error) {
	if err := CheckPeerLookup(); err != nil {
		return nil, err
	}
	address, err := ResolveAddress(address)
	if err != nil {
		return nil, err
	}
	return new(net.ListenConfig).Listen(ctx, "tcp", address)
}

// CheckPeerUser returns an error unless allowedUser owns the other end of connection.
func CheckPeerUser(connection net.Conn, allowedUser int) error {
	user, err := FindPeerUser(connection)
	if err == nil && user != allowedUser {
		err = fmt.Errorf("refused a connection of user %d; only user %d may connect", user, allowedUser)
	}
	return err
}

// ResolveAddress takes HOST:PORT, :PORT or PORT, and fails unless HOST is on loopback.
func ResolveAddress(address string) (string, error) {
	if !strings.Contains(address, ":") {
		address = ":" + address
	}
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return "", fmt.Errorf("listen address: %w", err)
	}
	if host == "localhost" {
		host = ""
	}
	host = cmp.Or(host, "127.0.0.1")
	if parsed, err := netip.ParseAddr(host); err != nil || !parsed.IsLoopback() {
		return "", fmt.Errorf("listen address %s is not on loopback; expected an address such as 127.0.0.1:4711", address)
	}
	return net.JoinHostPort(host, port), nil
}
