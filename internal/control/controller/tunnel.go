package controller

import (
	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/control/consensus"
)

// offerTunnel asks node to dial this controller with token. It returns false if the node has no session.
func (c *controller) offerTunnel(node, token string) bool {
	offer := &pb.TunnelOffer{ControllerAddress: c.config.AdvertiseAddress, Token: token}
	c.registry.SendFrame(&pb.ControllerFrame{Kind: &pb.ControllerFrame_TunnelOffer{TunnelOffer: offer}}, ids.Node(node))
	return c.registry.HasSession(ids.Node(node))
}

// ListControllerAddresses implements transport.Directory.
func (c *controller) ListControllerAddresses() []string {
	status, _ := c.raft.GetStatus()
	return listTunnelAddresses(status.Members)
}

func (c *controller) listMemberAddresses() (addresses []string) {
	status, _ := c.raft.GetStatus()
	for _, member := range status.Members {
		addresses = append(addresses, member.Address)
	}
	return addresses
}

// listTunnelAddresses omits the failed members. A tunnel through a silent one would hold up the verdict that no path reaches a dead node until its dial times out.
func listTunnelAddresses(members []consensus.Member) (addresses []string) {
	for _, member := range members {
		if !member.Failed {
			addresses = append(addresses, member.Address)
		}
	}
	return addresses
}
