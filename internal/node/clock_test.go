package node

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
	clock clock
	fired []string
}

// runClockTest runs test in virtual time. It holds the clock's lock except in passTime.
func runClockTest(t *testing.T, test func(*testing.T, *lockedClock)) {
	synctest.Test(t, func(t *testing.T) {
		c := &lockedClock{}
		c.mu.Lock()
		defer c.mu.Unlock()
		c.clock.timer = time.AfterFunc(time.Hour, func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.clock.fireAlarms()
		})
		c.clock.timer.Stop()
		defer c.clock.stopClock()
		test(t, c)
	})
}

func (c *lockedClock) passTime(duration time.Duration) {
	c.mu.Unlock()
	defer c.mu.Lock()
	time.Sleep(duration)
	synctest.Wait()
}

func (c *lockedClock) setAlarm(name string, delay time.Duration) *alarm {
	return c.clock.setAlarm(int64(delay), func() { c.fired = append(c.fired, name) })
}

func (c *lockedClock) readTime() time.Duration { return time.Duration(c.clock.readNs()) }

func TestClockExcludesStops(t *testing.T) {
	runClockTest(t, func(t *testing.T, c *lockedClock) {
		c.clock.startAt(0)
		c.setAlarm("timeout", 3*time.Second)
		c.passTime(2 * time.Second)
		c.clock.stopClock()
		c.passTime(time.Hour)
		require.Equal(t, 2*time.Second, c.readTime())

		c.clock.startAt(int64(2 * time.Second))
		c.passTime(time.Second - 1)
		require.Empty(t, c.fired)
		c.passTime(1)
		require.Equal(t, []string{"timeout"}, c.fired)
	})
}

func TestClockThatStoppedLateWaitsForTheBuild(t *testing.T) {
	runClockTest(t, func(t *testing.T, c *lockedClock) {
		c.clock.startAt(0)
		c.setAlarm("timeout", 6*time.Second)
		c.passTime(5 * time.Second)
		c.clock.stopClock()

		c.clock.startAt(int64(time.Second))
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
		c.clock.startAt(int64(time.Second))
		c.setAlarm("second", 2*time.Second)
		c.setAlarm("third", 3*time.Second)
		c.setAlarm("first", time.Second)
		c.clock.advanceTo(0)
		require.Equal(t, time.Second, c.readTime())

		c.clock.advanceTo(int64(3 * time.Second))
		require.Equal(t, []string{"first", "second"}, c.fired)
		c.passTime(time.Second)
		require.Equal(t, []string{"first", "second", "third"}, c.fired)
	})
}

func TestStoppedClockFiresNoAlarm(t *testing.T) {
	runClockTest(t, func(t *testing.T, c *lockedClock) {
		c.setAlarm("timeout", time.Second)
		c.clock.advanceTo(int64(time.Minute))
		c.passTime(time.Hour)
		require.Empty(t, c.fired)
		c.clock.startAt(int64(time.Minute))
		require.Equal(t, []string{"timeout"}, c.fired)
	})
}

func TestCancelledAndUnboundedAlarmsDoNotFire(t *testing.T) {
	runClockTest(t, func(t *testing.T, c *lockedClock) {
		c.clock.startAt(int64(time.Second))
		c.setAlarm("unbounded", math.MaxInt64)
		kept := c.setAlarm("kept", 2*time.Second)
		c.clock.cancelAlarm(c.setAlarm("cancelled", time.Second))
		c.passTime(time.Hour)
		require.Equal(t, []string{"kept"}, c.fired)

		c.clock.cancelAlarm(kept)
		require.Len(t, c.clock.alarms, 1)
	})
}
