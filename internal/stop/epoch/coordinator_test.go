package epoch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/stop/epoch"
	"allstop/internal/stop/snapshot"
)

// fixture scripts a coordinator. Node k hosts shard k, which has the thread k+1.
type fixture struct {
	*epoch.Coordinator
	t          testing.TB
	now        time.Time
	config     epoch.Config
	shards     []*pb.Shard
	nodes      []*pb.NodeStatus
	directives map[ids.Node]*pb.Directive
	// silentShards do not send their state to a successor until sendShardState.
	silentShards map[uint32]bool
	// directedNodes and events are the effects of the last call of collectEffects.
	directedNodes []ids.Node
	events        []*pb.DebugEvent
}

func getNodeName(index int) ids.Node { return ids.Node(fmt.Sprintf("node-%d", index)) }

func newFixture(t testing.TB, nodeCount int) *fixture {
	f := &fixture{t: t, now: time.Unix(1000, 0), directives: map[ids.Node]*pb.Directive{}, silentShards: map[uint32]bool{}}
	f.config = epoch.Config{
		Term: 1, State: &pb.EpochState{Started: true}, MaxStopDuration: time.Hour,
		Breakpoints: &pb.BreakpointSet{Attached: true, Breakpoints: []*pb.Breakpoint{{Id: 1}}},
	}
	for range nodeCount {
		f.addNode()
	}
	f.startCoordinator()
	return f
}

func (f *fixture) addNode() {
	peer := &pb.Peer{Name: getNodeName(len(f.nodes)), Incarnation: 1}
	configuration := &pb.LogConfiguration{Generation: 1, Owner: peer}
	f.nodes = append(f.nodes, &pb.NodeStatus{Record: &pb.NodeRecord{Peer: peer}, Health: pb.NodeHealth_NODE_HEALTH_ALIVE})
	f.shards = append(f.shards, &pb.Shard{Id: uint32(len(f.shards)), Current: configuration, Active: configuration})
}

func (f *fixture) startCoordinator() {
	f.config.Threads = snapshot.NewThreadTable()
	f.Coordinator = epoch.NewCoordinator(f.config, f.now)
	f.config.EpochLimit = f.GetRequiredEpochLimit()
	f.HandleReservation(f.config.EpochLimit, f.now)
	f.applyTopology()
}

// failOver starts a successor from state, and answers its probe for the first nodes.
func (f *fixture) failOver(state *pb.EpochState, statuses ...*pb.GateStatus) {
	f.config.Term, f.config.State = f.config.Term+1, state
	f.startCoordinator()
	for _, shard := range f.shards {
		if !f.silentShards[shard.Id] {
			f.sendShardState(shard.Id)
		}
	}
	for index, status := range statuses {
		f.answerProbe(index, status)
	}
}

func (f *fixture) sendShardState(shard uint32) {
	delete(f.silentShards, shard)
	f.placeThreads()
	f.HandleShardState(ids.Shard(shard), f.now)
	f.collectEffects()
}

func (f *fixture) answerProbe(node int, status *pb.GateStatus) {
	directive := f.getDirective(node)
	require.Equal(f.t, pb.Mode_MODE_PROBE, directive.Mode)
	status.Sequence = directive.Sequence
	f.HandleGateStatus(getNodeName(node), status, f.now)
	f.collectEffects()
}

func (f *fixture) collectEffects() {
	effects := f.TakeEffects()
	f.directedNodes, f.events = nil, effects.Events
	for _, broadcast := range effects.Directives {
		for _, node := range broadcast.Nodes {
			f.directives[node], f.directedNodes = broadcast.Directive, append(f.directedNodes, node)
		}
	}
}

func (f *fixture) getDirective(node int) *pb.Directive { return f.directives[getNodeName(node)] }

// placeThreads adds the threads of all but the silent shards to the thread table.
func (f *fixture) placeThreads() {
	for _, shard := range f.shards {
		if !f.silentShards[shard.Id] {
			f.config.Threads.PlaceThread(&pb.ThreadInfo{Id: shard.Id + 1}, ids.Shard(shard.Id))
		}
	}
}

