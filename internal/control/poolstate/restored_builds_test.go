package poolstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func TestRestoreFailsRunningBuildsThatNeedNoEventLog(t *testing.T) {
	for _, test := range []struct{ isRestored, hasClientAgent bool }{{false, false}, {true, false}, {true, true}} {
		s, submission, isRestored := newTestState(t), buildSubmission("ada", "upload", 1), test.isRestored
		if test.hasClientAgent {
			submission.GetSubmitBuild().Request.Options = &pb.BuildOptions{ClientKeyDigest: []byte("key")}
		}
		build := s.applyCommand(submission).Record.Id
		if test.hasClientAgent {
			require.NoError(t, s.applyCommand(buildUpdate(&pb.BuildUpdate{Build: build, Term: 1, Shards: []*pb.Shard{{Active: &pb.LogConfiguration{}}}})).Err)
		}
		if isRestored {
			s.applyMarker(7)
		} else {
			s.applyMarker()
		}
		record, err := s.FindBuild(build)
		require.NoError(t, err)
		require.Equal(t, isRestored, record.End.GetState() == pb.BuildState_BUILD_STATE_FAILED)
	}
}

func TestLateMarkerOfTheSameRestoreFailsNoBuild(t *testing.T) {
	s := newTestState(t)
	s.applyMarker(7)
	build := s.applyCommand(buildSubmission("ada", "upload", 1)).Record.Id
	hasFailed := func() bool {
		record, err := s.FindBuild(build)
		require.NoError(t, err)
		return record.End != nil
	}
	snapshot := s.encodeSnapshot()
	s.State = New()
	require.NoError(t, s.RestoreSnapshot(snapshot))

	s.applyMarker(6, 7)
	require.False(t, hasFailed())
	require.Len(t, s.GetHistory().Markers, 2)
	s.applyMarker(20)
	require.True(t, hasFailed(), "another restore")
}

func TestRestoreCountsAlthoughItRepeatsAShorterLog(t *testing.T) {
	s := newTestState(t)
	s.applyMarker(1, 7)
	build := s.applyCommand(buildSubmission("ada", "upload", 1)).Record.Id
	getEnd := func() *pb.BuildEnd {
		record, err := s.FindBuild(build)
		require.NoError(t, err)
		return record.End
	}
	s.applyMarker(1)
	require.Nil(t, getEnd(), "a late marker of the controller with the empty log")
	s.applyMarker(1, 20)
	require.NotNil(t, getEnd())
}

// applyMarker applies the marker of a restart of all controllers.
func (s *testState) applyMarker(restoredIndexes ...uint64) {
	marker, err := s.EncodeMarkerCommand(restoredIndexes, true)
	require.NoError(s.t, err)
	s.index++
	_, err = s.ApplyCommands(s.index, [][]byte{marker})
	require.NoError(s.t, err)
}
