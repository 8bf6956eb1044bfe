package buildclock

import (
	"math"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// lockedClock is a clock with the lock and the timer that a build gives it.
type lockedClock struct {
	mu    sync.Mutex
	clock *Clock
	fired []string
}

// runClockTest runs test in virtual time. It holds the clock's lock except in passTime.
func runClockTest(t *testing.T, test func(*testing.T, *lockedClock)) {
	synctest.Test(t, func(t *testing.T) {
		c := &lockedClock{}
		c.mu.Lock()
		defer c.mu.Unlock()
		c.clock = New(func(function func()) {
			c.mu.Lock()
			defer c.mu.Unlock()
			function()
		})
		defer c.clock.StopClock()
		test(t, c)
	})
}

func (c *lockedClock) passTime(duration time.Duration) {
	c.mu.Unlock()
	defer c.mu.Lock()
	time.Sleep(duration)
	synctest.Wait()
}

func (c *lockedClock) SetAlarm(name string, delay time.Duration) *Alarm {
	return c.clock.SetAlarm(int64(delay), func() { c.fired = append(c.fired, name) })
}

func (c *lockedClock) setAlarmAt(name string, reading time.Duration) {
	c.clock.SetAlarmAt(int64(reading), func() { c.fired = append(c.fired, name) })
}

func (c *lockedClock) readTime() time.Duration { return time.Duration(c.clock.ReadNs()) }

func TestClockExcludesStops(t *testing.T) {
	runClockTest(t, func(t *testing.T, c *lockedClock) {
		c.clock.StartAt(0)
		c.SetAlarm("timeout", 3*time.Second)
		c.passTime(2 * time.Second)
		c.clock.StopClock()
		c.passTime(time.Hour)
		require.Equal(t, 2*time.Second, c.readTime())

		c.clock.StartAt(int64(2 * time.Second))
		c.passTime(time.Second - 1)
		require.Empty(t, c.fired)
		c.passTime(1)
		require.Equal(t, []string{"timeout"}, c.fired)
	})
}

func TestClockThatStoppedLateWaitsForTheBuild(t *testing.T) {
	runClockTest(t, func(t *testing.T, c *lockedClock) {
		c.clock.StartAt(0)
		c.SetAlarm("timeout", 6*time.Second)
		c.passTime(5 * time.Second)
		c.clock.StopClock()

		c.clock.StartAt(int64(time.Second))
		c.passTime(4 * time.Second)
		require.Equal(t, 5*time.Second, c.readTime())
		c.passTime(time.Second - 1)
		require.Empty(t, c.fired)
		c.passTime(1)
		require.Equal(t, []string{"timeout"}, c.fired)
	})
}

func TestClockAdvancesOnlyForwards(t *testing.T) {
	runClockTest(t, func(t *testing.T, c *lockedClock) {
		c.clock.StartAt(int64(time.Second))
		c.setAlarmAt("second", 3*time.Second)
		c.setAlarmAt("third", 4*time.Second)
		c.setAlarmAt("first", 2*time.Second)
		c.clock.AdvanceTo(0)
		require.Equal(t, time.Second, c.readTime())

		c.clock.AdvanceTo(int64(3 * time.Second))
		require.Equal(t, []string{"first", "second"}, c.fired)
		c.passTime(time.Second)
		require.Equal(t, []string{"first", "second", "third"}, c.fired)
	})
}

func TestStoppedClockFiresNoAlarm(t *testing.T) {
	runClockTest(t, func(t *testing.T, c *lockedClock) {
		c.setAlarmAt("timeout", time.Second)
		c.clock.AdvanceTo(int64(time.Minute))
		c.passTime(time.Hour)
		require.Empty(t, c.fired)
		c.clock.StartAt(int64(time.Minute))
		require.Equal(t, []string{"timeout"}, c.fired)
	})
}

func TestCancelledAndUnboundedAlarmsDoNotFire(t *testing.T) {
	runClockTest(t, func(t *testing.T, c *lockedClock) {
		c.clock.StartAt(int64(time.Second))
		c.SetAlarm("unbounded", math.MaxInt64)
		kept := c.SetAlarm("kept", 2*time.Second)
		c.clock.CancelAlarm(c.SetAlarm("cancelled", time.Second))
		c.passTime(time.Hour)
		require.Equal(t, []string{"kept"}, c.fired)

		c.clock.CancelAlarm(kept)
		require.Equal(t, 1, c.clock.alarms.byReading.Len())
	})
}
