package poolsession

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestJobCountCoversTheJobsInTransit(t *testing.T) {
	const slotCount, baseCount = 1000, 1250
	capacity := &Capacity{size: PoolSize{SlotCount: slotCount}}
	require.Equal(t, baseCount, capacity.GetJobCount())
	for _, phase := range []struct {
		dispatchLatency, commandDuration time.Duration
		expectedCount                    int
	}{
		{400 * time.Millisecond, 800 * time.Millisecond, baseCount + slotCount},
		{time.Second, time.Millisecond, baseCount + maxTransitFactor*slotCount},
		{10 * time.Millisecond, 10 * time.Second, baseCount + 2},
	} {
		for range 10 * slotCount {
			capacity.RecordTimes(phase.dispatchLatency, phase.commandDuration)
		}
		require.InDelta(t, phase.expectedCount, capacity.GetJobCount(), 1, "%+v", phase)
	}
}
