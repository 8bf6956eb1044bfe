package snapshot

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func TestFocusPrefersFailure(t *testing.T) {
	const failure = pb.HitReason_HIT_REASON_FAILURE
	for expected, hits := range map[uint32][]*pb.Hit{
		5: {{Thread: 2, Reason: pb.HitReason_HIT_REASON_BREAKPOINT}, {Thread: 5, Reason: failure}},
		1: {{Thread: 1, Reason: failure}, {Thread: 5, Reason: pb.HitReason_HIT_REASON_STEP, StepId: 1}},
		2: {{Thread: 1, Reason: failure}, {Thread: 2, Reason: failure, StepId: 1}, {Thread: 5, Reason: failure}},
	} {
		require.Equal(t, expected, mergeReports(newTestShards(), hits).Snapshot.FocusThread)
	}
}
