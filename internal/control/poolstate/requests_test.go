package poolstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func TestRequestIsAppliedOnceAndNotAfterALaterOne(t *testing.T) {
	state := newTestState(t)
	applyRequest := func(stamp *pb.RequestStamp, subject string) error {
		restored := New()
		require.NoError(t, restored.RestoreSnapshot(state.encodeSnapshot()))
		state.State = restored
		audit := &pb.PoolCommand_Audit{Audit: &pb.AuditRecordList{Records: []*pb.AuditRecord{{}}}}
		return state.applyCommand(&pb.PoolCommand{Kind: audit, Request: NewStampedRequest(stamp, subject)}).Err
	}
	first, delayed, unrelated := state.NewRequestStamp(), state.NewRequestStamp(), state.NewRequestStamp()
	require.NoError(t, applyRequest(first, "a"))
	require.ErrorIs(t, applyRequest(first, "a"), ErrRepeated)
	require.NoError(t, applyRequest(state.NewRequestStamp(), "a"))
	require.ErrorIs(t, applyRequest(first, "a"), ErrSuperseded)
	require.ErrorIs(t, applyRequest(delayed, "a"), ErrOvertaken)
	require.NoError(t, applyRequest(unrelated, "b"))
	require.Len(t, state.ListAuditRecords(0), 3)

	for range maxRequestCount {
		state.recordRequest(NewStampedRequest(state.NewRequestStamp(), "c"))
	}
	require.Len(t, state.requests, maxRequestCount)
	require.ErrorIs(t, applyRequest(first, "a"), ErrStampExpired)
}
