package buildclock

import (
	"cmp"
	"math"
	"time"

	"github.com/google/btree"
)

const treeDegree = 16

// Alarm calls fire, with the build's lock held, when both clocks have reached their part of deadline.
type Alarm struct {
	deadline Instant
	// startReadingNs is the reading from which the alarm's delay counts; 0 for an absolute deadline.
	startReadingNs int64
	fire           func()
	sequence       uint64
	hasFired       bool
	isTimeout      bool
	// IsRelevantToStop, unless it is nil, reports whether a stop may wait for this sleep.
	IsRelevantToStop func() bool
}

func (a *Alarm) isAwaitedByStop() bool {
	return !a.isTimeout && (a.IsRelevantToStop == nil || a.IsRelevantToStop())
}

// alarmQueues holds each pending alarm in byReading until the reading has reached its deadline, and then in byRunningTime.
// A correction of the reading therefore reorders neither.
type alarmQueues struct {
	byReading, byRunningTime *btree.BTreeG[*Alarm]
	lastSequence             uint64
}

func newAlarmQueues() alarmQueues {
	newQueue := func(getKey func(*Alarm) int64) *btree.BTreeG[*Alarm] {
		return btree.NewG(treeDegree, func(a, b *Alarm) bool {
			return cmp.Or(cmp.Compare(getKey(a), getKey(b)), cmp.Compare(a.sequence, b.sequence)) < 0
		})
	}
	return alarmQueues{
		byReading:     newQueue(func(a *Alarm) int64 { return a.deadline.ReadingNs }),
		byRunningTime: newQueue(func(a *Alarm) int64 { return a.deadline.runningNs }),
	}
}

// limitStarts follows a decrease of the reading to readingNs.
func (q *alarmQueues) limitStarts(readingNs int64) {
	var alarms []*Alarm
	for _, queue := range []*btree.BTreeG[*Alarm]{q.byReading, q.byRunningTime} {
		queue.Ascend(func(a *Alarm) bool {
			alarms = append(alarms, a)
			return true
		})
		queue.Clear(true)
	}
	for _, a := range alarms {
		leadNs := max(a.startReadingNs-readingNs, 0)
		a.deadline.ReadingNs, a.startReadingNs = a.deadline.ReadingNs-leadNs, a.startReadingNs-leadNs
		q.byReading.ReplaceOrInsert(a)
	}
}

// addDelayNs saturates instead of overflowing.
func addDelayNs(startNs, delayNs int64) int64 {
	return startNs + min(delayNs, math.MaxInt64-max(startNs, 0))
}

// SetAlarm begins a timeout, which calls fire after delayNs.
func (c *Clock) SetAlarm(delayNs int64, fire func()) *Alarm {
	a := c.SetAlarmAfter(c.ReadInstant(), delayNs, fire)
	a.isTimeout = true
	return a
}

// SetAlarmAfter begins a sleep, which calls fire delayNs after start.
func (c *Clock) SetAlarmAfter(start Instant, delayNs int64, fire func()) *Alarm {
	readingNs := min(start.ReadingNs, c.ReadNs()) // DropLead may have followed start.
	return c.addAlarm(&Alarm{deadline: Instant{addDelayNs(readingNs, delayNs), addDelayNs(start.runningNs, delayNs)}, startReadingNs: readingNs, fire: fire})
}

// SetAlarmAt calls fire at the reading deadlineNs, whatever the running time is, so that such alarms fire together on all nodes.
func (c *Clock) SetAlarmAt(deadlineNs int64, fire func()) *Alarm {
	return c.addAlarm(&Alarm{deadline: Instant{ReadingNs: deadlineNs}, fire: fire})
}

func (c *Clock) addAlarm(a *Alarm) *Alarm {
	c.alarms.lastSequence++
	a.sequence = c.alarms.lastSequence
	c.alarms.byReading.ReplaceOrInsert(a)
	if first, _ := c.alarms.byReading.Min(); first == a && c.isRunning() {
		c.resetTimer(c.ReadInstant())
	}
	return a
}

