package controller

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/control/consensus"
)

const (
	// maintenanceInterval is the period of the checks that no event triggers.
	maintenanceInterval = time.Second
	// maintenanceDelay follows a round with commands, so that a burst of registrations forms few batches.
	maintenanceDelay = 10 * time.Millisecond
	// reservationTimeout is how long an upload may take before its build is submitted.
	reservationTimeout = 12 * time.Hour
)

func (c *controller) requestMaintenance() { c.maintenanceNeeded.NotifyReceiver() }

// runMaintenance proposes the changes that no client asks for, until ctx ends. Each round derives them
// from the present state, so one that fails or is refused needs no handling.
func (c *controller) runMaintenance(ctx context.Context) {
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	var absences absenceTracker
	var waitingRouters map[ids.Node]bool
	for {
		isTick := false
		select {
		case <-ctx.Done():
			return
		case <-c.maintenanceNeeded:
		case <-ticker.C:
			isTick = true
		}
		status, _ := c.raft.GetStatus()
		if !status.Ready {
			// No client can reach this controller now, so the time does not count.
			c.queuedClients.deleteTrackers(func(buildTerm) bool { return true })
			continue
		}
		var registrations []*pb.PoolCommand
		registrations, waitingRouters = c.planRegistrations(waitingRouters)
		commands := slices.Concat(c.planFailovers(status), c.planHistoryConfirmation(), registrations)
		if isTick {
			var removals []*pb.PoolCommand
			removals, absences = c.planRemovals(status, absences)
			commands = slices.Concat(commands, removals, c.planHandovers(ctx), c.planExpiry(status), c.planAdmission(status), c.planClientAbsences())
			c.updateOwnAddress(ctx, status)
		}
		if len(commands) > 0 {
			c.applyCommands(ctx, commands)
			time.Sleep(maintenanceDelay)
		}
	}
}

// applyCommands proposes commands concurrently, so that they share Raft entries.
func (c *controller) applyCommands(ctx context.Context, commands []*pb.PoolCommand) {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	var group sync.WaitGroup
	for _, command := range commands {
		group.Go(func() {
			if _, err := c.applyCommand(ctx, command); err != nil {
				slog.Debug("maintenance command failed", "error", err)
			}
		})
	}
	group.Wait()
	c.reconcileState()
}

// planFailovers gives a new term to the builds whose term on this controller is over and, on the
// leader, to those of controllers that have failed or were removed. If the leader is blocked, every controller does that.
func (c *controller) planFailovers(status *consensus.Status) []*pb.PoolCommand {
	var commands []*pb.PoolCommand
	leader, _ := status.FindMember(status.Leader)
	for _, record := range c.state.ListUnendedBuilds() {
		switch member, found := status.FindMember(record.Coordinator); {
		case c.coordinators.isTermOver(record):
			commands = append(commands, buildAssignment(record, []string{c.name}))
		case (status.Leader == c.name || leader.Failed) && (!found || member.Failed):
			commands = append(commands, buildAssignment(record, c.listCoordinatorCandidates(status)))
		}
	}
	return commands
}

// buildAssignment returns the command that gives the term after the record's to one of controllers.
func buildAssignment(record *pb.BuildRecord, controllers []string) *pb.PoolCommand {
	assignment := &pb.CoordinatorAssignment{Build: record.Id, PreviousTerm: record.Term, Controllers: controllers}
	return &pb.PoolCommand{Kind: &pb.PoolCommand_AssignCoordinator{AssignCoordinator: assignment}}
}

// listCoordinatorCandidates returns this controller, then the other voters that are ready.
func (c *controller) listCoordinatorCandidates(status *consensus.Status) []string {
	names := []string{c.name}
	for _, member := range c.listReadyPeers(status) {
		names = append(names, member.Name)
	}
	return names
}

// planExpiry goes by a majority of the clocks, since an expiry deletes logs and synced artifacts.
func (c *controller) planExpiry(status *consensus.Status) []*pb.PoolCommand {
	now := c.raft.GetTimeBounds().Earliest
	expiry := &pb.BuildExpiry{
		EndedBeforeUnixMs:    now.Add(-c.config.Retention).UnixMilli(),
		ReservedBeforeUnixMs: now.Add(-reservationTimeout).UnixMilli(),
	}
	if status.Leader != c.name || !c.state.HasExpiringBuilds(expiry) {
		return nil
	}
	return []*pb.PoolCommand{{Kind: &pb.PoolCommand_ExpireBuilds{ExpireBuilds: expiry}}}
}

// planHistoryConfirmation starts the queued builds after a restart of all controllers, unless a node shows that they may have run.
func (c *controller) planHistoryConfirmation() []*pb.PoolCommand {
	if !c.state.IsHistoryUnconfirmed() || c.registry.CheckNodesHeard() != nil || c.registry.CheckStateCurrent() != nil {
		return nil
	}
	return []*pb.PoolCommand{buildHistoryConfirmation()}
}

func buildHistoryConfirmation() *pb.PoolCommand {
	return &pb.PoolCommand{Kind: &pb.PoolCommand_ConfirmHistory{ConfirmHistory: true}}
}

// planAdmission applies the leader's limit of running builds to the queued ones, which need not wait for a submission.
func (c *controller) planAdmission(status *consensus.Status) []*pb.PoolCommand {
	limit := uint32(c.config.MaxRunningBuilds)
	if status.Leader != c.name || limit == c.state.GetMaxRunningBuilds() || !slices.ContainsFunc(c.state.ListUnendedBuilds(), (*pb.BuildRecord).GetQueued) {
		return nil
	}
	return []*pb.PoolCommand{{Kind: &pb.PoolCommand_SetMaxRunningBuilds{SetMaxRunningBuilds: limit}}}
}

// updateOwnAddress stores the advertised address, which clients and nodes learn from the Raft group.
func (c *controller) updateOwnAddress(ctx context.Context, status *consensus.Status) {
	if member, found := status.FindMember(c.name); !found || member.Address == c.config.AdvertiseAddress {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	isRemoved := func() bool {
		current, _ := c.raft.GetStatus()
		_, found := current.FindMember(c.name)
		return !found
	}
	if err := c.raft.AddMember(ctx, c.name, c.config.AdvertiseAddress, isRemoved); err != nil {
		slog.Warn("cannot store the advertised address", "address", c.config.AdvertiseAddress, "error", err)
	}
}
