package poolstate

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func TestProgramsOfUnendedBuildsAreBounded(t *testing.T) {
	state := newTestState(t)
	submit := func(uploadID string) Result {
		request := &pb.SubmitBuildRequest{UploadId: uploadID, Program: &pb.Program{MainFile: strings.Repeat("x", 1000)}}
		submission := &pb.BuildSubmission{Request: request, Controllers: []string{"c1"}, MaxTotalProgramSize: 2500}
		return state.applyCommand(&pb.PoolCommand{Kind: &pb.PoolCommand_SubmitBuild{SubmitBuild: submission}})
	}
	first := submit("first")
	require.NoError(t, submit("second").Err)
	require.ErrorIs(t, submit("third").Err, ErrLimit)
	state.applyCommand(&pb.PoolCommand{Kind: &pb.PoolCommand_CancelQueuedBuild{CancelQueuedBuild: &pb.QueuedBuildCancellation{Build: first.Record.Id}}})
	require.NoError(t, submit("third").Err)
}
