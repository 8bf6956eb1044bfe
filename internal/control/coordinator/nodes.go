package coordinator

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"unique"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/membership"
	"allstop/internal/threads/shard"
)

const backupCount = 2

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
}

// backupKey is what ranks a node as a backup.
type backupKey struct {
	candidate membership.Candidate
	stability uint64
	zone      unique.Handle[string]
}

func newNodeIndex(nodes []*pb.NodeStatus) nodeIndex {
	nodes = ignoreCommonLag(nodes)
	index := nodeIndex{all: nodes, byName: make(map[ids.Node]*pb.NodeStatus, len(nodes))}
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
	index.listBackupKeys = sync.OnceValue(func() (keys []backupKey) {
		for _, node := range index.usable {
			candidate := membership.NewCandidate(membership.HashName(node.Record.Peer.Name))
			keys = append(keys, backupKey{candidate, index.getStability(node), getZone(node)})
		}
		return keys
	})
	return index
}

func getZone(node *pb.NodeStatus) unique.Handle[string] {
	return unique.Make(node.Record.Labels[membership.ZoneLabel])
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

// isAvoidedAsBackup reports whether node is impaired and others suffice. A full disk can keep a backup from taking a log's
// image, without which the log never becomes active, so one other backup suffices then.
func (n nodeIndex) isAvoidedAsBackup(node, owner *pb.NodeStatus) bool {
	if node.Impairment.GetKind() == pb.ImpairmentKind_IMPAIRMENT_KIND_DISK {
		return n.unimpairedCount > 1 || n.unimpairedCount == 1 && (owner.Impairment != nil || !isUsable(owner))
	}
	return node.Impairment != nil && n.unimpairedCount > backupCount
}

// chooseBackups keeps the usable ones of present, and adds others. It prefers other zones than the
// owner's, then stable nodes, and then follows a rendezvous order, so that all logs of a node share the same two links.
func (n nodeIndex) chooseBackups(owner *pb.NodeStatus, present []*pb.Peer) []*pb.Peer {
	backups := slices.DeleteFunc(slices.Clone(present), func(peer *pb.Peer) bool {
		node := n.findStatus(peer)
		return !isUsable(node) || peer.Name == owner.Record.Peer.Name || n.isAvoidedAsBackup(node, owner)
	})
	for len(backups) < backupCount {
		var best *pb.Peer
		var bestScore uint64
		ownerHash, ownerZone := membership.HashName(owner.Record.Peer.Name), getZone(owner)
		for index, key := range n.listBackupKeys() {
			score := key.stability<<62 | key.candidate.ComputeScore(ownerHash)>>2
			if n.isAvoidedAsBackup(n.usable[index], owner) {
				continue
			}
			if key.zone != ownerZone {
				score |= 1 << 63
			}
			if node := n.usable[index]; score >= bestScore && node != owner && !slices.ContainsFunc(backups, node.Record.Peer.EqualVT) {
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
