package health

import (
	"context"
	"fmt"
	"math/bits"
	"time"

	"allstop/internal/base/wakeup"
)

// A late report or timer can have many causes: a large build, a recovery, the coordinator's queue. Only a stall is the
// machine's own: a time in which the agent has work to do, and gets little CPU time. journal/lag-verdicts.md has the figures.

// An agent that has used a core for one part in busyDivisor of a time was delayed by the work of builds, which would follow their threads.
const busyDivisor = 4

// A node lags once minLateCount of its last 16 checks have met a stall of over maxWakeupDelay, and until none of them has.
const (
	maxWakeupDelay = 50 * time.Millisecond
	minLateCount   = 8
)

// A node also lags for missPenalty once it has both missed stops and stalled for over minStallDuration, each at minMissCount separate times
// within missWindow. Events within missSeparation count as one, because a single stall makes a node miss the stops of many builds.
const (
	minMissCount   = 3
	missSeparation = 250 * time.Millisecond
	missWindow     = 10 * time.Second
	missPenalty    = 30 * time.Second
	// Any stall that outlasts a stop's deadline of 230 ms delays a check at stallCheckInterval by over minStallDuration.
	stallCheckInterval = 50 * time.Millisecond
	minStallDuration   = 150 * time.Millisecond
)

const missReason = "the node repeatedly misses the deadline of stops"

var wakeupReason = fmt.Sprintf("the agent often waits over %v for the CPU", maxWakeupDelay)

// measureStall sleeps for interval, and returns the result of computeStall. isDone is set if ctx has ended.
func measureStall(ctx context.Context, interval time.Duration) (stall time.Duration, isDone bool) {
	startTime, startCPUTime := time.Now(), readProcessCPUTime()
	isDone = !wakeup.SleepFor(ctx, interval)
	return computeStall(interval, time.Since(startTime), readProcessCPUTime()-startCPUTime), isDone
}

// computeStall returns by how much a sleep of interval has ended late, or 0 if the agent's cpuTime during elapsed explains that.
func computeStall(interval, elapsed, cpuTime time.Duration) time.Duration {
	if cpuTime >= elapsed/busyDivisor {
		return 0
	}
	return elapsed - interval
}

// eventTimes holds the times of the last separate events of one kind, the latest first.
type eventTimes [minMissCount]time.Time

func (e *eventTimes) addEvent(now time.Time) {
	if now.Sub(e[0]) >= missSeparation {
		copy(e[1:], e[:])
		e[0] = now
	}
}

func (e *eventTimes) isFrequent(now time.Time) bool { return now.Sub(e[minMissCount-1]) <= missWindow }

// lagMeter detects that the machine starves the agent, as a CPU quota, swapping or another tenant does.
type lagMeter struct {
	// lateChecks has a bit for each recent check, the latest in the lowest.
	lateChecks     uint16
	isStarved      bool
	misses, stalls eventTimes
	penaltyEnd     time.Time
}

// addPeriodicCheck takes the stall of a check at resourceCheckInterval.
func (m *lagMeter) addPeriodicCheck(stall time.Duration) {
	if m.lateChecks <<= 1; stall > maxWakeupDelay {
		m.lateChecks |= 1
	}
	m.isStarved = m.isStarved && m.lateChecks != 0 || bits.OnesCount16(m.lateChecks) >= minLateCount
}

// addStallCheck takes the stall of a check at stallCheckInterval.
func (m *lagMeter) addStallCheck(stall time.Duration, now time.Time) {
	if stall > minStallDuration {
		m.stalls.addEvent(now)
		m.updatePenalty(now)
	}
}

func (m *lagMeter) addMissedStop(now time.Time) {
	m.misses.addEvent(now)
	m.updatePenalty(now)
}

func (m *lagMeter) updatePenalty(now time.Time) {
	if m.misses.isFrequent(now) && m.stalls.isFrequent(now) {
		m.penaltyEnd = now.Add(missPenalty)
	}
}

// needsStallChecks is false without a recent missed stop, so that an idle node has no frequent timer.
func (m *lagMeter) needsStallChecks(now time.Time) bool { return now.Sub(m.misses[0]) <= missWindow }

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