func (f *fixture) applyTopology() {
	f.placeThreads()
	f.SetTopology(f.shards, f.nodes, f.now)
	f.collectEffects()
}

func (f *fixture) advanceTime(duration time.Duration) {
	f.now = f.now.Add(duration)
	f.HandleTimeout(f.now)
	f.collectEffects()
}

func (f *fixture) pauseBuild() {
	f.PauseBuild("ada", f.now)
	f.collectEffects()
}

func (f *fixture) resumeBuild() {
	require.True(f.t, f.IsStopped())
	f.ResumeBuild(f.now)
	f.collectEffects()
}

func (f *fixture) stepThread(thread uint32) *pb.Step {
	require.NoError(f.t, f.StepThread(ids.Thread(thread), pb.StepKind_STEP_KIND_OVER, nil, f.now))
	f.collectEffects()
	return f.getDirective(int(thread - 1)).Step
}

func (f *fixture) requestStop(node int) {
	f.HandleStopRequest(getNodeName(node), &pb.StopRequest{Sequence: f.getDirective(node).Sequence, ClockNs: 77}, f.now)
	f.collectEffects()
}

func (f *fixture) newReport(node int, hits ...*pb.Hit) *pb.Report {
	thread := &pb.ThreadReport{Info: &pb.ThreadInfo{Id: uint32(node + 1)}, State: stateStopped, Frames: []uint32{0, 1}}
	return &pb.Report{
		Sequence: f.getDirective(node).Sequence, RunCount: 1, Hits: hits,
		Shards: []*pb.ShardReport{{Shard: uint32(node), Generation: 1, Threads: []*pb.ThreadReport{thread}}},
	}
}

func (f *fixture) sendReport(node int, report *pb.Report) {
	f.HandleReport(getNodeName(node), snapshot.PrepareReport(report), f.now)
	f.collectEffects()
}

func (f *fixture) confirmNodes(nodes ...int) {
	for _, node := range nodes {
		f.sendReport(node, f.newReport(node))
	}
}

func newHit(id uint64, thread uint32) *pb.Hit {
	return &pb.Hit{Id: id, Thread: thread, Reason: pb.HitReason_HIT_REASON_BREAKPOINT, BreakpointIds: []uint32{1}}
}

// requireStop checks the published revision. states has the first letter of each thread's state, with ? for unconfirmed.
func (f *fixture) requireStop(expectedEpoch ids.Epoch, expectedRevision uint32, states string) *pb.Snapshot {
	f.t.Helper()
	require.Equal(f.t, epoch.PhaseStopped, f.GetPhase())
	shown, letters := f.GetRevision().Snapshot, ""
	for _, thread := range shown.Threads {
		letters += string(" s?ul"[thread.State])
	}
	require.Equal(f.t, fmt.Sprint(expectedEpoch, ".", expectedRevision, " ", states), fmt.Sprint(shown.Epoch, ".", shown.Revision, " ", letters))
	return shown
}

func TestStormOpensOneEpoch(t *testing.T) {
	f := newFixture(t, 150)
	requestSequence := f.getDirective(149).Sequence
	f.requestStop(0)
	require.Len(t, f.directedNodes, 150)
	require.True(t, f.getDirective(149).Coalesce)
	require.EqualValues(t, 77, f.getDirective(149).ClockNs)
	for node := range 150 {
		f.HandleStopRequest(getNodeName(node), &pb.StopRequest{Sequence: requestSequence}, f.now)
		f.sendReport(node, f.newReport(node, newHit(9, uint32(node+1))))
		require.Empty(t, f.directedNodes)
	}
	require.Len(t, f.events, 1)
	require.Len(t, f.events[0].GetStopped().Hits, 150)
	require.Equal(t, ids.Node("node-149"), f.events[0].GetStopped().Timing.SlowestNode)

	require.ErrorContains(t, f.CheckEpoch(2), "epoch 2 is not open")
	f.resumeBuild()
	require.EqualValues(t, 9, f.getDirective(149).ConsumedHitId)
	f.HandleStopRequest("node-149", &pb.StopRequest{Sequence: requestSequence}, f.now)
	require.Equal(t, epoch.PhaseRunning, f.GetPhase(), "a request from before the resume is stale")
}

