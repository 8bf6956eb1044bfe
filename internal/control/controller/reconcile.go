package controller

import (
	"context"
	"slices"

	"allstop/internal/control/consensus"
	"allstop/internal/net/identity"
	"allstop/internal/net/mesh"
	"allstop/internal/net/transport"
)

// runReconciliation reconciles after every change of the pool state or the Raft status, until ctx ends.
func (c *controller) runReconciliation(ctx context.Context) {
	for wasReady := false; ; {
		status, statusChanged := c.raft.GetStatus()
		if wasReady && !status.Ready {
			// This controller would not hear of a revocation or of the end of a share, so it ends the streams of users.
			c.server.DropConnectionsOf(identity.RoleUser, identity.RoleAdministrator)
		}
		wasReady = status.Ready
		c.reconcileState()
		c.router.SetPeers(ctx, append(c.listOtherControllers(status), mesh.ListDedicatedRouters(c.ListNodes())...))
		select {
		case <-ctx.Done():
			return
		case <-statusChanged:
		case <-c.state.GetChanges():
		}
	}
}

func (c *controller) listOtherControllers(status *consensus.Status) (targets []transport.Target) {
	for _, member := range status.Members {
		if member.Name != c.name {
			targets = append(targets, transport.Target{Address: member.Address, Role: identity.RoleController, Name: member.Name})
		}
	}
	return targets
}

// reconcileState makes the registry, the connections and the coordinators agree with the applied state.
func (c *controller) reconcileState() {
	c.reconcileMu.Lock()
	defer c.reconcileMu.Unlock()
	status, _ := c.raft.GetStatus()
	c.updateViewLocked(status)
	c.registry.SetAppliedHistory(c.state.GetHistory())
	c.registry.SetReady(status.Ready)
	if status.Ready {
		c.coordinators.updateTerms(c.state)
	} else {
		c.coordinators.stopAll()
	}
	close(c.reconciled)
	c.reconciled = make(chan struct{})
	c.requestMaintenance()
}

// getReconciled returns a channel that closes at the next reconciliation.
func (c *controller) getReconciled() <-chan struct{} {
	c.reconcileMu.Lock()
	defer c.reconcileMu.Unlock()
	return c.reconciled
}

func (c *controller) updateViewLocked(status *consensus.Status) {
	var addresses []string
	for _, member := range status.Members {
		addresses = append(addresses, member.Address)
	}
	if c.state.GetViewIndex() == c.view.Index && slices.Equal(addresses, c.view.ControllerAddresses) {
		return
	}
	previous := c.view
	c.view = c.state.GetView()
	c.view.ControllerAddresses = addresses
	c.registry.SetPool(c.view)
	c.dropEndedCopies()
	if len(c.view.Revocations) != len(previous.Revocations) {
		c.server.CloseRevoked()
		c.dialer.CloseRevoked()
	}
}
