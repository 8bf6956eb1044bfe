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
		marker, err := s.EncodeMarkerCommand(isRestored, true)
		require.NoError(t, err)
		_, err = s.ApplyCommands(s.index+1, [][]byte{marker})
		require.NoError(t, err)
		record, err := s.FindBuild(build)
		require.NoError(t, err)
		require.Equal(t, isRestored, record.End.GetState() == pb.BuildState_BUILD_STATE_FAILED)
	}
}
