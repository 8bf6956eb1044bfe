package transport

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestThrottlePausesOnlyAfterLateProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tested := &throttle{semaphore: make(chan struct{}, 1)}
		measurePasses := func(countPerCPU int) time.Duration {
			startTime := time.Now()
			for range countPerCPU * runtime.NumCPU() {
				tested.waitForAdmission()
			}
			return time.Since(startTime)
		}
		delayProbe := func(lateness time.Duration) {
			time.Sleep(probeTimeout + lateness)
			<-tested.probeEndTime
			tested.probeEndTime <- time.Now()
		}
		require.Zero(t, measurePasses(idleAdmissionCount))
		require.Equal(t, probeDuration, measurePasses(idleAdmissionCount))
		delayProbe(5 * time.Millisecond)
		require.Equal(t, pauseFactor*5*time.Millisecond, measurePasses(1))
		require.Equal(t, probeDuration, measurePasses(1))
		delayProbe(time.Second)
		require.Equal(t, maxPause, measurePasses(1))
	})
}
