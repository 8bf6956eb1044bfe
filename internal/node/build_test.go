package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/membership"
	"allstop/internal/net/transport"
	"allstop/internal/node/buildclock"
	"allstop/internal/node/scheduler"
	"allstop/internal/threads/shard"
)

// A successor that got a shard's passive state before its results would end the build without them.
func TestSuccessorOnTheSameSessionGetsNoEventsBeforeItsAssignment(t *testing.T) {
	session, link := &membership.Session{}, newCoordinatorLink(1, "node-1", 0)
	link.adoptSession(session, 1)
	link.beginResync()

	link.adoptSession(session, 1)
	require.True(t, link.isSynced())

	link.adoptSession(session, 2)
	require.False(t, link.isSynced())
}

type emptyLog struct{ logWriter }

func (emptyLog) GetBacklogSize() int                  { return 0 }
func (emptyLog) AppendEntry(transport.Message) uint64 { return 0 }
func (emptyLog) FlushEntries()                        {}
func (emptyLog) FlushUrgently()                       {}
func (emptyLog) ScheduleFlush()                       {}
func (emptyLog) ExpediteFlush()                       {}

// The backlog ends with the previous log, and no commit of the new one may follow.
func TestNewGenerationWakesThreadsThatWaitedForThePreviousLog(t *testing.T) {
	lock, retryCount := &buildLock{}, 0
	waiter := scheduler.New(lock, scheduler.NewPool(1), 0).NewTask(nil, func() { retryCount++ })
	set := newShardSet(shardServices{memory: newSharedMemory(), lock: lock, link: newCoordinatorLink(1, "node-1", 0), notifyCommit: func() {}})
	host := &shardHost{
		set: set, id: 1, configuration: &pb.LogConfiguration{Generation: 2}, writer: emptyLog{},
		isRunning: true, congestionWaiters: scheduler.WaitList{waiter},
	}
	host.shard = shard.New(host.id, host.appendRecord)

	host.activateLog()
	require.Equal(t, 1, retryCount)
}

// Without acknowledgements, each report lists every envelope that the build has sent.
func TestEnvelopesAreAcknowledgedBetweenFrequentStops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lock, self := &buildLock{}, &pb.Peer{Name: "node-1"}
		set := newShardSet(shardServices{
			self: self, memory: newSharedMemory(), lock: lock, link: newCoordinatorLink(1, self.Name, 0), clock: buildclock.New(lock.runLocked),
			notifyCommit: func() {}, startThread: func(*shardHost, *pb.ThreadImage, bool) {},
		})
		for id := range ids.Shard(2) {
			host := &shardHost{set: set, id: id, configuration: &pb.LogConfiguration{Owner: self}, writer: emptyLog{}}
			host.shard = shard.New(id, host.appendRecord)
			set.hosts, set.table[id] = append(set.hosts, host), &pb.Shard{Current: host.configuration}
			host.activateLog()
		}
		sender := set.hosts[0]
		sender.applyEffects(sender.shard.RecordCall(ids.MainThread, &pb.CallRecord{
			Operation: pb.Operation_OPERATION_SPAWN_THREAD, Request: &pb.Request{Kind: &pb.Request_Spawn{Spawn: &pb.SpawnRequest{}}},
			Child: &pb.ThreadImage{Info: &pb.ThreadInfo{Id: 2, Shard: 1}},
		}))
		require.Len(t, sender.shard.NewReport().Unacknowledged, 1)

		for range 4 {
			lock.runLocked(func() {
				set.setOpen(true)
				for _, host := range set.hosts {
					host.applyEffects(host.shard.CommitRecords(host.shard.GetLastIndex()))
				}
			})
			time.Sleep(shard.TickInterval / 3)
			lock.runLocked(func() { set.setOpen(false) })
			time.Sleep(2 * shard.TickInterval)
		}
		lock.runLocked(func() { require.Empty(t, sender.shard.NewReport().Unacknowledged) })
	})
}
