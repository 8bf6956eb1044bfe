package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLagNeedsRepeatedDelaysAndDoesNotFlap(t *testing.T) {
	var meter lagMeter
	addDelay := func(delay time.Duration) string {
		meter.addPeriodicCheck(delay)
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
		meter.addStallCheck(2*minStallDuration, now)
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

func TestMissedStopsAreLagOnlyTogetherWithStalls(t *testing.T) {
	var missMeter, stallMeter lagMeter
	now := time.Now()
	require.False(t, missMeter.needsStallChecks(now))
	for range 20 {
		now = now.Add(time.Second)
		missMeter.addMissedStop(now)
		missMeter.addStallCheck(minStallDuration, now)
		stallMeter.addStallCheck(2*minStallDuration, now)
		require.Empty(t, missMeter.getReason(now))
		require.Empty(t, stallMeter.getReason(now))
	}
	require.True(t, missMeter.needsStallChecks(now.Add(missWindow)))
	require.False(t, missMeter.needsStallChecks(now.Add(missWindow+1)))
}

func TestDelayOfABusyAgentIsNoStall(t *testing.T) {
	const interval, elapsed = 100 * time.Millisecond, time.Second
	require.Equal(t, elapsed-interval, computeStall(interval, elapsed, elapsed/10))
	require.Zero(t, computeStall(interval, elapsed, elapsed/2))
}
