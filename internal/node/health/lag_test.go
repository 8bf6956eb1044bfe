package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLagNeedsRepeatedDelaysAndDoesNotFlap(t *testing.T) {
	var meter lagMeter
	for range minLateCount - 1 {
		require.Empty(t, meter.addWakeupDelay(time.Minute))
		require.Empty(t, meter.addWakeupDelay(0))
	}
	require.NotEmpty(t, meter.addWakeupDelay(2*maxWakeupDelay))
	for range 15 {
		require.NotEmpty(t, meter.addWakeupDelay(0))
	}
	require.Empty(t, meter.addWakeupDelay(0))
}
