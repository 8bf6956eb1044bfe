package node

import (
	"container/heap"
	"math"
	"time"
)

// maxClockSkew bounds how far a peer's reading may advance the clock. A peer that is further ahead
// missed a stop, and following it would make every timeout fire.
const maxClockSkew = 250 * time.Millisecond

// clock is the build clock of one node. It stands still during an epoch and never runs backwards.
// The build's lock guards it.
type clock struct {
	// baseNs is the reading until startTime, which is zero while the clock is stopped.
	baseNs    int64
	startTime time.Time
	alarms    alarmHeap
	// timer calls fireAlarms.
	timer *time.Timer
}

// alarm calls fire, with the build's lock held, when the clock reaches deadlineNs.
type alarm struct {
	deadlineNs int64
	fire       func()
	// index is the position in the heap, or -1.
	index int
}

func (c *clock) readNs() int64 {
	if c.startTime.IsZero() {
		return c.baseNs
	}
	return c.baseNs + int64(max(time.Since(c.startTime), 0))
}

// startAt resumes the clock from the build's reading. A clock that is ahead of that, because its node
// stopped late, stands still until the others have caught up.
func (c *clock) startAt(readingNs int64) {
	if c.startTime.IsZero() {
		c.startTime = time.Now().Add(time.Duration(max(c.baseNs-readingNs, 0)))
		c.fireAlarms()
	}
	c.advanceTo(readingNs)
}

func (c *clock) stopClock() {
	c.baseNs, c.startTime = c.readNs(), time.Time{}
	c.timer.Stop()
}

// advanceTo moves the clock forward to readingNs, if it is behind.
func (c *clock) advanceTo(readingNs int64) {
	if lagNs := readingNs - c.readNs(); lagNs > 0 {
		c.baseNs += lagNs
		c.fireAlarms()
	}
}

// addDelayNs returns the reading delayNs after startNs, which does not overflow.
func addDelayNs(startNs, delayNs int64) int64 {
	return startNs + min(delayNs, math.MaxInt64-startNs)
}

func (c *clock) setAlarm(delayNs int64, fire func()) *alarm {
	return c.setAlarmAt(addDelayNs(c.readNs(), delayNs), fire)
}

func (c *clock) setAlarmAt(deadlineNs int64, fire func()) *alarm {
	a := &alarm{deadlineNs: deadlineNs, fire: fire}
	heap.Push(&c.alarms, a)
	if a.index == 0 && !c.startTime.IsZero() {
		c.timer.Reset(time.Duration(deadlineNs - c.readNs()))
	}
	return a
}

func (c *clock) cancelAlarm(a *alarm) {
	if !a.hasFired() {
		heap.Remove(&c.alarms, a.index)
	}
}

func (a *alarm) hasFired() bool { return a.index < 0 }

func (c *clock) fireAlarms() {
	if c.startTime.IsZero() {
		return
	}
	nowNs := c.readNs()
	for len(c.alarms) > 0 && c.alarms[0].deadlineNs <= nowNs {
		heap.Pop(&c.alarms).(*alarm).fire()
	}
	if len(c.alarms) > 0 {
		c.timer.Reset(max(time.Duration(c.alarms[0].deadlineNs-nowNs), time.Until(c.startTime)))
	}
}

type alarmHeap []*alarm

func (h alarmHeap) Len() int           { return len(h) }
func (h alarmHeap) Less(i, j int) bool { return h[i].deadlineNs < h[j].deadlineNs }

func (h alarmHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *alarmHeap) Push(element any) {
	a := element.(*alarm)
	a.index = len(*h)
	*h = append(*h, a)
}

func (h *alarmHeap) Pop() any {
	last := len(*h) - 1
	a := (*h)[last]
	(*h)[last], a.index = nil, -1
	*h = (*h)[:last]
	return a
}
