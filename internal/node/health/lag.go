package health

import (
	"fmt"
	"math/bits"
	"time"
)

// A node lags once minLateCount of its last 16 checks have begun more than maxWakeupDelay late, and until none of them has.
const (
	maxWakeupDelay = 50 * time.Millisecond
	minLateCount   = 8
)

// A node also counts as lagging for missPenalty once it has missed stops at minMissCount separate times within missWindow.
// Misses within missSeparation count as one, because a single stall makes a node miss the stops of many builds.
const (
	minMissCount   = 3
	missSeparation = 250 * time.Millisecond
	missWindow     = 10 * time.Second
	missPenalty    = 30 * time.Second
)

const missReason = "the node repeatedly misses the deadline of stops"

var wakeupReason = fmt.Sprintf("the agent often waits over %v for the CPU", maxWakeupDelay)

// lagMeter detects that the machine starves the agent, as a CPU quota, swapping or
// another tenant does, or that the node repeatedly misses stops.
type lagMeter struct {
	// lateChecks has a bit for each recent check, the latest in the lowest.
	lateChecks uint16
	isStarved  bool
	// missTimes holds the last separate misses, the latest first.
	missTimes  [minMissCount]time.Time
	penaltyEnd time.Time
}

func (m *lagMeter) addWakeupDelay(delay time.Duration) {
	if m.lateChecks <<= 1; delay > maxWakeupDelay {
		m.lateChecks |= 1
	}
	m.isStarved = m.isStarved && m.lateChecks != 0 || bits.OnesCount16(m.lateChecks) >= minLateCount
}

func (m *lagMeter) addMissedStop(now time.Time) {
	if now.Sub(m.missTimes[0]) < missSeparation {
		return
	}
	copy(m.missTimes[1:], m.missTimes[:])
	if m.missTimes[0] = now; now.Sub(m.missTimes[minMissCount-1]) <= missWindow {
		m.penaltyEnd = now.Add(missPenalty)
	}
}

// getReason returns why the node lags, or "".
func (m *lagMeter) getReason(now time.Time) string {
	switch {
	case m.isStarved:
		return wakeupReason
	case now.Before(m.penaltyEnd):
		return missReason
	}
	return ""
}
