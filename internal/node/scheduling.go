package node

import (
	"context"
	"time"

	"allstop/internal/pb"
)

type runStatus uint8

const (
	// statusParked is a safe point: the thread waits for a signal.
	statusParked runStatus = iota
	// statusActive covers running Starlark and waiting for a processor to do so.
	statusActive
	// statusOperation is a safe point: the thread waits for a command or a transfer, and passes the gate afterwards.
	statusOperation
	statusEnded
)

// condition is what a thread waits for. The zero value is always met.
type condition struct {
	// isMet is called with the build's lock held.
	isMet func() bool
	// needsBuild is set if the condition cannot become true while the rest of the build is stopped.
	needsBuild bool
	// blocks is set if only another thread can make it true, and threads or waitSet holds those that can, if known.
	blocks  bool
	threads []*pb.ThreadRef
	waitSet *waitSet
}

func (t *thread) isInterrupted() bool {
	return t.closed || t.image.Cancelled || t.restartRequested || t.move != nil || t.memoryError != nil
}

func (t *thread) hasReasonToRun() bool {
	return t.condition.isMet == nil || t.isInterrupted() || t.condition.isMet()
}

// mayRun is the gate, as one thread sees it.
func (t *thread) mayRun() bool {
	if t.queryCount > 0 {
		return false
	}
	// A thread that fails for its memory is to free that before the next census.
	isSuspended := t.build.suspension != nil && !t.hasExceededMemory || t.build.isOverMemoryLimit
	return t.closed || !isSuspended && t.isAdmittedByGate()
}

func (t *thread) isAdmittedByGate() bool {
	g := &t.build.gate
	switch g.phase {
	case phaseOpen, phaseCoalescing:
		return t.hit == nil
	case phaseDraining:
		return t.hit == nil && t.fresh
	case phaseStepping:
		return t.hit == nil && g.participant.GetStep().GetThread() == t.getID()
	}
	return false
}

// wakeIfRunnable makes the thread active if it has a reason to run, now or as soon as the gate lets it.
// A spurious signal is harmless.
func (t *thread) wakeIfRunnable() {
	if t.status == statusActive || t.status == statusEnded || !t.hasReasonToRun() {
		return
	}
	if t.status == statusOperation && !t.isInterrupted() {
		return
	}
	t.setBlocked(false)
	t.needsBuild = false
	switch {
	case !t.mayRun():
		t.deferSignal()
	case t.status == statusOperation:
		t.cancelOperation()
	case t.wake == nil:
		t.markActive()
		t.wake = make(chan struct{}, 1)
		go t.runGoroutine()
	default:
		t.markActive()
		t.wake <- struct{}{}
	}
}

func (t *thread) deferSignal() {
	if !t.deferred {
		t.deferred = true
		t.build.gate.deferred = append(t.build.gate.deferred, t)
	}
}

func (t *thread) markActive() {
	g := &t.build.gate
	t.status, t.hasWholeSlice = statusActive, false
	g.activeCount++
	t.setFresh(g.admitsEnvelopes())
}

func (t *thread) markInactive(next runStatus) {
	t.status, t.wokenByPeer = next, false
	t.build.gate.activeCount--
	t.setFresh(false)
	t.releaseSlot()
}

func (t *thread) setFresh(fresh bool) {
	t.build.gate.freshCount += toCount(fresh) - toCount(t.fresh)
	t.fresh = fresh
}

func (t *thread) setBlocked(blocked bool) {
	t.host.blockedCount += toCount(blocked) - toCount(t.blocked)
	t.blocked = blocked
}

func toCount(flag bool) int {
	if flag {
		return 1
	}
	return 0
}

// waitUntil is the one way through the gate. It returns true, with the lock held throughout from
// the last check, once awaited is met, the gate lets the thread run, its shard is not congested, and it has an interpreter slot.
// The thread then runs to its next statement, so a stop never falls between an effect and the
// assignment of its result. It returns false if the thread is interrupted.
func (t *thread) waitUntil(activity pb.Activity, awaited condition) bool {
	t.activity, t.condition = activity, awaited
	defer func() { t.condition = condition{} }()
	for {
		switch {
		case !t.hasReasonToRun():
			t.noteWait(awaited.needsBuild)
			t.setBlocked(awaited.blocks)
			t.parkGoroutine()
			t.wokenByPeer = t.isWaitingForPeer()
		case !t.mayRun():
			t.deferSignal()
			t.parkGoroutine()
		case t.isInterrupted():
			t.beginStep()
			t.interruptExecution()
			return false
		case !t.hasSlot:
			t.acquireSlot()
		case t.host.isCongested():
			t.host.wasCongested = true
			t.markThrottled()
			t.noteWait(t.host.shard.IsOutboxFull())
			t.parkGoroutine()
		default:
			t.beginStep()
			t.frames = t.frames[:0]
			return true
		}
	}
}

