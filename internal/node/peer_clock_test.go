package node

import (
	"testing"
	"time"

	"allstop/internal/base/pb"
	"allstop/internal/node/buildclock"
	"allstop/internal/threads/shard"
	"allstop/test/harness/knownbug"
)

// Shard 0 has moved to this node and does not run yet, so only its previous owner can have sent the batch.
func TestBatchOfAPreviousOwnerDoesNotAdvanceTheClock(t *testing.T) {
	lock, self := &buildLock{}, &pb.Peer{Name: "node-1"}
	set := newShardSet(shardServices{
		self: self, memory: newSharedMemory(), lock: lock, link: newCoordinatorLink(1, self.Name, 0), clock: buildclock.New(lock.runLocked), notifyCommit: func() {},
	})
	host := &shardHost{set: set, id: 1, configuration: &pb.LogConfiguration{Owner: self}, writer: emptyLog{}, isRunning: true}
	host.shard = shard.New(host.id, host.appendRecord)
	set.hosts, set.table[0], set.followsPeerClocks = []*shardHost{host}, &pb.Shard{Current: host.configuration}, true

	set.receiveBatch(&pb.EnvelopeBatch{FromShard: 0, ToShard: 1, ClockNs: int64(200 * time.Millisecond)})
	knownbug.ExpectFailure(t, "K23", int64(0), set.clock.ReadNs())
}
