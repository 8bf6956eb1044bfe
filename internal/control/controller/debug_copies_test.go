package controller

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/control/poolstate"
)

func TestClaimReturnsTheNewestCopyAndFencesItsWriter(t *testing.T) {
	c := &controller{state: poolstate.New(), debugCopies: debugCopies{byBuild: map[ids.Build]*pb.DebugStateCopy{}}}
	storeCopy := func(term ids.Term, version uint64) error {
		_, err := c.exchangeDebugState(&pb.DebugStateCopy{Build: 1, Term: term, State: &pb.DebugState{Term: term, Version: version}})
		return err
	}
	require.NoError(t, storeCopy(1, 8))
	require.NoError(t, storeCopy(1, 7), "a delayed request")
	claimed, err := c.exchangeDebugState(&pb.DebugStateCopy{Build: 1, Term: 2})
	require.NoError(t, err)
	require.EqualValues(t, 8, claimed.State.Version)
	requireCode(t, codes.Aborted, storeCopy(1, 9))

	require.NoError(t, storeCopy(2, 1))
	claimed, err = c.exchangeDebugState(&pb.DebugStateCopy{Build: 1, Term: 3})
	require.NoError(t, err)
	require.EqualValues(t, 2, claimed.State.Term)
}
