package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLagNeedsRepeatedDelaysAndDoesNotFlap(t *testing.T) {
	var meter lagMeter
	addDelay := func(delay time.Duration) string {
		meter.addWakeupDelay(delay)
		return meter.getReason(time.Now())
	}
	for range minLateCount - 1 {
		require.Empty(t, addDelay(time.Minute))
		require.Empty(t, addDelay(0))
	}
	require.NotEmpty(t, addDelay(2*maxWakeupDelay))
	for range 15 {
		require.NotEmpty(t, addDelay(0))
	}
	require.Empty(t, addDelay(0))
}

func TestOnlySeparateAndRecentMissedStopsAreLag(t *testing.T) {
	var meter lagMeter
	now := time.Now()
	addMiss := func(delay time.Duration) string {
		now = now.Add(delay)
		meter.addMissedStop(now)
		return meter.getReason(now)
	}
	for range 20 {
		require.Empty(t, addMiss(time.Millisecond), "one stall")
	}
	for range 20 {
		require.Empty(t, addMiss(missWindow), "rare stalls")
	}
	require.Empty(t, addMiss(missSeparation))
	require.Equal(t, missReason, addMiss(missSeparation))
	require.Equal(t, missReason, meter.getReason(now.Add(missPenalty-time.Millisecond)))
	require.Empty(t, meter.getReason(now.Add(missPenalty)))
}
