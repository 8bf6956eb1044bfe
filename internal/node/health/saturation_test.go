package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var starvedAgentTimes = agentTimes{elapsed: time.Second, cpuTime: 380 * time.Millisecond, runDelay: 2 * time.Second}

// newSaturationMeter returns the meter of one core, with a sample for each element of sparePercents.
func newSaturationMeter(sparePercents ...int64) *saturationMeter {
	meter, times := &saturationMeter{}, coreTimes{coreCount: 1}
	for _, percent := range sparePercents {
		times.totalTicks, times.spareTicks = times.totalTicks+100, times.spareTicks+percent
		meter.addCoreTimes(times)
	}
	return meter
}

func TestMissedStopIsLagOnlyIfTheMachineIsSaturatedAndTheAgentWaits(t *testing.T) {
	for name, test := range map[string]struct {
		meter          *saturationMeter
		times          agentTimes
		expectedReason string
	}{
		"slow machine":         {newSaturationMeter(90, 3, 3, 3, 3), starvedAgentTimes, saturationReason},
		"typical machine":      {newSaturationMeter(32, 32, 32, 32, 32), starvedAgentTimes, ""},
		"short burst":          {newSaturationMeter(32, 32, 32, 0, 0), starvedAgentTimes, ""},
		"too few samples":      {newSaturationMeter(0, 0, 0, 0), starvedAgentTimes, ""},
		"large build":          {newSaturationMeter(0, 0, 0, 0, 0), agentTimes{time.Second, 900 * time.Millisecond, 2 * time.Second}, ""},
		"command in a syscall": {newSaturationMeter(0, 0, 0, 0, 0), agentTimes{time.Second, 50 * time.Millisecond, 100 * time.Millisecond}, ""},
	} {
		now := time.Now()
		require.Empty(t, test.meter.getReason(now), name)
		test.meter.addMissedStop(test.times, now)
		require.Equal(t, test.expectedReason, test.meter.getReason(now), name)
	}
}

func TestSaturationPenaltyDoublesOnlyWhileItRecurs(t *testing.T) {
	meter, now := newSaturationMeter(0, 0, 0, 0, 0), time.Now()
	requirePenalty := func(minuteCount time.Duration) {
		meter.addMissedStop(starvedAgentTimes, now)
		meter.addMissedStop(starvedAgentTimes, now.Add(time.Second))
		now = now.Add(minuteCount * time.Minute)
		require.NotEmpty(t, meter.getReason(now.Add(-1)))
		require.Empty(t, meter.getReason(now))
	}
	for _, minuteCount := range []time.Duration{2, 4, 8, 16, 32, 32} {
		requirePenalty(minuteCount)
	}
	now = now.Add(time.Hour)
	requirePenalty(2)
}
