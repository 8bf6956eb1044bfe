// Package buildclock keeps the time that the threads and timeouts of one build see on one node.
//
// A node has two clocks. Its running time advances while the node runs the build, and is never corrected. The reading is its
// estimate of the clock that all nodes share, which directives and peers correct. A delay has passed only once both
// have advanced by it, so a correction can lengthen a sleep or timeout, but cannot shorten it.
package buildclock

import (
	"time"

	"allstop/internal/base/wakeup"
)

// maxClockSkew is the lead from which a node is known to have run through a stop. No peer follows it, and it is set back.
const maxClockSkew = 250 * time.Millisecond

// Clock holds both clocks of one node. They stand still during an epoch. The build's lock guards it.
type Clock struct {
	// baseRunningNs is the running time at startTime, which is zero while the clock is stopped.
	baseRunningNs int64
	startTime     time.Time
	// The reading is the running time plus offsetNs, and at least minReadingNs. Only DropLead decreases it.
	offsetNs, minReadingNs int64

	alarms alarmQueues
	// timer calls FireAlarms.
	timer *time.Timer
}

// Instant is one moment on both clocks.
type Instant struct {
	ReadingNs int64
	runningNs int64
}

// New returns a stopped clock. runLocked calls its argument with the build's lock held.
func New(runLocked func(func())) *Clock {
	c := &Clock{alarms: newAlarmQueues()}
	c.timer = wakeup.NewStoppedTimer(func() { runLocked(c.FireAlarms) })
	return c
}

// ReadInstant returns the present moment.
func (c *Clock) ReadInstant() Instant {
	runningNs := c.baseRunningNs
	if c.isRunning() {
		runningNs += int64(time.Since(c.startTime))
	}
	return Instant{max(runningNs+c.offsetNs, c.minReadingNs), runningNs}
}

// ReadNs returns the present reading.
func (c *Clock) ReadNs() int64 { return c.ReadInstant().ReadingNs }

// EstimateInstant returns the moment of an earlier reading whose running time is unknown, as after a recovery from another node.
func (c *Clock) EstimateInstant(readingNs int64) Instant {
	now := c.ReadInstant()
	elapsedNs := max(now.ReadingNs-readingNs, 0)
	return Instant{now.ReadingNs - elapsedNs, now.runningNs - elapsedNs}
}

func (c *Clock) isRunning() bool { return !c.startTime.IsZero() }

// StartAt resumes the clock from the build's readingNs. A reading that is ahead of that, because the node
// stopped late, stands still until the others have caught up. A running clock only advances to readingNs.
func (c *Clock) StartAt(readingNs int64) {
	if c.isRunning() {
		c.AdvanceTo(readingNs)
		return
	}
	c.minReadingNs = c.ReadNs()
	c.offsetNs, c.startTime = readingNs-c.baseRunningNs, time.Now()
	c.FireAlarms()
}

// StopClock keeps the running time constant until StartAt.
func (c *Clock) StopClock() {
	c.baseRunningNs, c.startTime = c.ReadInstant().runningNs, time.Time{}
	c.timer.Stop()
}

// AdvanceTo moves the reading forward to readingNs, if it is behind.
func (c *Clock) AdvanceTo(readingNs int64) {
	if now := c.ReadInstant(); readingNs > now.ReadingNs {
		c.offsetNs = readingNs - now.runningNs
		c.FireAlarms()
	}
}

// FollowPeer advances the reading to that of another node, unless that is ahead by maxClockSkew or more.
func (c *Clock) FollowPeer(readingNs int64) {
	if readingNs-c.ReadNs() < int64(maxClockSkew) {
		c.AdvanceTo(readingNs)
	}
}

// DropLead sets the reading back to the build's readingNs, if it is ahead by maxClockSkew or more.
// The delay of an alarm that was set during the lead counts from readingNs.
func (c *Clock) DropLead(readingNs int64) {
	if now := c.ReadInstant(); now.ReadingNs-readingNs >= int64(maxClockSkew) {
		c.offsetNs, c.minReadingNs = readingNs-now.runningNs, readingNs
		c.alarms.limitStarts(readingNs)
		c.FireAlarms()
	}
}
