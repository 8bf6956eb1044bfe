package breakpoints

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

// fixedPassHandler gives the same answer to each pass.
type fixedPassHandler bool

func (h fixedPassHandler) CountPass(context.Context, uint32) bool { return bool(h) }

func (fixedPassHandler) TryWriteMessage(context.Context, *pb.NativeMessage) bool { return true }

func TestPassOfAnEarlierFormKeepsItsHitCondition(t *testing.T) {
	var table Table
	table.current.Store(&version{breakpoints: []*pb.Breakpoint{{Id: 2, EarlierForms: []*pb.EarlierBreakpointForm{{Id: 1, HitCondition: "% 2"}}}}})
	for _, isSatisfied := range []bool{false, true} {
		hit := &pb.Hit{Reason: pb.HitReason_HIT_REASON_BREAKPOINT, BreakpointIds: []uint32{1}}
		require.Equal(t, isSatisfied, table.FilterHit(t.Context(), hit, fixedPassHandler(isSatisfied)))
	}
}