// CancelAlarm does nothing if a has fired.
func (c *Clock) CancelAlarm(a *Alarm) {
	c.alarms.byReading.Delete(a)
	c.alarms.byRunningTime.Delete(a)
	a.hasFired = true
}

// HasFired is also true once the alarm is cancelled.
func (a *Alarm) HasFired() bool { return a.hasFired }

// IsDue reports whether both clocks have reached the deadline of a, even if they are stopped.
func (c *Clock) IsDue(a *Alarm) bool {
	now := c.ReadInstant()
	return now.ReadingNs >= a.deadline.ReadingNs && now.runningNs >= a.deadline.runningNs
}

// FireAlarms fires the alarms that are due, unless the clock is stopped.
func (c *Clock) FireAlarms() {
	if !c.isRunning() {
		return
	}
	now, q := c.ReadInstant(), &c.alarms
	for a, found := q.byReading.Min(); found && a.deadline.ReadingNs <= now.ReadingNs; a, found = q.byReading.Min() {
		if q.byReading.DeleteMin(); a.deadline.runningNs > now.runningNs {
			q.byRunningTime.ReplaceOrInsert(a)
			continue
		}
		a.hasFired = true
		a.fire()
	}
	for a, found := q.byRunningTime.Min(); found && a.deadline.runningNs <= now.runningNs; a, found = q.byRunningTime.Min() {
		c.CancelAlarm(a)
		a.fire()
	}
	c.resetTimer(now)
}

func (c *Clock) resetTimer(now Instant) {
	delayNs := int64(math.MaxInt64)
	if a, found := c.alarms.byReading.Min(); found && a.deadline.ReadingNs <= now.ReadingNs {
		delayNs = 0
	} else if found {
		standstillNs := now.ReadingNs - now.runningNs - c.offsetNs
		delayNs = addDelayNs(standstillNs, a.deadline.ReadingNs-now.ReadingNs)
	}
	if a, found := c.alarms.byRunningTime.Min(); found {
		delayNs = min(delayNs, a.deadline.runningNs-now.runningNs)
	}
	if delayNs < math.MaxInt64 {
		c.timer.Reset(time.Duration(delayNs))
	}
}

// HoldReadingForSleeps makes the reading stand still until those relevant sleeps have ended that lack only running time, and at most
// maxDuration of it. It returns that duration. A reading that advanced meanwhile would make all other nodes skip as much at the resume.
func (c *Clock) HoldReadingForSleeps(maxDuration time.Duration) (duration time.Duration) {
	if !c.isRunning() {
		return 0
	}
	c.FireAlarms()
	now := c.ReadInstant()
	c.alarms.byRunningTime.DescendLessOrEqual(&Alarm{deadline: Instant{runningNs: now.runningNs + int64(maxDuration)}, sequence: math.MaxUint64}, func(a *Alarm) bool {
		isAwaited := a.isAwaitedByStop()
		if isAwaited {
			duration = time.Duration(max(a.deadline.runningNs-now.runningNs, 0))
		}
		return !isAwaited
	})
	c.minReadingNs, c.offsetNs = now.ReadingNs, min(c.offsetNs, now.ReadingNs-now.runningNs-int64(duration))
	return duration
}

// HasOverdueSleeps reports whether a relevant sleep has not ended although the reading has reached its deadline.
func (c *Clock) HasOverdueSleeps() (found bool) {
	readingNs := c.ReadNs()
	for _, queue := range []*btree.BTreeG[*Alarm]{c.alarms.byReading, c.alarms.byRunningTime} {
		queue.Ascend(func(a *Alarm) bool {
			// An absolute deadline that has only just passed lacks no running time.
			found = found || a.deadline.ReadingNs <= readingNs && a.deadline.runningNs > 0 && a.isAwaitedByStop()
			return !found && a.deadline.ReadingNs <= readingNs
		})
	}
	return found
}
