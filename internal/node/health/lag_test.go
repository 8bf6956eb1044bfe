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

func TestOnlyFrequentOutliersAreLagAndTheirPenaltyGrows(t *testing.T) {
	var meter lagMeter
	now, stopCount := time.Now(), uint64(0)
	addOutliers := func(count int, stopInterval uint64, delay time.Duration) string {
		for range count {
			now, stopCount = now.Add(delay), stopCount+stopInterval
			meter.outliers.addOutlier(stopCount, now)
		}
		return meter.getReason(now)
	}
	require.Empty(t, addOutliers(40, 1, time.Millisecond), "one stall")
	require.Empty(t, addOutliers(100, 10, time.Second), "a tenth of all stops")
	stopCount += outlierWindow
	for _, penalty := range []time.Duration{minOutlierPenalty, 2 * minOutlierPenalty, 4 * minOutlierPenalty} {
		require.Empty(t, addOutliers(minOutlierCount-1, 3, time.Second))
		require.Equal(t, outlierReason, addOutliers(1, 3, time.Second))
		require.Equal(t, outlierReason, meter.getReason(now.Add(penalty-1)))
		now = now.Add(penalty)
		require.Empty(t, meter.getReason(now))
	}
}
