package coordinator

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/membership"
)

// This file handles failures beyond the tolerated ones, after which the event log of a shard cannot be sealed.

const (
	// unrecoverableTimeout is how long after their death a build waits for the nodes of such a shard. That is 30 s after their failure.
	unrecoverableTimeout = 30*time.Second - membership.DeadTimeout
	// maxLostNameCount bounds the nodes and the threads that the error of the build names.
	maxLostNameCount = 10
)

// handleUnreadableLog returns true if the shard needs its active log, and cannot get it because no
// read quorum is left: the failed backups may hold the only copies of a released effect. The active
// generation's owner needs no log, since it keeps the state, so the shard goes back to it.
func (p *plan) handleUnreadableLog(record *pb.Shard, readyGeneration uint32, now time.Time) bool {
	id, current, active := ids.Shard(record.Id), record.Current, record.Active
	if active == nil {
		return false
	}
	failure := p.recoveryErrors[id]
	isOwnerDead, hasMoved := p.nodes.isDead(current.Owner), !current.Owner.EqualVT(active.Owner)
	hasFailed := failure.generation == current.Generation && !isOwnerDead
	needsLog := isOwnerDead || hasMoved && readyGeneration != current.Generation
	previousOwner := p.nodes.findStatus(active.Owner)
	switch {
	case !hasFailed && (hasReadQuorum(active, p.nodes.isDead) || !needsLog):
		delete(p.unrecoverableTimes, id)
		return false
	case hasMoved && !p.nodes.isSilent(active.Owner):
		delete(p.unrecoverableTimes, id)
		p.reassignShard(record, previousOwner)
		return true
	case hasFailed:
		p.waitForReturn(record, string(active.Owner.Name), hasMoved && previousOwner != nil, failure.text, now)
		return true
	}
	var deadNames []ids.Node
	for _, backup := range active.Backups {
		if p.nodes.isDead(backup) {
			deadNames = append(deadNames, backup.Name)
		}
	}
	reason := fmt.Sprintf("cannot recover the threads of %s: %d of its %d backups (%s) failed too, so their event log cannot be proved complete",
		active.Owner.Name, len(deadNames), len(active.Backups), ids.JoinNodes(deadNames))
	// A live new owner may have sealed the log before the backups failed. It gets the same time, and its own log is repaired meanwhile.
	canRecover := !isOwnerDead || previousOwner != nil || hasReadQuorum(active, func(backup *pb.Peer) bool { return p.nodes.findStatus(backup) == nil })
	p.waitForReturn(record, fmt.Sprintf("%s or its backups (%s)", active.Owner.Name, ids.JoinNodes(deadNames)), canRecover, reason, now)
	return isOwnerDead
}

// waitForReturn fails the build with reason once nodeNames cannot return or have not within unrecoverableTimeout.
func (p *plan) waitForReturn(record *pb.Shard, nodeNames string, canReturn bool, reason string, now time.Time) {
	id := ids.Shard(record.Id)
	if p.unrecoverableTimes[id].IsZero() {
		p.unrecoverableTimes[id] = now.Add(-p.nodes.getTimeSinceLastDeath(record))
	}
	p.waitingReason, p.unreadableShards = "waiting for "+nodeNames+" to return", append(p.unreadableShards, record)
	if !canReturn || now.Sub(p.unrecoverableTimes[id]) >= unrecoverableTimeout {
		p.fatalError = reason
	}
}

// getTimeSinceLastDeath covers the owners and active backups of record that may still return. Every controller
// observes them, so a new coordinator continues the wait of its predecessor.
func (n nodeIndex) getTimeSinceLastDeath(record *pb.Shard) time.Duration {
	var durations []time.Duration
	for _, peer := range append([]*pb.Peer{record.Current.Owner, record.Active.Owner}, record.Active.Backups...) {
		if node := n.findStatus(peer); node.GetHealth() == pb.NodeHealth_NODE_HEALTH_DEAD {
			durations = append(durations, time.Duration(node.DeadDurationNs))
		}
	}
	if len(durations) == 0 {
		return 0
	}
	return slices.Min(durations)
}

// describeLoss returns a line with the threads and nodes of shards, or "" if no thread of theirs is known.
func describeLoss(shards []*pb.Shard, listThreads func(ids.Shard) []*pb.ThreadInfo) string {
	var nodes, threads []string
	for _, record := range shards {
		infos := listThreads(ids.Shard(record.Id))
		if name := string(record.Active.Owner.Name); len(infos) > 0 && !slices.Contains(nodes, name) {
			nodes = append(nodes, name)
		}
		for _, info := range infos {
			threads = append(threads, fmt.Sprintf("%d (%.100s)", info.Id, info.Name))
		}
	}
	if len(threads) == 0 {
		return ""
	}
	return fmt.Sprintf("\nlost with %s: %s: %s", joinFirstNames(nodes), formatThreadCount(len(threads), "live"), joinFirstNames(threads))
}

func joinFirstNames(names []string) string {
	if len(names) > maxLostNameCount {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxLostNameCount], ", "), len(names)-maxLostNameCount)
	}
	return strings.Join(names, ", ")
}

// listStuckOwners returns the nodes that are recovering a shard whose log has no read quorum.
func listStuckOwners(shards []*pb.Shard, nodes nodeIndex) map[ids.Node]bool {
	names := map[ids.Node]bool{}
	for _, record := range shards {
		if owner, active := record.Current.GetOwner(), record.Active; active != nil && !owner.EqualVT(active.Owner) && !hasReadQuorum(active, nodes.isDead) {
			names[owner.GetName()] = true
		}
	}
	return names
}
