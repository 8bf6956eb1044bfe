package poolsession

import (
	"context"
	"sync"
	"time"

	"allstop/internal/base/wakeup"
	"allstop/internal/client/clientagent"
)

// gateCheckInterval bounds the part of a stop that a BuildClock counts.
const gateCheckInterval = 50 * time.Millisecond

// BuildClock is the time since the start of a build, less its stops. It is safe for concurrent use.
type BuildClock struct {
	mutex sync.Mutex
	// waitTime is zero unless monitorGate is waiting for the gate.
	origin, waitTime time.Time
}

func newBuildClock() *BuildClock { return &BuildClock{origin: time.Now()} }

// ReadTime returns the time for which the build has been running.
func (c *BuildClock) ReadTime() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.waitTime.IsZero() {
		return c.waitTime.Sub(c.origin)
	}
	return time.Since(c.origin)
}

// monitorGate returns when ctx ends.
func (c *BuildClock) monitorGate(ctx context.Context, agent *clientagent.Agent) {
	for err := error(nil); err == nil && wakeup.SleepFor(ctx, gateCheckInterval); {
		c.mutex.Lock()
		c.waitTime = time.Now()
		c.mutex.Unlock()
		err = agent.RunEffect(ctx, func() {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.origin, c.waitTime = c.origin.Add(time.Since(c.waitTime)), time.Time{}
		})
	}
}

// SleepFor returns false if ctx ends first.
func (c *BuildClock) SleepFor(ctx context.Context, duration time.Duration) bool {
	for deadline := c.ReadTime() + duration; duration > 0; duration = deadline - c.ReadTime() {
		if !wakeup.SleepFor(ctx, max(duration, gateCheckInterval/10)) {
			return false
		}
	}
	return true
}
