package epoch

import "time"

// buildClock is the coordinator's estimate of the build clock. A node starts its clock after the
// coordinator has, so the estimate bounds the clock of every node that also stopped on time.
type buildClock struct {
	baseNs int64
	// startTime is zero while the clock does not advance.
	startTime time.Time
}

func (c buildClock) read(now time.Time) int64 {
	if c.startTime.IsZero() {
		return c.baseNs
	}
	return c.baseNs + int64(max(now.Sub(c.startTime), 0))
}

func (c *buildClock) start(now time.Time) { *c = buildClock{c.read(now), now} }

func (c *buildClock) stop(now time.Time) { *c = buildClock{baseNs: c.read(now)} }
