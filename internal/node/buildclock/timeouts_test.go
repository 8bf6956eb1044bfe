package buildclock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimeThatAStoppedClockSkipsUsesNoTimeout(t *testing.T) {
	runClockTest(t, func(t *testing.T, c *lockedClock) {
		c.clock.StartAt(0)
		c.SetAlarm("timeout", 2*time.Second)
		c.clock.SetAlarmAt(int64(2*time.Second), func() { c.fired = append(c.fired, "deadline") })
		c.passTime(time.Second)
		c.clock.StopClock()

		c.clock.StartAt(int64(time.Minute))
		c.passTime(time.Second - 1)
		require.Equal(t, []string{"deadline"}, c.fired)
		c.passTime(1)
		require.Equal(t, []string{"deadline", "timeout"}, c.fired)
	})
}

func TestPeerReadingShortensNoSleepFromAnEarlierInstant(t *testing.T) {
	runClockTest(t, func(t *testing.T, c *lockedClock) {
		c.clock.StartAt(0)
		start := c.clock.ReadInstant()
		c.clock.FollowPeer(int64(100 * time.Millisecond))
		c.passTime(100 * time.Millisecond)
		sleep := c.clock.SetAlarmAfter(start, int64(time.Second), func() {})
		c.clock.FollowPeer(int64(400 * time.Millisecond))
		c.passTime(900*time.Millisecond - 1)
		require.False(t, sleep.HasFired())
		c.passTime(1)
		require.True(t, sleep.HasFired())
	})
}
