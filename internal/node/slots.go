package node

import (
	"sync/atomic"
	"time"
)

// slotTimeout is how long a thread keeps an interpreter slot that others wait for. It is ten time
// slices, so only a thread without safe points reaches it, such as one whose large dict is growing.
const slotTimeout = 10 * time.Millisecond

// slotPool is a first-in, first-out semaphore for running Starlark. It reclaims a slot after
// slotTimeout; the holder runs on without one. journal/runaway-threads.md has the figures.
type slotPool struct {
	slots     []slot
	freeSlots chan *slot
	startTime time.Time

	// reclaimTimer is armed only while threads wait, so that it never wakes an idle node.
	reclaimTimer *time.Timer
	isTimerArmed atomic.Bool
	waiterCount  atomic.Int32
}

// slot holds the time of its acquisition, in nanoseconds after startTime, or 0 if it is free.
type slot = atomic.Int64

// slotGrant is one acquisition of a slot.
type slotGrant struct {
	slot *slot
	time int64
}

func newSlotPool(size int) *slotPool {
	p := &slotPool{slots: make([]slot, size), freeSlots: make(chan *slot, size), startTime: time.Now()}
	for index := range p.slots {
		p.freeSlots <- &p.slots[index]
	}
	p.reclaimTimer = time.AfterFunc(time.Hour, p.reclaimSlots)
	p.reclaimTimer.Stop()
	return p
}

func (p *slotPool) grantSlot(free *slot) slotGrant {
	now := max(int64(time.Since(p.startTime)), 1)
	free.Store(now)
	return slotGrant{free, now}
}

func (p *slotPool) tryAcquireSlot() (grant slotGrant, acquired bool) {
	select {
	case free := <-p.freeSlots:
		return p.grantSlot(free), true
	default:
		return slotGrant{}, false
	}
}

// waitForSlot aborts when cancelled is closed.
func (p *slotPool) waitForSlot(cancelled <-chan struct{}) (grant slotGrant, acquired bool) {
	p.waiterCount.Add(1)
	defer p.waiterCount.Add(-1)
	p.armTimer()
	select {
	case free := <-p.freeSlots:
		return p.grantSlot(free), true
	case <-cancelled:
		return slotGrant{}, false
	}
}

// releaseSlot does nothing if the grant is zero or has been reclaimed.
func (p *slotPool) releaseSlot(grant slotGrant) {
	if grant.slot != nil && grant.slot.CompareAndSwap(grant.time, 0) {
		p.freeSlots <- grant.slot
	}
}

func (p *slotPool) armTimer() {
	if p.waiterCount.Load() > 0 && !p.isTimerArmed.Swap(true) {
		p.reclaimTimer.Reset(slotTimeout)
	}
}

func (p *slotPool) reclaimSlots() {
	deadline := int64(time.Since(p.startTime) - slotTimeout)
	for index := range p.slots {
		if grantTime := p.slots[index].Load(); grantTime != 0 && grantTime <= deadline {
			p.releaseSlot(slotGrant{&p.slots[index], grantTime})
		}
	}
	p.isTimerArmed.Store(false)
	p.armTimer()
}
