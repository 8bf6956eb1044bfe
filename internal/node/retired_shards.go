package node

import (
	"errors"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/store/artifact"
)

// This file follows a coordinator that retires all shards of a build and starts main again. See coordinator/thread_loss.go.

// isMainShard reports whether id is the first shard that is not retired.
func (s *shardSet) isMainShard(id ids.Shard) bool {
	return id == ids.MainShard || s.table[id-1].GetIsRetired()
}

// discardRetiredPlacements empties a lease from before a retirement. All shards of a lease come from one table.
func (l *lease) discardRetiredPlacements(table map[ids.Shard]*pb.Shard) {
	if shards := l.unused.GetShards(); len(shards) > 0 && table[ids.Shard(shards[0])].GetIsRetired() {
		l.unused.Shards = nil
	}
}

// isStateLoss reports whether err is due to the loss of nodes, which a restart of all threads overcomes.
func isStateLoss(err error) bool {
	return errors.Is(err, artifact.ErrLost) || errors.Is(err, artifact.ErrUnreachable)
}

// discardStateLoss follows the retirement of a shard. It stops repeating a loss that no longer matters.
func (l *coordinatorLink) discardStateLoss() {
	if l.fatalEvents.GetIsStateLost() {
		l.fatalEvents = nil
	}
}
