// Package buildclock keeps the time that the threads and timeouts of one build see on one node.
package buildclock

import (
	"cmp"
	"math"
	"time"

	"github.com/google/btree"

	"allstop/internal/base/wakeup"
)

// maxClockSkew bounds how far a peer's reading may advance the clock. A peer that is further ahead
// missed a stop, and following it would make every timeout fire.
const maxClockSkew = 250 * time.Millisecond

const treeDegree = 16

// Clock is the build clock of one node. It stands still during an epoch. Only DropLead sets it back.
// The build's lock guards it.
type Clock struct {
	// baseNs is the reading until startTime, which is zero while the clock is stopped.
	baseNs    int64
	startTime time.Time
	// droppedNs is the lead that DropLead has removed since the last StartAt, plus the lag of RecordLag.
	droppedNs int64
	// alarms is in order of deadline, and then of Alarm.sequence.
	alarms       *btree.BTreeG[*Alarm]
	lastSequence uint64
	// timer calls FireAlarms.
	timer *time.Timer
}

// Alarm calls fire, with the build's lock held, when the clock reaches deadlineNs.
type Alarm struct {
	deadlineNs int64
	// startNs is the reading from which the alarm's delay counts; 0 for an absolute deadline.
	startNs int64
	// droppedNs is how far DropLead has set startNs back. The reading of DropLead may have been stale, so skipped time restores that.
	droppedNs int64
	fire      func()
	sequence  uint64
	hasFired  bool
	// isTimeout is set for an alarm of SetAlarm.
	isTimeout bool
}

// New returns a stopped clock. runLocked calls its argument with the build's lock held.
func New(runLocked func(func())) *Clock {
	c := &Clock{alarms: btree.NewG(treeDegree, isEarlier)}
	c.timer = wakeup.NewStoppedTimer(func() { runLocked(c.FireAlarms) })
	return c
}

// ReadNs returns the present reading.
func (c *Clock) ReadNs() int64 {
	if c.startTime.IsZero() {
		return c.baseNs
	}
	return c.baseNs + int64(max(time.Since(c.startTime), 0))
}

// StartAt resumes the clock from the build's reading. A clock that is ahead of that, because its node
// stopped late, stands still until the others have caught up. One that is behind skips time, which
// counts against no timeout.
func (c *Clock) StartAt(readingNs int64) {
	c.extendTimeouts(readingNs - c.ReadNs())
	c.droppedNs = 0
	if c.startTime.IsZero() {
		c.startTime = time.Now().Add(time.Duration(max(c.baseNs-readingNs, 0)))
		c.FireAlarms()
	}
	c.AdvanceTo(readingNs)
}

// RecordLag notes that the clock is lagNs behind. Skipped time, up to lagNs, extends the sleeps that begin before the next StartAt.
func (c *Clock) RecordLag(lagNs int64) { c.droppedNs += lagNs }

// SkipTo moves a stopped clock forward to the build's readingNs. As in StartAt, the skipped time counts against no timeout.
func (c *Clock) SkipTo(readingNs int64) {
	c.extendTimeouts(readingNs - c.ReadNs())
	c.AdvanceTo(readingNs)
}

func (c *Clock) extendTimeouts(delayNs int64) {
	if delayNs <= 0 {
		return
	}
	c.updateAlarms(func(a *Alarm) {
		if a.isTimeout {
			a.deadlineNs = AddDelayNs(a.deadlineNs, delayNs)
			return
		}
		restoredNs := min(delayNs, a.droppedNs)
		a.deadlineNs, a.startNs, a.droppedNs = AddDelayNs(a.deadlineNs, restoredNs), a.startNs+restoredNs, a.droppedNs-restoredNs
	})
}

// updateAlarms calls update, which may change the deadline, for each alarm.
func (c *Clock) updateAlarms(update func(*Alarm)) {
	var alarms []*Alarm
	c.alarms.Ascend(func(a *Alarm) bool {
		alarms = append(alarms, a)
		return true
	})
	c.alarms.Clear(true)
	for _, a := range alarms {
		update(a)
		c.alarms.ReplaceOrInsert(a)
	}
}

