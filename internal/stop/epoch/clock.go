package epoch

import (
	"time"

	"allstop/internal/base/pb"
)

const (
	// MaxClockLag is the lag of a node's clock, as it appears after a round trip, above which the node gets a new reading.
	MaxClockLag = 50 * time.Millisecond
	// maxHitClockLag bounds how far the reading in a directive is behind the estimate. It is well below the lead that a node drops.
	maxHitClockLag = 2 * MaxClockLag
	// maxClockCorrectionCount ends the corrections on a link whose round trip is longer than that.
	maxClockCorrectionCount = 5
)

// buildClock is the coordinator's estimate of the build clock. A node adds at most the true delay to the reading of
// a directive, so the estimate bounds the clock of every node that also stopped on time.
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

// limitHitClock returns the reading to which the nodes advance for a hit at hitClockNs. A lead above the error of the
// coordinator's estimate is time that the hit's node has spent in a stop, which must not make timeouts fire on the others.
// A lag above maxHitClockLag is the delay of the request or of a resume, which must not set their clocks back.
func (c *Coordinator) limitHitClock(hitClockNs int64, now time.Time) int64 {
	if readingNs := c.clock.readNs(now); hitClockNs-readingNs > int64(MaxClockLag) || readingNs-hitClockNs > int64(maxHitClockLag) {
		return readingNs
	}
	return hitClockNs
}

// correctClock repeats a directive to run whose delay the node may have underestimated, as in a new session.
func (c *Coordinator) correctClock(m *member, status *pb.GateStatus, now time.Time) {
	isRunning := m.mode == pb.Mode_MODE_RUN && status.Sequence >= m.modeSequence && !status.HasHits && !m.isClient()
	if isRunning && c.clock.readNs(now)-status.ClockNs > int64(MaxClockLag) && m.clockCorrectionCount < maxClockCorrectionCount {
		m.clockCorrectionCount++
		c.directMembers([]*member{m}, now)
	}
}
