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
