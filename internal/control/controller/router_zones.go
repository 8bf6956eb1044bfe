package controller

import (
	"log/slog"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/control/poolstate"
	"allstop/internal/net/membership"
)

// checksRouterZones reports whether the controllers would survive the loss of any zone, which shows that the pool is meant to.
func (c *controller) checksRouterZones() bool {
	return membership.AreControllersSpread(c.listVoterZones())
}

// checkRouterZone predicts the decision of Raft on the registration of record.
func (c *controller) checkRouterZone(record *pb.NodeRecord) error {
	if !record.Router || !c.checksRouterZones() {
		return nil
	}
	return c.state.CheckRouterZone(record)
}

// findWaitingRouter returns the reason why a connected router is not registered, or nil.
func (c *controller) findWaitingRouter() error {
	for _, record := range c.registry.ListUnregistered() {
		if err := c.checkRouterZone(record); err != nil {
			return err
		}
	}
	return nil
}

// planRegistrations registers the connected nodes, apart from the routers that must wait for one in another zone.
// It returns the names of those, and logs each that wasWaiting lacks.
func (c *controller) planRegistrations(wasWaiting map[ids.Node]bool) (commands []*pb.PoolCommand, isWaiting map[ids.Node]bool) {
	isWaiting = map[ids.Node]bool{}
	// The stamp keeps a delayed registration from undoing the removal of its node.
	stamp := c.state.NewRequestStamp()
	for _, record := range c.registry.ListUnregistered() {
		name := record.Peer.Name
		if err := c.checkRouterZone(record); err != nil {
			if isWaiting[name] = true; !wasWaiting[name] {
				slog.Warn("router is not registered", "node", name, "error", err)
			}
			continue
		}
		commands = append(commands, &pb.PoolCommand{
			Kind: &pb.PoolCommand_RegisterNode{RegisterNode: record}, ChecksRouterZone: record.Router && c.checksRouterZones(),
			Request: poolstate.NewStampedRequest(stamp, formatNodeSubject(name)),
		})
	}
	return commands, isWaiting
}
