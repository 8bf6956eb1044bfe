package scheduler

import (
	"sync/atomic"
	"time"

	"allstop/internal/wakeup"
)

// permitTimeout is how long a thread keeps a permit that others wait for. It is ten time
// slices, so only a thread without safe points reaches it, such as one whose large dict is growing.
const permitTimeout = 10 * time.Millisecond

// Pool is a first-in, first-out semaphore for running Starlark, which all builds of a node share. It reclaims a permit after
// permitTimeout; the holder runs on without one. journal/runaway-threads.md has the figures.
type Pool struct {
	permits     []permit
	freePermits chan *permit
	startTime   time.Time

	// reclaimTimer is armed only while threads wait, so that it never wakes an idle node.
	reclaimTimer *time.Timer
	isTimerArmed atomic.Bool
	waiterCount  atomic.Int32
}

// permit holds the time of its acquisition, in nanoseconds after startTime, or 0 if it is free.
type permit = atomic.Int64

// permitGrant is one acquisition of a permit.
type permitGrant struct {
	permit *permit
	time   int64
}

// NewPool returns a pool of size permits.
func NewPool(size int) *Pool {
	p := &Pool{permits: make([]permit, size), freePermits: make(chan *permit, size), startTime: time.Now()}
	for index := range p.permits {
		p.freePermits <- &p.permits[index]
	}
	p.reclaimTimer = wakeup.NewStoppedTimer(p.reclaimPermits)
	return p
}

func (p *Pool) grantPermit(free *permit) permitGrant {
	now := max(int64(time.Since(p.startTime)), 1)
	free.Store(now)
	return permitGrant{free, now}
}

func (p *Pool) tryAcquirePermit() (grant permitGrant, acquired bool) {
	select {
	case free := <-p.freePermits:
		return p.grantPermit(free), true
	default:
		return permitGrant{}, false
	}
}

// waitForPermit aborts when cancelled is closed.
func (p *Pool) waitForPermit(cancelled <-chan struct{}) (grant permitGrant, acquired bool) {
	p.waiterCount.Add(1)
	defer p.waiterCount.Add(-1)
	p.armTimer()
	select {
	case free := <-p.freePermits:
		return p.grantPermit(free), true
	case <-cancelled:
		return permitGrant{}, false
	}
}

// releasePermit does nothing if the grant is zero or has been reclaimed.
func (p *Pool) releasePermit(grant permitGrant) {
	if grant.permit != nil && grant.permit.CompareAndSwap(grant.time, 0) {
		p.freePermits <- grant.permit
	}
}

func (p *Pool) armTimer() {
	if p.waiterCount.Load() > 0 && !p.isTimerArmed.Swap(true) {
		p.reclaimTimer.Reset(permitTimeout)
	}
}

func (p *Pool) reclaimPermits() {
	deadline := int64(time.Since(p.startTime) - permitTimeout)
	for index := range p.permits {
		if grantTime := p.permits[index].Load(); grantTime != 0 && grantTime <= deadline {
			p.releasePermit(permitGrant{&p.permits[index], grantTime})
		}
	}
	p.isTimerArmed.Store(false)
	p.armTimer()
}
