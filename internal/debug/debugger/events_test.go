package debugger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func TestReconnectionSkipsRevisionsOfResumedEpoch(t *testing.T) {
	pool := newFakePool(t)
	pool.sendEvents(newStoppedEvent(1, 1))
	session, events := attachRecorder(t, pool)
	expectSequence(t, events, "stopped 1")
	require.NoError(t, session.ResumeBuild(t.Context(), session.GetStop()))

	pool.sendEvents(nil, newStoppedEvent(1, 1), newStoppedEvent(1, 2), newRunningEvent(), newStoppedEvent(2, 1))
	expectSequence(t, events, "running", "stopped 2")
}

func TestFailoverRepeatsNoStepThatAStopHasFollowed(t *testing.T) {
	pool := newFakePool(t)
	pool.sendEvents(newStoppedEvent(1, 1))
	session, events := attachRecorder(t, pool)
	expectSequence(t, events, "stopped 1")
	require.NoError(t, session.StepThread(t.Context(), session.GetStop(), 1, pb.StepKind_STEP_KIND_OVER))
	<-pool.calls

	pool.sendEvents(newRunningEvent(), newStoppedEvent(2, 1), nil, newStoppedEvent(1, 1))
	expectSequence(t, events, "running", "stopped 2", "replaced", "stopped 1")
	require.Empty(t, pool.calls)
}

func TestReconnectionRecoversLogpointMessagesBesideAChangeOfBreakpoints(t *testing.T) {
	pool := newFakePool(t)
	pool.savedLines = []*pb.LogLine{{Sequence: 1, LogpointId: 40, Text: []byte("missed")}}
	pool.sendEvents(newRunningEvent())
	session, events := attachRecorder(t, pool)
	require.NoError(t, session.SetBreakpoints(t.Context(), Breakpoints{List: []*pb.Breakpoint{{Id: 1, LogMessage: "missed"}}}))
	require.NoError(t, session.SetBreakpoints(t.Context(), Breakpoints{}))

	pool.sendEvents(nil, newStoppedEvent(1, 1))
	expectSequence(t, events, "logpoint missed", "stopped 1")
}

func TestReconnectionReportsAStepThatAFailoverHasLost(t *testing.T) {
	pool, notices := newFakePool(t), make(chan string, 10)
	pool.sendEvents(newStoppedEvent(1, 1))
	session, err := AttachToBuild(t.Context(), pool, 12, func(event Event) { notices <- event.Text })
	require.NoError(t, err)
	t.Cleanup(session.Close)
	expectSequence(t, notices, "")
	require.NoError(t, session.StepThread(t.Context(), session.GetStop(), 1, pb.StepKind_STEP_KIND_OVER))

	inherited := newStoppedEvent(1001, 1)
	inherited.GetStopped().RunDigest, inherited.GetStopped().Hits = []byte("other"), []*pb.Hit{{Thread: 2}}
	pool.sendEvents(newRunningEvent(), nil, inherited)
	expectSequence(t, notices, "", "Reconnected to the build's coordinator.", "A failover of the coordinator has cancelled the step.")
}

func TestRevisionThatFollowsTheAnswerToAResumeIsNotShown(t *testing.T) {
	pool := newFakePool(t)
	pool.sendEvents(newStoppedEvent(1, 1))
	session, events := attachRecorder(t, pool)
	expectSequence(t, events, "stopped 1")
	require.NoError(t, session.ResumeBuild(t.Context(), session.GetStop()))

	pool.sendEvents(newStoppedEvent(1, 2), newRunningEvent(), newStoppedEvent(2, 1), newStoppedEvent(2, 2))
	expectSequence(t, events, "running", "stopped 2", "revised 2")
}
