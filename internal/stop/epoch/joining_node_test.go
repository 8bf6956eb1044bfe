package epoch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/stop/epoch"
)

// finishStep reports the end of step on node 0.
func (f *fixture) finishStep(step *pb.Step, hitID uint64) {
	f.requestStop(0)
	f.sendReport(0, f.newReport(0, &pb.Hit{Id: hitID, Thread: 1, Reason: pb.HitReason_HIT_REASON_STEP, StepId: step.Id}))
}

// addNodeDuringStep returns a fixture in which node 1 has joined during a step on node 0.
func addNodeDuringStep(t *testing.T) (*fixture, *pb.Step) {
	f := newFixture(t, 1)
	f.pauseBuild()
	f.confirmNodes(0)
	step := f.stepThread(1)
	f.addNode()
	f.applyTopology()
	require.Equal(t, pb.Mode_MODE_STOP, f.getDirective(1).Mode)
	return f, step
}

func TestStopAwaitsANodeThatJoinedDuringTheStep(t *testing.T) {
	f, step := addNodeDuringStep(t)
	f.finishStep(step, 1)
	require.False(t, f.IsStopped())
	f.confirmNodes(1)
	require.True(t, f.IsStopped())
	require.True(t, f.GetRevision().Snapshot.Complete)
}

func TestStopUsesAReportThatArrivedDuringTheStep(t *testing.T) {
	f, step := addNodeDuringStep(t)
	f.confirmNodes(1)
	f.finishStep(step, 1)
	require.True(t, f.IsStopped())
	require.True(t, f.GetRevision().Snapshot.Complete)
}

func TestSilentNodeThatJoinedDuringAStepDelaysOnlyOneStop(t *testing.T) {
	f, step := addNodeDuringStep(t)
	f.finishStep(step, 1)
	f.advanceTime(epoch.StopTimeout)
	require.True(t, f.IsStopped())
	f.finishStep(f.stepThread(1), 2)
	require.True(t, f.IsStopped())
	require.False(t, f.GetRevision().Snapshot.Complete)
}
