package health

import (
	"fmt"
	"math/bits"
	"slices"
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
	outliers   outlierMeter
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
	case now.Before(m.outliers.penaltyEnd):
		return outlierReason
	}
	return ""
}

// A node lags once it was an outlier at minOutlierCount separate times within outlierWindow stops, where chance gives about two.
// A node without threads has no stops, and so no evidence. The penalty therefore doubles whenever the node is soon an outlier again.
const (
	minOutlierCount   = 10
	outlierWindow     = 64
	outlierSeparation = 100 * time.Millisecond
	minOutlierPenalty = 2 * time.Minute
	maxOutlierPenalty = 32 * time.Minute
	outlierReason     = "the node's reports are repeatedly the slowest of their stops"
)

type outlierMeter struct {
	// stopCounts has the node's number of stops at each of the last separate outliers, the latest last.
	stopCounts           []uint64
	lastTime, penaltyEnd time.Time
	penalty              time.Duration
}

func (m *outlierMeter) addOutlier(stopCount uint64, now time.Time) {
	if now.Sub(m.lastTime) < outlierSeparation || now.Before(m.penaltyEnd) {
		return
	}
	m.lastTime = now
	m.stopCounts = append(slices.DeleteFunc(m.stopCounts, func(count uint64) bool { return stopCount-count >= outlierWindow }), stopCount)
	if len(m.stopCounts) < minOutlierCount {
		return
	}
	if now.Sub(m.penaltyEnd) > maxOutlierPenalty {
		m.penalty = 0
	}
	m.penalty = min(max(2*m.penalty, minOutlierPenalty), maxOutlierPenalty)
	m.stopCounts, m.penaltyEnd = nil, now.Add(m.penalty)
}
