package controller

import (
	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// offerTunnel asks node to dial this controller with token. It returns false if the node has no session.
func (c *controller) offerTunnel(node, token string) bool {
	offer := &pb.TunnelOffer{ControllerAddress: c.config.AdvertiseAddress, Token: token}
	c.registry.SendFrame(&pb.ControllerFrame{Kind: &pb.ControllerFrame_TunnelOffer{TunnelOffer: offer}}, ids.Node(node))
	return c.registry.HasSession(ids.Node(node))
}

// ListControllerAddresses implements transport.Directory.
func (c *controller) ListControllerAddresses() (addresses []string) {
	status, _ := c.raft.GetStatus()
	for _, member := range status.Members {
		addresses = append(addresses, member.Address)
	}
	return addresses
}