// StopClock keeps the reading constant until StartAt.
func (c *Clock) StopClock() {
	c.baseNs, c.startTime = c.ReadNs(), time.Time{}
	c.timer.Stop()
}

// AdvanceTo moves the clock forward to readingNs, if it is behind.
func (c *Clock) AdvanceTo(readingNs int64) {
	if lagNs := readingNs - c.ReadNs(); lagNs > 0 {
		c.baseNs += lagNs
		c.FireAlarms()
	}
}

// DropLead sets the clock back to the build's readingNs, if it is ahead by maxClockSkew or more.
// The delay of an alarm that was set during the lead counts from readingNs.
func (c *Clock) DropLead(readingNs int64) (hasDropped bool) {
	leadNs := c.ReadNs() - readingNs
	if leadNs < int64(maxClockSkew) {
		return false
	}
	c.droppedNs += leadNs
	c.updateAlarms(func(a *Alarm) {
		droppedNs := max(a.startNs-readingNs, 0)
		a.deadlineNs, a.startNs, a.droppedNs = a.deadlineNs-droppedNs, a.startNs-droppedNs, a.droppedNs+droppedNs
	})
	if c.baseNs = readingNs; !c.startTime.IsZero() {
		c.startTime = time.Now()
		c.FireAlarms()
	}
	return true
}

// FollowPeer advances the clock to the reading of another node, unless that is ahead by maxClockSkew or more.
func (c *Clock) FollowPeer(readingNs int64) {
	if readingNs-c.ReadNs() < int64(maxClockSkew) {
		c.AdvanceTo(readingNs)
	}
}

// AddDelayNs returns the reading delayNs after startNs, which does not overflow.
func AddDelayNs(startNs, delayNs int64) int64 {
	return startNs + min(delayNs, math.MaxInt64-startNs)
}

// SetAlarm calls fire after delayNs.
func (c *Clock) SetAlarm(delayNs int64, fire func()) *Alarm {
	a := c.SetAlarmAfter(c.ReadNs(), delayNs, fire)
	a.isTimeout = true
	return a
}

// SetAlarmAfter calls fire delayNs after the reading startNs.
func (c *Clock) SetAlarmAfter(startNs, delayNs int64, fire func()) *Alarm {
	a := c.SetAlarmAt(AddDelayNs(startNs, delayNs), fire)
	if a.startNs = startNs; startNs != 0 {
		a.droppedNs = c.droppedNs
	}
	return a
}

// SetAlarmAt calls fire at the reading deadlineNs.
func (c *Clock) SetAlarmAt(deadlineNs int64, fire func()) *Alarm {
	c.lastSequence++
	a := &Alarm{deadlineNs: deadlineNs, sequence: c.lastSequence, fire: fire}
	c.alarms.ReplaceOrInsert(a)
	if first, _ := c.alarms.Min(); first == a && !c.startTime.IsZero() {
		c.timer.Reset(time.Duration(deadlineNs - c.ReadNs()))
	}
	return a
}

// CancelAlarm does nothing if a has fired.
func (c *Clock) CancelAlarm(a *Alarm) {
	c.alarms.Delete(a)
	a.hasFired = true
}

// HasFired is also true once the alarm is cancelled.
func (a *Alarm) HasFired() bool { return a.hasFired }

// FireAlarms fires the alarms that are due, unless the clock is stopped.
func (c *Clock) FireAlarms() {
	if c.startTime.IsZero() {
		return
	}
	nowNs := c.ReadNs()
	for first, found := c.alarms.Min(); found; first, found = c.alarms.Min() {
		if first.deadlineNs > nowNs {
			c.timer.Reset(max(time.Duration(first.deadlineNs-nowNs), time.Until(c.startTime)))
			return
		}
		c.CancelAlarm(first)
		first.fire()
	}
}

func isEarlier(a, b *Alarm) bool {
	return cmp.Or(cmp.Compare(a.deadlineNs, b.deadlineNs), cmp.Compare(a.sequence, b.sequence)) < 0
}