func TestSilentNodeDoesNotHangStop(t *testing.T) {
	f := newFixture(t, 2)
	f.pauseBuild()
	f.confirmNodes(0)
	f.advanceTime(epoch.StopTimeout)
	first := f.requireStop(1, 1, "s?")
	original := proto.CloneOf(first)

	f.nodes[1].Health = pb.NodeHealth_NODE_HEALTH_UNREACHABLE
	f.applyTopology()
	f.requireStop(1, 2, "su")
	require.True(t, proto.Equal(first, original), "a revision is immutable")

	f.resumeBuild()
	f.pauseBuild()
	f.confirmNodes(0)
	f.requireStop(2, 1, "su")
}

func TestLateHitAppearsOnRefreshOrInNextEpoch(t *testing.T) {
	for _, refreshes := range []bool{false, true} {
		f := newFixture(t, 2)
		f.pauseBuild()
		f.confirmNodes(0)
		f.advanceTime(epoch.StopTimeout)
		f.sendReport(1, f.newReport(1, newHit(4, 2)))
		require.Contains(t, f.events[0].GetNotice(), "node-1 has confirmed the stop late")
		f.requireStop(1, 1, "s?")
		if refreshes {
			f.RefreshStop()
			f.RefreshStop()
			require.Len(t, f.requireStop(1, 2, "ss").Hits, 1)
		}
		f.resumeBuild()
		require.Equal(t, refreshes, f.getDirective(1).ConsumedHitId == 4)
	}
}

func TestRefreshRejectsNodeThatBreaksCut(t *testing.T) {
	f := newFixture(t, 3)
	f.pauseBuild()
	f.confirmNodes(0)
	f.advanceTime(epoch.StopTimeout)
	report := f.newReport(1)
	report.Shards[0].Accepted = []uint64{1}
	f.sendReport(1, report)
	f.confirmNodes(2)
	f.RefreshStop()
	require.Empty(t, f.requireStop(1, 2, "s?s").CutViolations)
}

func TestSlowThreadIsAwaitedUntilDeadline(t *testing.T) {
	f := newFixture(t, 1)
	f.pauseBuild()
	partial := f.newReport(0)
	partial.Shards[0].Threads[0].State = pb.ThreadState_THREAD_STATE_UNCONFIRMED
	f.sendReport(0, partial)
	require.Equal(t, epoch.PhaseStopping, f.GetPhase())
	f.advanceTime(epoch.StopTimeout)
	f.requireStop(1, 1, "?")
	f.confirmNodes(0)
	f.sendReport(0, partial)
	f.RefreshStop()
	f.requireStop(1, 2, "s")
}

func TestStaleHitsDoNotLeaveBuildStopped(t *testing.T) {
	for _, hit := range []*pb.Hit{
		{Id: 3, Thread: 1, Reason: pb.HitReason_HIT_REASON_BREAKPOINT, BreakpointIds: []uint32{8}},
		{Id: 3, Thread: 1, Reason: pb.HitReason_HIT_REASON_STEP, StepId: 5},
		{Id: 3, Thread: 1, Reason: pb.HitReason_HIT_REASON_FAILURE},
	} {
		f := newFixture(t, 1)
		f.requestStop(0)
		f.sendReport(0, f.newReport(0, hit))
		require.Empty(t, f.events)
		require.Equal(t, pb.Mode_MODE_RUN, f.getDirective(0).Mode)
		require.EqualValues(t, 3, f.getDirective(0).ConsumedHitId)
		f.pauseBuild()
		f.confirmNodes(0)
		f.requireStop(1, 1, "s")
	}
}

