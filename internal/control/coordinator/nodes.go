package coordinator

import (
	"cmp"
	"slices"
	"strings"
	"sync"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/membership"
	"allstop/internal/threads/shard"
)

// nodeIndex is the pool at one moment.
type nodeIndex struct {
	all    []*pb.NodeStatus
	byName map[ids.Node]*pb.NodeStatus
	// usable lists the nodes that may be given new shards and backups.
	usable []*pb.NodeStatus
	// unimpairedCount is the number of usable nodes without an impairment. Impaired nodes are used only if these are too few.
	unimpairedCount int
	// getMedianInstability returns the median among the usable nodes. Like listBackupKeys, it is computed on first use.
	getMedianInstability func() uint32
	// listBackupKeys is parallel to usable. Most rounds choose no backup, so it is computed on first use.
	listBackupKeys func() []backupKey
	// getCensus is computed on first use too.
	getCensus func() membership.Census
	// toleratesLag is set while lagging nodes keep their shards and backups. They still get no new ones.
	toleratesLag bool
	// leastRisks caches the result of countRisks for the best backups of an owner with the given domains.
	leastRisks map[membership.FailureDomains]int
}

func newNodeIndex(nodes []*pb.NodeStatus) nodeIndex {
	nodes = ignoreCommonLag(nodes)
	index := nodeIndex{all: nodes, byName: make(map[ids.Node]*pb.NodeStatus, len(nodes)), leastRisks: map[membership.FailureDomains]int{}}
	for _, node := range nodes {
		index.byName[node.Record.Peer.Name] = node
		if isUsable(node) && !node.IsAbsent {
			index.usable = append(index.usable, node)
			if node.Impairment == nil {
				index.unimpairedCount++
			}
		}
	}
	index.getMedianInstability = sync.OnceValue(func() uint32 {
		values := []uint32{0}
		for _, node := range index.usable {
			values = append(values, node.Instability)
		}
		slices.Sort(values)
		return values[len(values)/2]
	})
	index.getCensus = sync.OnceValue(func() membership.Census { return membership.NewCensus(nodes) })
	index.listBackupKeys = sync.OnceValue(func() (keys []backupKey) {
		for _, node := range index.usable {
			candidate := membership.NewCandidate(membership.HashName(node.Record.Peer.Name))
			keys = append(keys, backupKey{candidate, index.getStability(node), membership.GetFailureDomains(node.Record)})
		}
		return keys
	})
	return index
}

func isUsable(node *pb.NodeStatus) bool {
	return node.GetHealth() == pb.NodeHealth_NODE_HEALTH_ALIVE && !node.Record.Draining
}

// getStability returns 0 for a node that is impaired or likely to fall silent again, and otherwise 1. The latter has
// lost its shards, so by load alone it would be given the next ones, and a build could wait for one
// recovery after another. A silence that most nodes shared is no evidence against any one of them.
func (n nodeIndex) getStability(node *pb.NodeStatus) uint64 {
	if node.Impairment != nil || node.Instability > 0 && node.Instability > 2*n.getMedianInstability() {
		return 0
	}
	return 1
}

// findStatus returns the status of peer, or nil if that incarnation is permanently gone.
func (n nodeIndex) findStatus(peer *pb.Peer) *pb.NodeStatus {
	if node := n.byName[peer.GetName()]; node != nil && node.Record.Peer.Incarnation == peer.Incarnation {
		return node
	}
	return nil
}

// isDead reports whether peer is permanently gone or has been declared dead.
func (n nodeIndex) isDead(peer *pb.Peer) bool {
	node := n.findStatus(peer)
	return node == nil || node.Health == pb.NodeHealth_NODE_HEALTH_DEAD
}

// isSilent is like isDead, but is also true while peer is only unreachable.
func (n nodeIndex) isSilent(peer *pb.Peer) bool {
	return n.findStatus(peer).GetHealth() != pb.NodeHealth_NODE_HEALTH_ALIVE
}

func filterByLabels(nodes []*pb.NodeStatus, selector map[string]string) []*pb.NodeStatus {
	return slices.DeleteFunc(slices.Clone(nodes), func(node *pb.NodeStatus) bool { return !shard.MatchNode(node.Record, selector) })
}

// listLabels returns the labels of the registered nodes, for an error message.
func (n nodeIndex) listLabels() string {
	const maxCount = 50
	var labels []string
	for _, node := range n.all {
		for key, value := range node.Record.Labels {
			labels = append(labels, key+"="+value)
		}
	}
	slices.Sort(labels)
	if labels = slices.Compact(labels); len(labels) > maxCount {
		labels = append(labels[:maxCount], "...")
	}
	return cmp.Or(strings.Join(labels, ", "), "none")
}
