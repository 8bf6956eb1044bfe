package controller

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/control/consensus"
	"allstop/internal/control/poolstate"
	"allstop/internal/net/identity"
	"allstop/internal/net/membership"
	"allstop/internal/threads/shard"
)

const (
	// minSuccessorCount is an owner and its backup.
	minSuccessorCount = 2
	// absenceTimeout is how long a departed node stays registered if builds may need it back. It covers a reboot.
	absenceTimeout = 5 * time.Minute
)

// departureService serves the nodes that leave the pool.
type departureService struct {
	pb.UnsafeDepartureServiceServer
	controller *controller
}

func (s *departureService) LeavePool(ctx context.Context, request *pb.NodeDeparture) (*pb.LeavePoolResponse, error) {
	c := s.controller
	caller, err := c.synchronizeFor(ctx, identity.RoleNode)
	if err != nil {
		return nil, err
	}
	name := ids.Node(caller.Name)
	if request.Peer.GetName() != name {
		return nil, status.Errorf(codes.PermissionDenied, "%s may not announce the departure of node %q", caller, request.Peer.GetName())
	}
	var successorCount, stayingCount int
	var isKnownToExit bool
	for _, node := range c.registry.ListPoolNodes() {
		if record := node.Record; record.Peer.Name == name {
			isKnownToExit = record.IsExiting || record.Departure != pb.Departure_DEPARTURE_UNSPECIFIED
		} else if !record.Draining {
			if !record.IsExiting {
				stayingCount++
			}
			if !isDead(node) {
				successorCount++
			}
		}
	}
	request.LacksSuccessors = successorCount < minSuccessorCount
	if request.LacksSuccessors && !isKnownToExit || !request.LacksSuccessors && c.state.GetDeparture(request.Peer) < request.Departure {
		if _, err := c.applyCommand(ctx, &pb.PoolCommand{Kind: &pb.PoolCommand_DepartNode{DepartNode: request}}); err != nil {
			return nil, c.convertError(err)
		}
	}
	builds := c.state.ListBuildsOnNode(name)
	if request.LacksSuccessors {
		return &pb.LeavePoolResponse{Builds: builds, LacksSuccessors: true, HasStayingNode: stayingCount > 0, ExpectsSuccessors: stayingCount >= minSuccessorCount}, nil
	}
	return &pb.LeavePoolResponse{Builds: builds, IsComplete: c.state.GetDeparture(request.Peer) == pb.Departure_DEPARTURE_COMPLETE}, nil
}

// absenceTracker holds since when each node that is not expected back has been silent.
type absenceTracker map[ids.Node]time.Time

// listRemovableNodes returns the silent nodes whose departure is complete, and whose threads another node in service could run.
// It returns any other leaving or spot node after absenceTimeout. Until then, threads that need that node wait for it and do not fail.
// After an incomplete departure that time runs only while a node is in service. Otherwise the whole pool has been shut down, and its disks have the only copies.
func (t absenceTracker) listRemovableNodes(nodes []*pb.NodeStatus, now time.Time) (removable []*pb.NodeStatus, next absenceTracker) {
	next = absenceTracker{}
	isShutDown := !slices.ContainsFunc(nodes, func(node *pb.NodeStatus) bool { return isAlive(node) && !node.Record.Draining })
	for _, node := range nodes {
		record := node.Record
		if isAlive(node) || record.Departure == pb.Departure_DEPARTURE_UNSPECIFIED && !membership.GetFailureDomains(record).IsSpot {
			continue
		}
		silenceTime, found := t[record.Peer.Name]
		if !found || isShutDown && record.Departure == pb.Departure_DEPARTURE_BEGUN {
			silenceTime = now
		}
		next[record.Peer.Name] = silenceTime
		if now.Sub(silenceTime) >= absenceTimeout || record.Departure == pb.Departure_DEPARTURE_COMPLETE && (record.Router && canRejoin(record, nodes) || hasSubstitute(record, nodes) && !record.Router) {
			removable = append(removable, node)
		}
	}
	return removable, next
}

// canRejoin reports whether the router of record would be accepted as a new one. Otherwise only its registration lets it restart.
func canRejoin(record *pb.NodeRecord, nodes []*pb.NodeStatus) bool {
	var others []*pb.NodeRecord
	for _, node := range nodes {
		if node.Record != record && node.Record.Departure == pb.Departure_DEPARTURE_UNSPECIFIED {
			others = append(others, node.Record)
		}
	}
	return slices.ContainsFunc(others, (*pb.NodeRecord).GetRouter) && membership.CheckRouterZone(others, record) == nil || record.Labels[membership.ZoneLabel] == ""
}

func hasSubstitute(record *pb.NodeRecord, nodes []*pb.NodeStatus) bool {
	return slices.ContainsFunc(nodes, func(other *pb.NodeStatus) bool {
		return isAlive(other) && !other.Record.Draining && shard.MatchNode(other.Record, record.Labels) &&
			other.Record.Slots >= record.Slots && other.Record.MemoryMib >= record.MemoryMib
	})
}

// planRemovals removes the departed nodes from the pool. The stamp keeps a delayed removal from undoing the registration of a restarted node.
func (c *controller) planRemovals(status *consensus.Status, absences absenceTracker) (commands []*pb.PoolCommand, next absenceTracker) {
	if status.Leader != c.name {
		return nil, nil
	}
	stamp := c.state.NewRequestStamp()
	removable, next := absences.listRemovableNodes(c.registry.ListPoolNodes(), time.Now())
	for _, node := range removable {
		name := node.Record.Peer.Name
		if c.state.IsDrainedByAdministrator(name) {
			// The node must still be drained when it returns from its maintenance.
			continue
		}
		commands = append(commands, &pb.PoolCommand{
			Kind:       &pb.PoolCommand_RemoveNode{RemoveNode: &pb.RemoveNodeRequest{Node: name}},
			IsNodeDead: node.Health == pb.NodeHealth_NODE_HEALTH_DEAD, Request: poolstate.NewStampedRequest(stamp, formatNodeSubject(name)),
		})
	}
	return commands, next
}