func TestStopWaitsForSlowRequester(t *testing.T) {
	f := newFixture(t, 2)
	f.requestStop(1)
	f.confirmNodes(0)
	f.advanceTime(epoch.StopTimeout)
	f.sendReport(1, f.newReport(1, newHit(1, 2)))
	require.Len(t, f.requireStop(1, 1, "ss").Hits, 1)
}

func TestShardChangesDuringStop(t *testing.T) {
	f := newFixture(t, 3)
	f.pauseBuild()
	f.confirmNodes(0, 1, 2)

	f.shards[0].Current = &pb.LogConfiguration{Generation: 2, Owner: f.nodes[0].Record.Peer}
	f.addNode()
	f.applyTopology()
	f.requireStop(1, 1, "sss")
	require.Equal(t, pb.Mode_MODE_STOP, f.getDirective(3).Mode, "a node that joins is stopped")

	f.shards[1].Current = &pb.LogConfiguration{Generation: 2, Owner: f.nodes[0].Record.Peer}
	f.applyTopology()
	f.requireStop(1, 2, "sls")

	f.nodes[2].Record = &pb.NodeRecord{Peer: &pb.Peer{Name: "node-2", Incarnation: 2}}
	f.applyTopology()
	f.confirmNodes(2)
	f.RefreshStop()
	f.requireStop(1, 3, "sll")
}

func TestReportFromBeforeLostContactOrOwnershipIsNotShown(t *testing.T) {
	f := newFixture(t, 3)
	f.pauseBuild()
	f.confirmNodes(0, 1)
	f.nodes[0].Health = pb.NodeHealth_NODE_HEALTH_UNREACHABLE
	f.shards[1].Current = &pb.LogConfiguration{Generation: 2, Owner: f.nodes[2].Record.Peer}
	f.applyTopology()
	f.shards[1].Current = &pb.LogConfiguration{Generation: 3, Owner: f.nodes[1].Record.Peer}
	f.applyTopology()
	f.confirmNodes(1, 2)
	f.advanceTime(epoch.StopTimeout)
	f.requireStop(1, 1, "uls")
}

func TestPauseOfNewBuildWaitsForMain(t *testing.T) {
	f := newFixture(t, 0)
	f.pauseBuild()
	f.advanceTime(10 * epoch.StopTimeout)
	require.Empty(t, f.events)
	f.addNode()
	f.applyTopology()
	f.advanceTime(epoch.StopTimeout / 2)
	f.confirmNodes(0)
	f.requireStop(1, 1, "s")
}

func TestUnreportedShardIsQueuedOnlyInFirstGeneration(t *testing.T) {
	f := newFixture(t, 2)
	f.shards[1].Current = &pb.LogConfiguration{Generation: 2, Owner: f.nodes[1].Record.Peer}
	f.applyTopology()
	f.pauseBuild()
	f.sendReport(0, &pb.Report{Sequence: f.getDirective(0).Sequence})
	f.sendReport(1, &pb.Report{Sequence: f.getDirective(1).Sequence})
	f.advanceTime(epoch.StopTimeout)
	require.Equal(t, pb.Activity_ACTIVITY_QUEUED, f.requireStop(1, 1, "sl").Threads[0].Activity)
}

func TestClockIgnoresStopsAndLateNodes(t *testing.T) {
	f := newFixture(t, 2)
	f.advanceTime(time.Second)
	f.pauseBuild()
	f.advanceTime(5 * time.Millisecond)
	for node, clock := range []time.Duration{1003 * time.Millisecond, 3 * time.Second} {
		report := f.newReport(node)
		report.ClockNs = int64(clock)
		f.sendReport(node, report)
	}
	f.advanceTime(time.Minute)
	f.resumeBuild()
	require.EqualValues(t, 1003*time.Millisecond, f.getDirective(0).ClockNs)

	f.advanceTime(time.Second)
	f.addNode()
	f.applyTopology()
	require.EqualValues(t, 2003*time.Millisecond, f.getDirective(2).ClockNs)
}

