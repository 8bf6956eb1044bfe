package debugger

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

func newCompleteSnapshot(epoch ids.Epoch, runDigest string, hitIDs ...uint64) *pb.Snapshot {
	snapshot := &pb.Snapshot{Epoch: epoch, Revision: 1, Complete: true, RunDigest: []byte(runDigest)}
	for _, id := range hitIDs {
		snapshot.Hits = append(snapshot.Hits, &pb.Hit{Id: id, Thread: 1})
	}
	return snapshot
}

func newSnapshotEvent(snapshot *pb.Snapshot) *pb.DebugEvent {
	return &pb.DebugEvent{Kind: &pb.DebugEvent_Stopped{Stopped: snapshot}}
}

func TestResumeAppliesOnlyToSameStop(t *testing.T) {
	partial, paused := newCompleteSnapshot(1001, "a", 7), newCompleteSnapshot(1001, "a")
	partial.Complete, paused.PausedBy = false, "alice"
	for name, testCase := range map[string]struct {
		present  *pb.Snapshot
		expected stopRelation
	}{
		"same hit":          {newCompleteSnapshot(1001, "a", 7), relationSame},
		"omitted hit":       {newCompleteSnapshot(1001, "a"), relationSame},
		"additional hit":    {newCompleteSnapshot(1001, "a", 7, 8), relationUnknown},
		"another node ran":  {newCompleteSnapshot(1001, "b", 7), relationUnknown},
		"partial stop":      {partial, relationUnknown},
		"pause by a user":   {paused, relationUnknown},
		"a subsequent stop": {newCompleteSnapshot(1001, "b", 8), relationResumed},
	} {
		t.Run(name, func(t *testing.T) {
			pool := newFakePool(t)
			pool.newest = testCase.present
			pool.sendEvents(newSnapshotEvent(newCompleteSnapshot(1, "a", 7)))
			session, events := attachRecorder(t, pool)
			expectSequence(t, events, "stopped 1")
			err := session.ResumeBuild(t.Context(), session.GetStop())
			if testCase.expected == relationSame {
				require.NoError(t, err)
				expectSequence(t, pool.calls, "resume 1001")
				return
			}
			require.Equal(t, codes.FailedPrecondition, status.Code(err))
			require.Empty(t, pool.calls)
			require.Equal(t, testCase.expected == relationResumed, HasResumed(err))
			if testCase.expected == relationUnknown {
				require.ErrorContains(t, err, "replaced it with epoch 1001")
			}
		})
	}
}

func TestFailoverRenumbersOrReplacesStop(t *testing.T) {
	pool := newFakePool(t)
	pool.sendEvents(
		newSnapshotEvent(newCompleteSnapshot(1, "a", 7)), nil, newSnapshotEvent(newCompleteSnapshot(1001, "a", 7)),
		nil, newSnapshotEvent(newCompleteSnapshot(2001, "a", 7, 8)), nil, newSnapshotEvent(newCompleteSnapshot(3001, "b", 9)),
	)
	_, events := attachRecorder(t, pool)
	expectSequence(t, events, "stopped 1", "renumbered 1001", "replaced", "stopped 2001", "running", "stopped 3001")
}

func TestFailoverRepeatsAcknowledgedStepInRenumberedStop(t *testing.T) {
	pool := newFakePool(t)
	pool.sendEvents(newSnapshotEvent(newCompleteSnapshot(1, "a", 7)))
	session, events := attachRecorder(t, pool)
	expectSequence(t, events, "stopped 1")
	require.NoError(t, session.StepThread(t.Context(), session.GetStop(), 1, pb.StepKind_STEP_KIND_OVER))

	pool.newest = newCompleteSnapshot(1001, "a", 7)
	pool.sendEvents(nil, newSnapshotEvent(pool.newest))
	expectSequence(t, events, "running")
	expectSequence(t, pool.calls, "resume 1", "resume 1001")
}

func TestStopThatAStepHasEndedDuringAReconnectionIsNotAnnounced(t *testing.T) {
	pool := newFakePool(t)
	pool.sendEvents(newSnapshotEvent(newCompleteSnapshot(1, "a", 7)))
	session, events := attachRecorder(t, pool)
	expectSequence(t, events, "stopped 1")
	// The step finds the successor's complete revision before the stream has handled its partial one.
	partial := newCompleteSnapshot(1001, "a", 7)
	partial.Complete, pool.newest = false, newCompleteSnapshot(1001, "a", 7)
	require.NoError(t, session.StepThread(t.Context(), session.GetStop(), 1, pb.StepKind_STEP_KIND_OVER))

	pool.sendEvents(nil, newSnapshotEvent(partial), newSnapshotEvent(pool.newest), newSnapshotEvent(newCompleteSnapshot(1002, "b", 8)))
	expectSequence(t, events, "running", "stopped 1002")
}
