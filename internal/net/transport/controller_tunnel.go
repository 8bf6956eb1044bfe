package transport

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"time"

	"allstop/internal/net/identity"
)

// A user who cannot dial the coordinator of a build reaches it through another controller, which dials it and copies bytes.
// As in a tunnel to a node, the user and the coordinator run their usual TLS handshake inside.

// HandleControllerTunnels makes the server of a controller carry users' connections to the controllers at the addresses that
// listAddresses returns. It must be called before ServeConnections.
func (s *Server) HandleControllerTunnels(dialer *Dialer, listAddresses func() []string) {
	accept := func(caller *connection) {
		defer caller.Close()
		address, err := readTunnelFrame(caller)
		if err != nil || !slices.Contains(listAddresses(), address) {
			return
		}
		callee, err := dialer.dialSocket(context.Background(), "tcp", address)
		if err != nil {
			return
		}
		defer callee.Close()
		if writeTextFrame(caller, "") != nil {
			return
		}
		// The end of either direction closes both connections.
		go func() {
			_, _ = io.Copy(callee, caller)
			callee.Close()
		}()
		_, _ = io.Copy(caller, callee)
	}
	s.services[laneControllerTunnel] = service{roles: []identity.Role{identity.RoleUser, identity.RoleAdministrator}, accept: accept}
}

// UseControllerTunnels makes GetConnection reach a controller through the others at addresses if the direct path fails.
// It must precede the first call.
func (d *Dialer) UseControllerTunnels(addresses []string) { d.controllerAddresses = addresses }

// dialAnyPath is DialStream, which also tries the tunnels once the direct path has failed or is overdue. The error is that of the direct path.
func (d *Dialer) dialAnyPath(ctx context.Context, target Target, lane Lane) (net.Conn, error) {
	type result struct {
		stream   net.Conn
		err      error
		isDirect bool
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, pendingCount := make(chan result, len(d.controllerAddresses)+1), 0
	startDial := func(tunnelAddress string) {
		path := target
		path.TunnelAddress, pendingCount = tunnelAddress, pendingCount+1
		go func() {
			stream, err := d.DialStream(ctx, path, lane)
			results <- result{stream, err, tunnelAddress == ""}
		}()
	}
	defer func() {
		go func() {
			for range pendingCount {
				if late := <-results; late.err == nil {
					late.stream.Close()
				}
			}
		}()
	}()
	overdue := time.NewTimer(pingTimeout)
	defer overdue.Stop()
	var directErr error
	startDial("")
	for untried := d.controllerAddresses; pendingCount > 0; untried = nil {
		select {
		case next := <-results:
			if pendingCount--; next.err == nil || next.isDirect && errors.Is(next.err, ErrRefused) {
				return next.stream, next.err
			} else if next.isDirect {
				directErr = next.err
				overdue.Reset(connectTimeout)
			}
		case <-overdue.C:
			if directErr != nil {
				// A controller that is paused must not hold up the report of a failure.
				return nil, directErr
			}
		}
		for _, address := range untried {
			if address != target.Address {
				startDial(address)
			}
		}
	}
	return nil, directErr
}
