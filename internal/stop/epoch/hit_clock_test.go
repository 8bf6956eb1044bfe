package epoch_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func TestHitAfterAMissedStopDoesNotAdvanceOtherClocks(t *testing.T) {
	for hitClock, expectedClock := range map[time.Duration]time.Duration{
		900 * time.Millisecond: 900 * time.Millisecond, 1001 * time.Millisecond: 1001 * time.Millisecond, 4 * time.Second: time.Second,
	} {
		f := newFixture(t, 2)
		f.advanceTime(time.Second)
		f.HandleStopRequest("node-0", &pb.StopRequest{Sequence: f.getDirective(0).Sequence, ClockNs: int64(hitClock)}, f.now)
		directives := f.TakeEffects().Directives
		require.NotEmpty(t, directives)
		for _, broadcast := range directives {
			require.EqualValues(t, expectedClock, broadcast.Directive.ClockNs)
		}
	}
}

func TestDelayedStopRequestDoesNotSetBackOtherClocks(t *testing.T) {
	f := newFixture(t, 2)
	f.advanceTime(5 * time.Second)
	f.HandleStopRequest("node-0", &pb.StopRequest{Sequence: f.getDirective(0).Sequence, ClockNs: int64(time.Second)}, f.now)
	directives := f.TakeEffects().Directives
	require.NotEmpty(t, directives)
	for _, broadcast := range directives {
		require.EqualValues(t, 5*time.Second, broadcast.Directive.ClockNs)
	}
}
