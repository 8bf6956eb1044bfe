package scheduler

import (
	"sync/atomic"
	"time"

	"allstop/internal/base/wakeup"
)

// permitTimeout is how long a thread keeps a permit that others wait for. It is ten time
// slices, so only a thread without safe points reaches it, such as one whose large dict is growing.
const permitTimeout = 10 * time.Millisecond

// Pool is a first-in, first-out semaphore for running Starlark, which all builds of a node share. It reclaims a permit after
// permitTimeout; the holder runs on without one. journal/runaway-threads.md has the figures.
type Pool struct {
	permits     []permit
	freePermits chan *permit
	// urgentPermits has no buffer. Only the tasks that a stop waits for receive from it.
	urgentPermits chan *permit
	startTime     time.Time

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
	p := &Pool{permits: make([]permit, size), freePermits: make(chan *permit, size), urgentPermits: make(chan *permit), startTime: time.Now()}
	for index := range p.permits {
		p.freePermits <- &p.permits[index]
	}
	p.reclaimTimer = wakeup.NewStoppedTimer(p.reclaimPermits)
	return p
}

// readClock returns the nanoseconds since startTime, and never 0.
func (p *Pool) readClock() int64 { return max(int64(time.Since(p.startTime)), 1) }

func (p *Pool) grantPermit(free *permit) permitGrant {
	now := p.readClock()
	free.Store(now)
	return permitGrant{free, now}
}

// tryAcquirePermit returns the zero grant if no permit is free.
func (p *Pool) tryAcquirePermit() permitGrant {
	select {
	case free := <-p.freePermits:
		return p.grantPermit(free)
	default:
		return permitGrant{}
	}
}

// waitForPermit goes before the other waiters once urgent is closed, and returns the zero grant once cancelled is.
func (p *Pool) waitForPermit(urgent, cancelled <-chan struct{}) permitGrant {
	p.waiterCount.Add(1)
	defer p.waiterCount.Add(-1)
	p.armTimer()
	var urgentPermits chan *permit
	for {
		select {
		case free := <-p.freePermits:
			return p.grantPermit(free)
		case free := <-urgentPermits:
			return p.grantPermit(free)
		case <-urgent:
			urgent, urgentPermits = nil, p.urgentPermits
		case <-cancelled:
			return permitGrant{}
		}
	}
}

// releasePermit passes the permit of grant to an urgent waiter, or else returns it for the caller's urgent
// successor, or else frees it. It does nothing if grant is zero or has been reclaimed.
func (p *Pool) releasePermit(grant permitGrant, hasUrgentSuccessor bool) permitGrant {
	if grant.permit == nil || !grant.permit.CompareAndSwap(grant.time, 0) {
		return permitGrant{}
	}
	select {
	case p.urgentPermits <- grant.permit:
	default:
		if hasUrgentSuccessor {
			return p.grantPermit(grant.permit)
		}
		p.freePermits <- grant.permit
	}
	return permitGrant{}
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
			p.releasePermit(permitGrant{&p.permits[index], grantTime}, false)
		}
	}
	p.isTimerArmed.Store(false)
	p.armTimer()
}
