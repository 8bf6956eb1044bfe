package coordinator

import (
	"cmp"
	"hash/fnv"
	"slices"
	"strings"
	"sync"
	"unique"

	"allstop/internal/pb"
	"allstop/internal/shard"
)

const (
	backupCount = 2
	// zoneLabel names a node's failure domain.
	zoneLabel = "zone"
)

// nodeIndex is the pool at one moment.
type nodeIndex struct {
	all    []*pb.NodeStatus
	byName map[string]*pb.NodeStatus
	// usable lists the nodes that may be given new shards and backups.
	usable []*pb.NodeStatus
	// getMedianInstability covers usable. Like listBackupKeys, it is computed on first use.
	getMedianInstability func() uint32
	// listBackupKeys is parallel to usable. Most rounds choose no backup, so it is computed on first use.
	listBackupKeys func() []backupKey
}

// backupKey is what ranks a node as a backup.
type backupKey struct {
	nameHash uint64
	zone     unique.Handle[string]
}

func newBackupKey(node *pb.NodeStatus) backupKey {
	return backupKey{hashName(node.Record.Peer.Name), unique.Make(node.Record.Labels[zoneLabel])}
}

func newNodeIndex(nodes []*pb.NodeStatus) nodeIndex {
	index := nodeIndex{all: nodes, byName: make(map[string]*pb.NodeStatus, len(nodes))}
	for _, node := range nodes {
		index.byName[node.Record.Peer.Name] = node
		if isUsable(node) {
			index.usable = append(index.usable, node)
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
	index.listBackupKeys = sync.OnceValue(func() (keys []backupKey) {
		for _, node := range index.usable {
			keys = append(keys, newBackupKey(node))
		}
		return keys
	})
	return index
}

func isUsable(node *pb.NodeStatus) bool {
	return node.GetHealth() == pb.NodeHealth_NODE_HEALTH_ALIVE && !node.Record.Draining
}

// getStability returns 0 for a node that is likely to fall silent again, and otherwise 1. Such a node has
// lost its shards, so by load alone it would be given the next ones, and a build could wait for one
// recovery after another. A silence that most nodes shared says nothing about any one of them.
func (n nodeIndex) getStability(node *pb.NodeStatus) uint64 {
	if node.Instability > 0 && node.Instability > 2*n.getMedianInstability() {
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
	return slices.DeleteFunc(slices.Clone(nodes), func(node *pb.NodeStatus) bool { return !shard.MatchLabels(node.Record.Labels, selector) })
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

// chooseBackups keeps the usable ones of present, and adds others. It prefers other zones than the
// owner's, then stable nodes, and then follows a rendezvous order, so that all logs of a node share the same two links.
func (n nodeIndex) chooseBackups(owner *pb.NodeStatus, present []*pb.Peer) []*pb.Peer {
	backups := slices.DeleteFunc(slices.Clone(present), func(peer *pb.Peer) bool {
		return !isUsable(n.findStatus(peer)) || peer.Name == owner.Record.Peer.Name
	})
	for len(backups) < backupCount {
		var best *pb.Peer
		var bestScore uint64
		ownerKey := newBackupKey(owner)
		for index, key := range n.listBackupKeys() {
			node := n.usable[index]
			score := n.getStability(node)<<62 | mixHash(ownerKey.nameHash^key.nameHash*31)>>2
			if key.zone != ownerKey.zone {
				score |= 1 << 63
			}
			if score >= bestScore && node != owner && !slices.ContainsFunc(backups, node.Record.Peer.EqualVT) {
				best, bestScore = node.Record.Peer, score
			}
		}
		if best == nil {
			break
		}
		backups = append(backups, best)
	}
	return backups
}

func hashName(name string) uint64 {
	hasher := fnv.New64a()
	hasher.Write([]byte(name))
	return hasher.Sum64()
}

// mixHash spreads the few bits in which the hashes of similar names differ.
func mixHash(value uint64) uint64 {
	const oddConstant = 0x9e3779b97f4a7c15
	value = (value ^ value>>32) * oddConstant
	return (value ^ value>>29) * oddConstant
}
