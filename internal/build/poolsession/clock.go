package poolsession

import (
	"context"
	"sync"
	"time"

	"allstop/internal/base/wakeup"
	"allstop/internal/client/clientagent"
)

const (
	// gateCheckInterval bounds the part of a stop that a BuildClock counts.
	gateCheckInterval = 50 * time.Millisecond
	// maxCheckGap bounds the part of a suspension of this process that it counts. Local commands wait for their tracer meanwhile.
	maxCheckGap = 500 * time.Millisecond
)

// BuildClock is the time since the start of a build, less its stops and the suspensions of this process. It is safe for concurrent use.
type BuildClock struct {
	mutex sync.Mutex
	// reading is that at checkTime. isWaiting is set while monitorGate waits for the gate.
	reading   time.Duration
	checkTime time.Time
	isWaiting bool
}

func newBuildClock() *BuildClock { return &BuildClock{checkTime: time.Now()} }

// ReadTime returns the time for which the build has been running.
func (c *BuildClock) ReadTime() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.readTimeLocked()
}

func (c *BuildClock) readTimeLocked() time.Duration {
	if c.isWaiting {
		return c.reading
	}
	return c.reading + min(time.Since(c.checkTime), maxCheckGap)
}

func (c *BuildClock) setWaiting(isWaiting bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.reading = c.readTimeLocked()
	c.checkTime, c.isWaiting = time.Now(), isWaiting
}

// monitorGate returns when ctx ends.
func (c *BuildClock) monitorGate(ctx context.Context, agent *clientagent.Agent) {
	for err := error(nil); err == nil && wakeup.SleepFor(ctx, gateCheckInterval); {
		c.setWaiting(true)
		err = agent.RunEffect(ctx, func() { c.setWaiting(false) })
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
