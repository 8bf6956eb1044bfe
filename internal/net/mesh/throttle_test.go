package mesh

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/wakeup"
)

func TestThrottleDelaysOnlyTheSecondPacketOfAnInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval = 30 * time.Millisecond
		isRequested, immediateFrame := true, wakeup.NewSignal()
		throttle := &throttle{isRequested: func() bool { return isRequested }, origin: time.Now(), interval: interval}
		var intervalEnd time.Duration
		measureWait := func() time.Duration {
			startTime := time.Now()
			intervalEnd = throttle.waitForTurn(intervalEnd, immediateFrame)
			return time.Since(startTime)
		}
		time.Sleep(interval / 3)
		require.Zero(t, measureWait())
		require.Equal(t, 2*interval/3, measureWait())
		require.Equal(t, interval, measureWait())
		immediateFrame.NotifyReceiver()
		require.Zero(t, measureWait())
		throttle.suspendPacing()
		require.Zero(t, measureWait())
		time.Sleep(suspensionTime)
		require.Zero(t, measureWait(), "the channel was idle")
		require.Positive(t, measureWait())
		isRequested = false
		require.Zero(t, measureWait())
	})
}

func TestSuspensionIsSentOnlyToAThrottledPeer(t *testing.T) {
	for _, isPeerThrottled := range []bool{false, true} {
		m, _, direct := newGroupedChannels()
		m.throttle = newThrottle()
		direct.isPeerThrottled.Store(isPeerThrottled)
		m.SuspendThrottles()
		require.Equal(t, isPeerThrottled, isWriteDue(direct))
	}
}
