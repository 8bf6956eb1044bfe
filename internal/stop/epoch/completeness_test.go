package epoch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/stop/epoch"
)

// newPausedFixture pauses two nodes. The thread table has no thread of shard 1.
func newPausedFixture(t *testing.T) *fixture {
	f := newFixture(t, 2)
	f.silentShards[1] = true
	f.config.EpochLimit = 0
	f.startCoordinator()
	f.pauseBuild()
	return f
}

// confirmSender reports shard 0 with sentCounts, all acknowledged.
func (f *fixture) confirmSender(sentCounts ...uint64) {
	report := f.newReport(0)
	report.Shards[0].Sent = sentCounts
	f.sendReport(0, report)
}

// The thread table can lack a spawn, and a shard without threads can run a regeneration.
func TestStopIsIncompleteBesideUnreportedShardWithoutKnownThreads(t *testing.T) {
	for _, sentCount := range []uint64{0, 1} {
		f := newPausedFixture(t)
		f.confirmSender(0, sentCount)
		f.advanceTime(epoch.StopTimeout)
		require.False(t, f.requireStop(1, 1, "s").Complete)

		f.nodes[1].Health = pb.NodeHealth_NODE_HEALTH_UNREACHABLE
		f.applyTopology()
		require.False(t, f.requireStop(1, 1, "s").Complete)
	}
}

// Both nodes miss the deadline. The first then spawns on the second, and confirms.
func TestRefreshListsThreadThatLateNodeSpawnedOnUnconfirmedNode(t *testing.T) {
	f := newPausedFixture(t)
	f.advanceTime(epoch.StopTimeout)
	f.requireStop(1, 1, "?")

	f.config.Threads.PlaceThread(&pb.ThreadInfo{Id: 2, Shard: 1}, 1)
	f.RefreshStop()
	f.requireStop(1, 1, "?")
	f.confirmSender(0, 1)
	f.RefreshStop()
	require.False(t, f.requireStop(1, 2, "s?").Complete)
}

func TestRefreshRejectsNodeThatSpawnedOnShardAddedDuringStop(t *testing.T) {
	for _, hasSpawned := range []bool{false, true} {
		f := newFixture(t, 1)
		f.pauseBuild()
		f.advanceTime(epoch.StopTimeout)
		f.addNode()
		f.applyTopology()
		report, expectedRevision, expectedStates := f.newReport(0), uint32(2), "s"
		report.Shards[0].Sent = []uint64{0, 0}
		if hasSpawned {
			report.Shards[0].Sent[1], expectedRevision, expectedStates = 1, 1, "?"
			report.Shards[0].Unacknowledged = []*pb.EnvelopeHeader{{ToShard: 1, LinkSequence: 1, Spawn: &pb.ThreadInfo{Id: 2, Shard: 1}}}
		}
		f.sendReport(0, report)
		require.Equal(t, hasSpawned, len(f.events) == 0, "a notice announces only a report that a refresh admits")
		f.RefreshStop()
		require.Equal(t, !hasSpawned, f.requireStop(1, expectedRevision, expectedStates).Complete)
	}
}

func TestResumeKeepsHitInShardAddedDuringStop(t *testing.T) {
	f := newFixture(t, 1)
	f.pauseBuild()
	f.advanceTime(epoch.StopTimeout)
	report := f.newReport(0, newHit(5, 2))
	thread := &pb.ThreadReport{Info: &pb.ThreadInfo{Id: 2, Shard: 1}, State: pb.ThreadState_THREAD_STATE_STOPPED}
	report.Shards = append(report.Shards, &pb.ShardReport{Shard: 1, Generation: 1, Threads: []*pb.ThreadReport{thread}})
	f.sendReport(0, report)
	f.RefreshStop()
	f.resumeBuild()
	require.Zero(t, f.getDirective(0).ConsumedHitId, "no revision has shown the hit")
}

// The report has proved that the node has no thread, so its failure changes no thread's state.
func TestCompleteStopKeepsItsRevisionWhenNodeWithoutThreadsFails(t *testing.T) {
	for _, health := range []pb.NodeHealth{pb.NodeHealth_NODE_HEALTH_UNREACHABLE, pb.NodeHealth_NODE_HEALTH_DEAD} {
		f := newPausedFixture(t)
		f.confirmSender(0, 0)
		emptyReport := f.newReport(1)
		emptyReport.Shards[0].Threads = nil
		f.sendReport(1, emptyReport)
		require.True(t, f.requireStop(1, 1, "s").Complete)

		f.nodes[1].Health = health
		f.applyTopology()
		require.Empty(t, f.events)
		f.RefreshStop()
		require.True(t, f.requireStop(1, 1, "s").Complete)

		f.nodes[0].Health = health
		f.applyTopology()
		require.EqualValues(t, 2, f.GetRevision().Snapshot.Revision)
		require.False(t, f.GetRevision().Snapshot.Complete)
	}
}

// Only its sender's node has the value of a message in flight, so the first revision can no longer be shown.
func TestFailureOfNodeWithOnlyAMessageInFlightMakesARevision(t *testing.T) {
	f := newPausedFixture(t)
	f.confirmSender(0, 0)
	report := f.newReport(1)
	report.Shards[0].Threads, report.Shards[0].Sent = nil, []uint64{1}
	report.Shards[0].Unacknowledged = []*pb.EnvelopeHeader{{ToShard: 0, LinkSequence: 1, ToThread: 1, MessageSequence: 1}}
	f.sendReport(1, report)
	require.True(t, f.requireStop(1, 1, "s").Complete)
	require.EqualValues(t, 1, f.GetRevision().FindThread(1).PendingCount)

	f.nodes[1].Health = pb.NodeHealth_NODE_HEALTH_UNREACHABLE
	f.applyTopology()
	require.False(t, f.requireStop(1, 2, "s").Complete)
	require.EqualValues(t, 1, f.GetRevision().FindThread(1).PendingCount)
}

// The report of the parent's node overtakes its event of the spawn, and the child's node has already acknowledged that.
func TestNodeFailureListsThreadWhoseSpawnArrivedAfterTheStop(t *testing.T) {
	f := newPausedFixture(t)
	f.confirmSender(0, 1)
	f.advanceTime(epoch.StopTimeout)
	f.requireStop(1, 1, "s")

	f.config.Threads.PlaceThread(&pb.ThreadInfo{Id: 2, Shard: 1}, 1)
	f.nodes[1].Health = pb.NodeHealth_NODE_HEALTH_UNREACHABLE
	f.applyTopology()
	f.requireStop(1, 2, "su")
}

// The silent node has spawned a thread on itself, which only the recovery of its shard reveals.
func TestRecoveryListsThreadThatOnlyTheSilentNodeKnew(t *testing.T) {
	f := newPausedFixture(t)
	f.confirmSender()
	f.nodes[1].Health = pb.NodeHealth_NODE_HEALTH_DEAD
	f.applyTopology()
	f.requireStop(1, 1, "s")

	f.sendShardState(1)
	f.requireStop(1, 2, "sl")
}
