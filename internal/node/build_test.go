package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/membership"
	"allstop/internal/node/scheduler"
	"allstop/internal/pb"
	"allstop/internal/shard"
)

// A successor that got a shard's passive state before its results would end the build without them.
func TestSuccessorOnTheSameSessionGetsNoEventsBeforeItsAssignment(t *testing.T) {
	session, link := &membership.Session{}, newCoordinatorLink(1, "node-1", 0, &buildLock{})
	link.adoptSession(session, 1)
	link.beginResync()

	link.adoptSession(session, 1)
	require.True(t, link.isSynced())

	link.adoptSession(session, 2)
	require.False(t, link.isSynced())
}

type emptyLog struct{ logWriter }

func (emptyLog) GetBacklogSize() int { return 0 }

// The backlog ends with the previous log, and no commit of the new one may follow.
func TestNewGenerationWakesThreadsThatWaitedForThePreviousLog(t *testing.T) {
	lock, retryCount := &buildLock{}, 0
	waiter := scheduler.New(lock, scheduler.NewPool(1), 0).NewTask(nil, func() { retryCount++ })
	set := newShardSet(shardServices{memory: newSharedMemory(), lock: lock, link: newCoordinatorLink(1, "node-1", 0, lock), notifyCommit: func() {}})
	host := &shardHost{
		set: set, id: 1, configuration: &pb.LogConfiguration{Generation: 2}, writer: emptyLog{},
		isRunning: true, congestionWaiters: scheduler.WaitList{waiter},
	}
	host.shard = shard.New(host.id, host.appendRecord)

	host.activateLog()
	require.Equal(t, 1, retryCount)
}