func TestStepInvolvesOnlyItsNode(t *testing.T) {
	f := newFixture(t, 3)
	f.requestStop(1)
	f.confirmNodes(0)
	f.sendReport(1, f.newReport(1, newHit(1, 2)))
	f.advanceTime(epoch.StopTimeout)
	require.ErrorContains(t, f.StepThread(3, pb.StepKind_STEP_KIND_IN, nil, f.now), "thread 3 is not stopped")

	step := f.stepThread(1)
	require.Equal(t, []ids.Node{"node-0"}, f.directedNodes)
	f.requestStop(0)
	require.Equal(t, []ids.Node{"node-0"}, f.directedNodes)
	require.False(t, f.getDirective(0).Coalesce)
	f.sendReport(0, f.newReport(0, &pb.Hit{Id: 1, Thread: 1, Reason: pb.HitReason_HIT_REASON_STEP, StepId: step.Id}))
	shown := f.requireStop(2, 1, "ss?")
	require.Len(t, shown.Hits, 1, "the hit of epoch 1 is consumed")
	require.False(t, shown.StepCancelled)
}

func TestBlockedStepRunsBuildUntilNextStop(t *testing.T) {
	for _, completes := range []bool{true, false} {
		f := newFixture(t, 2)
		f.pauseBuild()
		f.confirmNodes(0, 1)
		step := f.stepThread(1)
		f.HandleStepBlocked(&pb.StepBlocked{StepId: step.Id}, f.now)
		f.collectEffects()
		require.Equal(t, pb.Mode_MODE_RUN, f.getDirective(1).Mode)
		require.Equal(t, step, f.getDirective(1).Step)

		hit := newHit(1, 2)
		if completes {
			hit = &pb.Hit{Id: 1, Thread: 2, Reason: pb.HitReason_HIT_REASON_STEP, StepId: step.Id}
		}
		f.requestStop(1)
		f.confirmNodes(0)
		f.sendReport(1, f.newReport(1, hit))
		require.Equal(t, !completes, f.requireStop(2, 1, "ss").StepCancelled)
		f.resumeBuild()
		require.Nil(t, f.getDirective(0).Step)
	}
}

func TestStepEndsWhenItsNodeFallsSilent(t *testing.T) {
	f := newFixture(t, 2)
	f.pauseBuild()
	f.confirmNodes(0, 1)
	f.stepThread(1)
	f.nodes[0].Health = pb.NodeHealth_NODE_HEALTH_UNREACHABLE
	f.applyTopology()
	require.True(t, f.requireStop(2, 1, "us").StepCancelled)
}

func TestStopEndsAtMaxStopDuration(t *testing.T) {
	f := newFixture(t, 1)
	f.pauseBuild()
	f.HoldStop("ada")
	f.confirmNodes(0)
	f.advanceTime(time.Hour - 1)
	f.requireStop(1, 1, "s")
	f.HandleTimeout(f.now.Add(1))
	f.ExpireStop(f.TakeEffects().ExpiredEpoch, f.now)
	f.collectEffects()
	require.Contains(t, f.events[0].GetNotice(), "limit of 1h")
	require.Equal(t, pb.Mode_MODE_RUN, f.getDirective(0).Mode)
}

func TestEpochsAreReservedAhead(t *testing.T) {
	f := newFixture(t, 1)
	for expected := ids.Epoch(1); expected <= epoch.ReservationSize; expected++ {
		f.pauseBuild()
		f.confirmNodes(0)
		f.requireStop(expected, 1, "s")
		f.resumeBuild()
		require.Greater(t, f.GetRequiredEpochLimit(), expected+epoch.ReservationSize/4)
	}
	f.pauseBuild()
	f.confirmNodes(0)
	require.Equal(t, epoch.PhaseStopping, f.GetPhase(), "an epoch that Raft does not hold is not published")
	f.HandleReservation(f.GetRequiredEpochLimit(), f.now)
	f.requireStop(epoch.ReservationSize+1, 1, "s")
}

func newStoppedStatus() *pb.GateStatus {
	return &pb.GateStatus{Mode: pb.Mode_MODE_STOP, Epoch: 1, RunCount: 1}
}
