package coordinator

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/control/eventloop"
	"allstop/internal/threads/shard"
)

// A node that was paused during a recovery finds that its successor has dropped the log.
func TestRecoveryErrorOfAReplacedGenerationIsIgnored(t *testing.T) {
	c := New(Config{Record: &pb.BuildRecord{Id: 1, Term: 1}})
	c.members["node-1"] = &member{}
	c.shards = []*pb.Shard{{Current: &pb.LogConfiguration{Generation: 4, Owner: &pb.Peer{Name: "node-1"}}}}
	reportError := func(generation uint32) {
		events := &pb.BuildEvents{Sequence: uint64(generation), Shards: []*pb.ShardEvents{{Generation: generation, RecoveryError: "log dropped"}}}
		c.applyFrame("node-1", &pb.NodeFrame{Term: 1, Kind: &pb.NodeFrame_Events{Events: events}})
	}

	reportError(2)
	require.Empty(t, c.recoveryErrors)
	reportError(4)
	require.Equal(t, recoveryError{generation: 4, text: "log dropped"}, c.recoveryErrors[0])
}

func TestRestartedThreadKeepsABuildWithAnUncollectedFailureAlive(t *testing.T) {
	c := New(Config{Record: &pb.BuildRecord{Id: 1, Term: 1}})
	blocked := &pb.PassiveState{ThreadCount: 1}
	c.termination.applyEvents(&pb.ShardEvents{Results: []*pb.ThreadResult{{Thread: 2, Error: "failed"}}, Passive: blocked})
	c.checkTermination(true)
	c.termination.applyEvents(&pb.ShardEvents{Woken: true})
	c.checkTermination(false)
	require.Nil(t, c.pendingEnd)

	c.termination.applyEvents(&pb.ShardEvents{Passive: blocked})
	c.checkTermination(false)
	require.Equal(t, "failed", c.pendingEnd.GetError())
}

// emptyPool has no nodes and drops all frames.
type emptyPool struct{ Pool }

func (emptyPool) HasBetterController(ids.Build, []*pb.NodeStatus) bool { return false }
func (emptyPool) ListNodes() []*pb.NodeStatus                          { return nil }
func (emptyPool) SendFrame(*pb.ControllerFrame, ...ids.Node)           {}

func (emptyPool) SendControlFrame(*pb.ControllerFrame, []ids.Node, func(int)) {}

// recordingPool keeps the frames that are sent.
type recordingPool struct {
	emptyPool
	frames []*pb.ControllerFrame
}

func (p *recordingPool) SendFrame(frame *pb.ControllerFrame, _ ...ids.Node) {
	p.frames = append(p.frames, frame)
}

func TestLeaseIsRefusedAtTheLimitOfLiveThreads(t *testing.T) {
	pool := &recordingPool{}
	c := New(Config{Record: &pb.BuildRecord{Id: 1, Term: 1}, Pool: pool})
	c.members["node-1"] = &member{}
	request := &pb.NodeFrame{Term: 1, Kind: &pb.NodeFrame_LeaseRequest{LeaseRequest: &pb.LeaseRequest{Id: 7, Count: 1}}}
	for id := range uint32(limits.LiveThreadCount - 1) {
		c.threads.PlaceThread(&pb.ThreadInfo{Id: id + 1}, 0)
	}
	c.applyFrame("node-1", request)
	require.Empty(t, pool.frames)

	c.threads.PlaceThread(&pb.ThreadInfo{Id: limits.LiveThreadCount}, 0)
	c.applyFrame("node-1", request)
	require.Len(t, c.leaseRequests, 1)
	require.Len(t, pool.frames, 1)
	require.EqualValues(t, 7, pool.frames[0].GetLease().Id)
	require.Contains(t, pool.frames[0].GetLease().Refusal, "the limit is 500000")
}

func TestEventSequencesMayFallInANewSession(t *testing.T) {
	c := New(Config{Record: &pb.BuildRecord{Id: 1, Term: 1}, Pool: emptyPool{}})
	c.members["node-1"] = &member{eventSequence: 100}
	frame := &pb.NodeFrame{Term: 1, Kind: &pb.NodeFrame_Events{Events: &pb.BuildEvents{Sequence: 1, FatalError: "no program"}}}
	c.applyFrame("node-1", frame)
	require.Nil(t, c.pendingEnd)

	c.resendState("node-1")
	c.applyFrame("node-1", frame)
	require.NotNil(t, c.pendingEnd)
}

func TestHigherTermDeposesTheCoordinator(t *testing.T) {
	c := growBuild(t, newEncodingPool(3)).c
	c.HandleFrame("node-0", &pb.NodeFrame{Term: 2})
	<-c.loop.GetStopped()
	_, err := c.debug.Pause(t.Context(), "ada", &pb.SessionRequest{})
	require.ErrorIs(t, err, eventloop.ErrStopped)
}

// A directive can overtake the assignment, and the node then confirms a stop without shard 0.
func TestMainIsListedBeforeItsShardOpensInEveryTerm(t *testing.T) {
	for _, term := range []ids.Term{1, 2} {
		c := New(Config{Record: &pb.BuildRecord{Term: term}})
		t.Cleanup(c.stop)
		require.Equal(t, []*pb.ThreadInfo{shard.NewMainInfo(0)}, c.threads.ListShardThreads(0), "term %d", term)
		c.threads.ApplyEvents(&pb.ShardEvents{Full: true, Ended: []uint32{uint32(ids.MainThread)}})
		require.Empty(t, c.threads.ListShardThreads(0))
	}
}

// The node misses the stop, prints a line and ends main.
func TestBuildWithHeldLinesEndsOnlyAfterTheResume(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := growBuild(t, newEncodingPool(2))
		c := p.c
		go func() { _ = c.debug.RunStateSaver(c.done, c.updateBuild) }() // The pool accepts every update.
		_, err := c.debug.Pause(t.Context(), "ada", &pb.SessionRequest{})
		require.NoError(t, err)
		for _, record := range c.shards {
			events := &pb.ShardEvents{Shard: record.Id, Generation: 1, Passive: &pb.PassiveState{}, Lines: []*pb.LogLine{{Shard: record.Id, Sequence: 1}}}
			c.HandleFrame(record.Current.Owner.Name, &pb.NodeFrame{Term: 1, Kind: &pb.NodeFrame_Events{Events: &pb.BuildEvents{Sequence: 1, Shards: []*pb.ShardEvents{events}}}})
		}
		synctest.Wait()
		require.NoError(t, p.runRound(t.Context()))
		require.False(t, c.isEnding())
		require.Empty(t, c.copyLog().tail)

		require.NoError(t, c.debug.Resume(t.Context(), "ada", &pb.ResumeRequest{}))
		require.NoError(t, p.runRound(t.Context()))
		require.True(t, c.isEnding())
		require.Len(t, c.copyLog().tail, 2)
	})
}
