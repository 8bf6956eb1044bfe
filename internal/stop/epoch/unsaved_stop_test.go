package epoch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/stop/epoch"
)

// showUnsavedStop publishes a complete stop of one node, and returns the state from before it.
func showUnsavedStop(t *testing.T) (*fixture, *pb.EpochState) {
	f := newFixture(t, 1)
	savedState := f.ExportState()()
	f.pauseBuild()
	f.confirmNodes(0)
	require.True(t, f.requireStop(1, 1, "s").Complete)
	return f, savedState
}

// restartNode gives the node another incarnation, which owns no shard yet.
func (f *fixture) restartNode(node int) {
	f.nodes[node].Record = &pb.NodeRecord{Peer: &pb.Peer{Name: getNodeName(node), Incarnation: 2}}
}

func (f *fixture) reassignShard(shard, node int) {
	f.shards[shard].Current = &pb.LogConfiguration{Generation: 2, Owner: f.nodes[node].Record.Peer}
	f.applyTopology()
}

func TestUnsavedStopSurvivesTheRestartOfItsOnlyNode(t *testing.T) {
	f, savedState := showUnsavedStop(t)
	f.restartNode(0)
	f.failOver(savedState)
	f.requireStop(epoch.ReservationSize+1, 1, "l")
	f.reassignShard(0, 0)
	require.Equal(t, pb.Mode_MODE_STOP, f.getDirective(0).Mode)
	f.resumeBuild()
	require.Equal(t, pb.Mode_MODE_RUN, f.getDirective(0).Mode)
}

func TestUnsavedStopSurvivesTheSilenceOfItsOnlyNode(t *testing.T) {
	f, savedState := showUnsavedStop(t)
	f.failOver(savedState)
	f.advanceTime(epoch.TakeoverTimeout)
	f.advanceTime(epoch.TakeoverTimeout)
	f.requireStop(epoch.ReservationSize+1, 1, "?")
	require.Contains(t, f.events[1].GetNotice(), "whether the build was stopped")
}

// The second shard was committed, but the predecessor never directed its owner.
func TestOwnerWithoutDirectiveDoesNotEndAnUnsavedStop(t *testing.T) {
	f, savedState := showUnsavedStop(t)
	f.addNode()
	f.restartNode(0)
	f.failOver(savedState)
	f.answerProbe(1, &pb.GateStatus{})
	require.Equal(t, pb.Mode_MODE_STOP, f.getDirective(1).Mode)
}

// The second node left the build before the stop, and recovers the shard while the successor probes.
func TestFormerMemberDoesNotEndAnUnsavedStop(t *testing.T) {
	f, savedState := showUnsavedStop(t)
	f.addNode()
	f.shards = f.shards[:1]
	f.failOver(savedState)
	f.reassignShard(0, 1)
	f.answerProbe(1, &pb.GateStatus{Mode: pb.Mode_MODE_RUN, RunCount: 1})
	require.Equal(t, pb.Mode_MODE_STOP, f.getDirective(1).Mode)
}

func TestSuccessorDoesNotStopABuildThatCannotHaveBeenStopped(t *testing.T) {
	for name, failOver := range map[string]func(*fixture){
		"a running node answers": func(f *fixture) {
			f.restartNode(0)
			f.failOver(&pb.EpochState{Started: true})
			f.answerProbe(1, &pb.GateStatus{Mode: pb.Mode_MODE_RUN, RunCount: 1})
		},
		"the node of main has had no directive": func(f *fixture) {
			f.restartNode(1)
			f.failOver(&pb.EpochState{}, &pb.GateStatus{})
		},
		"the build has no debugger": func(f *fixture) {
			f.config.Breakpoints = &pb.BreakpointSet{}
			f.restartNode(0)
			f.restartNode(1)
			f.failOver(&pb.EpochState{Started: true})
		},
	} {
		f := newFixture(t, 2)
		failOver(f)
		require.Equal(t, epoch.PhaseRunning, f.GetPhase(), name)
	}
}
