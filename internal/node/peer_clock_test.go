package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/node/buildclock"
	"allstop/internal/threads/shard"
)

func TestBatchOfAPreviousOwnerDoesNotAdvanceTheClock(t *testing.T) {
	lock, self := &buildLock{}, &pb.Peer{Name: "node-1"}
	set := newShardSet(shardServices{
		self: self, memory: newSharedMemory(), lock: lock, link: newCoordinatorLink(1, self.Name, 0), clock: buildclock.New(lock.runLocked), notifyCommit: func() {},
	})
	host := &shardHost{set: set, id: 1, configuration: &pb.LogConfiguration{Owner: self}, writer: emptyLog{}, isRunning: true}
	host.shard = shard.New(host.id, host.appendRecord)
	set.hosts, set.followsPeerClocks = []*shardHost{host}, true
	moveShard := func(source, destination ids.Node) {
		set.applyRecord(&pb.Shard{Active: &pb.LogConfiguration{Owner: &pb.Peer{Name: source}}, Current: &pb.LogConfiguration{Owner: &pb.Peer{Name: destination}}})
	}
	sendClock := func(sender ids.Node, reading time.Duration) time.Duration {
		set.receivePeerBatch(sender, &pb.EnvelopeBatch{FromShard: 0, ToShard: 1, ClockNs: int64(reading)})
		return time.Duration(set.clock.ReadNs())
	}

	moveShard("node-0", "node-2")
	require.Zero(t, sendClock("node-0", 200*time.Millisecond))
	require.Equal(t, time.Millisecond, sendClock("node-2", time.Millisecond))
	require.Equal(t, 2*time.Millisecond, sendClock("node-3", 2*time.Millisecond), "a later owner can overtake the table")
	moveShard("node-2", "node-0")
	require.Equal(t, 3*time.Millisecond, sendClock("node-0", 3*time.Millisecond))
}
