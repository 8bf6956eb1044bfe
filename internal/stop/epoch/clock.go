package epoch

import "time"

// buildClock is the coordinator's estimate of the build clock. A node starts its clock after the
// coordinator has, so the estimate bounds the clock of every node that also stopped on time.
type buildClock struct {
	baseNs int64
	// startTime is zero while the clock does not advance.
	startTime time.Time
}

func (c buildClock) readNs(now time.Time) int64 {
	if c.startTime.IsZero() {
		return c.baseNs
	}
	return c.baseNs + int64(max(now.Sub(c.startTime), 0))
}

func (c *buildClock) startAt(now time.Time) { *c = buildClock{c.readNs(now), now} }

func (c *buildClock) stopAt(now time.Time) { *c = buildClock{baseNs: c.readNs(now)} }