func (t *thread) interruptExecution() {
	err := t.memoryError
	if t.memoryError = nil; err != nil && !t.isInterrupted() {
		t.interpreter.FailExecution(err)
	} else if t.interpreter != nil {
		t.interpreter.AbortExecution()
	}
}

// noteWait resumes the whole build if a stepping thread cannot proceed without it.
func (t *thread) noteWait(needsBuild bool) {
	t.needsBuild = needsBuild
	if g := &t.build.gate; needsBuild && g.phase == phaseStepping && g.participant.GetStep().GetThread() == t.getID() {
		t.build.sendStepBlocked(g.participant.BlockStep())
	}
	if needsBuild && t.status == statusActive {
		t.host.shard.RecordWait(t.image)
	}
}

func (t *thread) parkGoroutine() {
	t.markInactive(statusParked)
	t.build.unlock()
	<-t.wake
	t.build.mu.Lock()
}

// runOperation runs operation without the lock, with the thread at a safe point, and passes the
// gate afterwards. It returns nil if the thread is interrupted, which also cancels the context.
func (t *thread) runOperation(activity pb.Activity, operation func(ctx context.Context) *pb.Outcome) *pb.Outcome {
	b := t.build
	ctx, cancel := context.WithCancel(b.ctx)
	defer cancel()
	t.activity, t.cancelOperation = activity, cancel
	t.markInactive(statusOperation)
	t.noteWait(true)
	t.wakeIfRunnable()
	b.unlock()
	outcome := operation(ctx)
	if outcome.GetError() != "" || outcome.GetCommand().GetExitCode() != 0 {
		b.waitForEviction(ctx)
	}
	b.mu.Lock()
	t.needsBuild = false
	t.markActive()
	// While the node shuts down, its operations fail for reasons that are not the thread's.
	if !t.waitUntil(activity, condition{isMet: func() bool { return b.ctx.Err() == nil }}) {
		return nil
	}
	return outcome
}

// acquireSlot takes an interpreter slot, or aborts when the gate closes. It releases the lock while it waits.
func (t *thread) acquireSlot() {
	b := t.build
	select {
	case b.interpreterSlots <- struct{}{}:
	default:
		if !b.waitForBuildSlot() {
			return
		}
	}
	pool := b.node.interpreterSlots
	grant, acquired := pool.tryAcquireSlot()
	if !acquired {
		// A stop waits for this build's threads, so they do not queue behind those of other builds.
		closing := b.gate.closing
		b.unlock()
		grant, _ = pool.waitForSlot(closing)
		b.mu.Lock()
	}
	t.slotGrant, t.hasSlot = grant, true
}

// waitForBuildSlot releases the lock while it waits. It returns false if the gate has closed.
func (b *build) waitForBuildSlot() bool {
	halted := b.gate.halted
	b.unlock()
	defer b.mu.Lock()
	select {
	case b.interpreterSlots <- struct{}{}:
		return true
	case <-halted:
		return false
	}
}

func (t *thread) releaseSlot() {
	if t.hasSlot {
		t.hasSlot = false
		t.build.node.interpreterSlots.releaseSlot(t.slotGrant)
		<-t.build.interpreterSlots
		if t.activity != pb.Activity_ACTIVITY_QUEUED {
			t.endArrival()
		}
	}
}

func (t *thread) YieldSlot() {
	t.build.mu.Lock()
	defer t.build.unlock()
	t.timeReadingNs = 0
	if t.hasWholeSlice {
		t.wokenByPeer = false
		t.setFresh(false)
	}
	defer func() { t.hasWholeSlice = true }()
	t.releaseSlot()
	if t.isReplayingPast() {
		t.awaitResumption()
		return
	}
	t.waitUntil(pb.Activity_ACTIVITY_CODE, condition{})
}

// evictionTimeout is how long, on the build clock, a failure on a full disk waits for its thread to move.
const evictionTimeout = 5 * time.Second

// waitForEviction delays the failure of an operation while the disk is full, since that may be its cause.
// If another node can take the thread, ctx ends meanwhile, and the thread repeats the operation there.
// It is called without the lock.
func (b *build) waitForEviction(ctx context.Context) {
	if ctx.Err() != nil || !b.node.health.CheckDisk() {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer b.StartTimeout(int64(evictionTimeout), cancel)()
	<-ctx.Done()
}
