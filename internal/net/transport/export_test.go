package transport

import (
	"context"
	"net"
)

// WrapSockets passes every TCP connection of the dialer through wrap.
func (d *Dialer) WrapSockets(wrap func(address string, socket net.Conn) (net.Conn, error)) {
	dial := d.dialSocket
	d.dialSocket = func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return wrap(address, socket)
	}
}

// DialVersion attempts a control link with another protocol version.
func (d *Dialer) DialVersion(ctx context.Context, target Target, version int) error {
	_, err := d.dialProtocol(ctx, target, formatProtocol(version, LaneControl))
	return err
}

// HandleLimitedTunnels is HandleTunnels with a limit of maxTunnelCount.
func (s *Server) HandleLimitedTunnels(offerTunnel func(node, token string) bool, maxTunnelCount int64) {
	s.startTunnelBroker(offerTunnel, maxTunnelCount)
}
