package poolstate

import (
	"fmt"
	"maps"
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/membership"
)

// ListBuildsOnNode returns the unended builds that have a shard or a backup on the node, by id.
func (s *State) ListBuildsOnNode(node ids.Node) []ids.Build {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.listBuildsOnNode(node)
}

func (s *State) listBuildsOnNode(node ids.Node) []ids.Build {
	isNode := func(peer *pb.Peer) bool { return peer.GetName() == node }
	usesNode := func(log *pb.LogConfiguration) bool {
		return isNode(log.GetOwner()) || slices.ContainsFunc(log.GetBackups(), isNode)
	}
	var builds []ids.Build
	for _, record := range listValues(s.unended) {
		if slices.ContainsFunc(record.Shards, func(shard *pb.Shard) bool {
			return usesNode(shard.Current) || usesNode(shard.Active) || usesNode(shard.Handover.GetLog())
		}) {
			builds = append(builds, record.Id)
		}
	}
	return builds
}

// CheckRouterZone returns the error with which a registration of record with ChecksRouterZone would fail now.
func (s *State) CheckRouterZone(record *pb.NodeRecord) error {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.checkRouterZone(record)
}

func (s *State) checkRouterZone(record *pb.NodeRecord) error {
	return membership.CheckRouterZone(slices.Collect(maps.Values(s.nodes)), record)
}

func (s *State) registerNode(record *pb.NodeRecord, timeUnixMs int64) {
	previous := s.nodes[record.Peer.Name]
	record.Draining = record.Router || previous.GetDraining() && !previous.GetRouter()
	if record.Peer.EqualVT(previous.GetPeer()) {
		record.Departure, record.IsExiting = previous.Departure, previous.IsExiting
	}
	s.replayNodeReport(record, timeUnixMs)
	s.nodes[record.Peer.Name] = record
}

func (s *State) drainNode(request *pb.DrainNodeRequest) error {
	record := s.nodes[request.Node].CloneVT()
	if record == nil {
		return fmt.Errorf("node %q %w", request.Node, ErrNotFound)
	}
	record.Draining = request.Draining || record.Router
	s.nodes[request.Node] = record
	return nil
}

// GetDeparture returns how far the incarnation peer has left the pool.
func (s *State) GetDeparture(peer *pb.Peer) pb.Departure {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if record := s.nodes[peer.Name]; record.GetPeer().EqualVT(peer) {
		return record.Departure
	}
	return pb.Departure_DEPARTURE_UNSPECIFIED
}

// IsDrainedByAdministrator reports whether the node stays out of service across its restarts.
func (s *State) IsDrainedByAdministrator(node ids.Node) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.nodes[node].GetDraining() && !s.nodes[node].Router
}

func (s *State) departNode(request *pb.NodeDeparture) error {
	name := request.Peer.GetName()
	record := s.nodes[name].CloneVT()
	if record == nil || !record.Peer.EqualVT(request.Peer) {
		return fmt.Errorf("incarnation %d of node %q %w", request.Peer.GetIncarnation(), name, ErrNotFound)
	}
	if request.LacksSuccessors {
		record.IsExiting = true
	} else if record.Departure = max(record.Departure, pb.Departure_DEPARTURE_BEGUN); len(s.listBuildsOnNode(name)) == 0 {
		record.Departure = max(record.Departure, request.Departure)
	}
	s.nodes[name] = record
	return nil
}

// describeNode returns record as the pool's view has it. The stored draining flag is the administrator's, which outlasts a restart.
func describeNode(record *pb.NodeRecord) *pb.NodeRecord {
	if record.Departure != pb.Departure_DEPARTURE_UNSPECIFIED {
		record = record.CloneVT()
		record.Draining = true
	}
	return record
}

func (s *State) removeNode(node ids.Node, isDead bool) error {
	if s.nodes[node] == nil {
		return fmt.Errorf("node %q %w", node, ErrNotFound)
	}
	if builds := s.listBuildsOnNode(node); len(builds) > 0 && !isDead {
		return fmt.Errorf("%w: builds %v have shards or backups on node %q; drain it first", ErrConflict, builds, node)
	}
	delete(s.nodes, node)
	s.replayNodeLoss()
	return nil
}
