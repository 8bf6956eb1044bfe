package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/node/buildclock"
	"allstop/internal/threads/shard"
)

// Assignments and directives take different connections, so the gate may still be open for an earlier directive.
func TestShardStartsOnlyAfterADirectiveThatFollowsItsAssignment(t *testing.T) {
	lock, self := &buildLock{}, &pb.Peer{Name: "node-1"}
	set := newShardSet(shardServices{
		self: self, memory: newSharedMemory(), lock: lock, link: newCoordinatorLink(1, self.Name, 0), clock: buildclock.New(lock.runLocked), notifyCommit: func() {},
	})
	host := &shardHost{set: set, id: 1, configuration: &pb.LogConfiguration{Owner: self, Generation: 2}, writer: emptyLog{}}
	host.shard = shard.New(host.id, host.appendRecord)
	set.hosts, set.table[host.id] = append(set.hosts, host), &pb.Shard{Id: 1, Current: host.configuration, Active: host.configuration}

	lock.runLocked(func() {
		set.lastAssignment = directivePosition{term: 1, sequence: 9}
		set.handleDirective(directivePosition{term: 1, sequence: 9})
		require.False(t, host.isRunning)
		set.handleDirective(directivePosition{term: 1, sequence: 10})
		require.True(t, host.isRunning)
	})
}
