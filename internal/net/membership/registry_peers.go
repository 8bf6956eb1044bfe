package membership

import (
	"maps"
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// SetPeerSessions records the nodes that are silent towards this controller, but have a session with another. names must not change afterwards.
func (r *Registry) SetPeerSessions(names map[ids.Node]bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !maps.Equal(r.peerSessions, names) {
		r.peerSessions = names
		r.invalidateViewLocked()
	}
}

// ListPoolNodes is ListNodes with the health states of the pool view, in which a node is alive if any controller hears it.
func (r *Registry) ListPoolNodes() []*pb.NodeStatus {
	statuses := r.ListNodes()
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.applyPeerSessionsLocked(statuses)
}

// applyPeerSessionsLocked does not mutate statuses.
func (r *Registry) applyPeerSessionsLocked(statuses []*pb.NodeStatus) []*pb.NodeStatus {
	if len(r.peerSessions) == 0 {
		return statuses
	}
	statuses = slices.Clone(statuses)
	for index, status := range statuses {
		if status.Health != pb.NodeHealth_NODE_HEALTH_ALIVE && r.peerSessions[getNodeName(status)] {
			statuses[index] = &pb.NodeStatus{Record: status.Record, Health: pb.NodeHealth_NODE_HEALTH_ALIVE, Impairment: status.Impairment}
		}
	}
	return statuses
}
