package node

import (
	"cmp"
	"context"
	"errors"
	"syscall"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/node/gate"
	"allstop/internal/node/scheduler"
)

// This file is how a thread waits: for a condition, for the gate, for its congested shard, and for the scheduler's
// permit to run Starlark. A thread that is parked or in an operation is at a safe point, where it counts as stopped.

// errInterrupted ends each wait of a thread that is closed, cancelled, restarted, moved or out of memory.
// The interpreter has been aborted in all these cases, so the caller returns it without any further effect.
var errInterrupted = errors.New("the thread was interrupted")

// condition is what a thread waits for. The zero value is always met.
type condition struct {
	// isMet is called with the build's lock held.
	isMet func() bool
	// waiters, unless it is nil, gets the thread whenever isMet is false.
	waiters *scheduler.WaitList
	// needsBuild is set if the condition cannot become true while the rest of the build is stopped.
	needsBuild bool
	// blocks is set if only another thread can make it true. listAwaited returns those that can; it is nil if any can.
	blocks      bool
	listAwaited func() []ids.Thread
}

func (t *thread) hasReasonToRun() bool {
	hasReason := t.condition.isMet == nil || t.isInterrupted() || t.catchUp.isDiscarded || t.condition.isMet()
	if !hasReason && t.condition.waiters != nil {
		t.condition.waiters.AddTask(t.task)
	}
	return hasReason
}

// mayRun is false while the gate, a debugger's query or a suspension of the build holds the thread.
func (t *thread) mayRun() bool {
	if t.queryCount > 0 {
		return false
	}
	// A thread that has exceeded its memory runs despite a suspension, so that it fails and frees the memory before the next heap scan.
	isSuspended := t.build.suspension.resumed != nil && !t.hasExceededMemory || t.build.suspension.isPermanent
	return t.storedState == stateClosed || !isSuspended && t.isAdmittedByGate()
}

func (t *thread) isAdmittedByGate() bool {
	return t.bypassesGate() || t.hit == nil && !t.isHeldByHandover() && t.build.gate.AdmitsThread(t.id, t.task.IsFresh() || t.isPassConcurrent)
}

// wakeIfRunnable makes the thread active if it has a reason to run, now or as soon as the gate lets it.
func (t *thread) wakeIfRunnable() {
	status := t.task.GetStatus()
	if isRunnable := status == scheduler.Parked && t.hasReasonToRun() || status == scheduler.InOperation && t.isInterrupted(); !isRunnable {
		return
	}
	t.setBlocked(false)
	t.needsBuild = false
	switch {
	case !t.mayRun():
		t.task.DeferWakeup()
	case status == scheduler.InOperation:
		t.cancelOperation()
	case !t.task.MayStart():
		t.task.DeferStart()
	default:
		t.waker = t.host.waker
		t.task.WakeGoroutine(t.build.gate.AdmitsEnvelopes())
	}
}

// enterSafePoint marks the thread as no longer active, and tells the gate, whose report may be waiting for that.
func (t *thread) enterSafePoint(next scheduler.Status) {
	t.recordDuePosition(t.activity)
	t.waker, t.turn.hasYielded, t.turn.readCount = waker{}, false, 0
	t.build.gate.CountWork(gate.CallStepCount)
	t.releasePermit()
	t.task.EnterSafePoint(next)
	t.build.gate.AdvanceStop()
}

// ParkWaitingThreads implements gate.Host. It does for each such thread what waitUntil would do at a closed gate.
// On a saturated node, the report would otherwise wait until each of their goroutines has been scheduled.
func (b *build) ParkWaitingThreads() {
	for _, t := range b.threads {
		if b.scheduler.CountForegroundTasks() == 0 {
			return
		}
		if t.task.IsWaitingToRun() && t.hit == nil && !t.mayRun() && !t.isInterrupted() && !t.catchUp.isDiscarded && t.hasReasonToRun() {
			t.waker, t.turn.hasYielded = waker{}, false
			t.task.DeferWakeup()
			t.task.EnterSafePoint(scheduler.Parked)
		}
	}
}

func (t *thread) setBlocked(blocked bool) {
	t.host.addBlockedCount(toCount(blocked) - toCount(t.isBlocked))
	t.isBlocked = blocked
}

func toCount(flag bool) int {
	if flag {
		return 1
	}
	return 0
}

// waitUntil is the one way through the gate. It returns nil, with the lock held throughout from
// the last check, once awaited is met, the gate lets the thread run, its shard is not congested, and it has a permit.
// The thread then runs to its next statement, so a stop never falls between an effect and the
// assignment of its result. Its only error is errInterrupted.
func (t *thread) waitUntil(activity pb.Activity, awaited condition) error {
	t.activity, t.condition = activity, awaited
	defer func() { t.condition = condition{} }()
	for {
		switch {
		case t.catchUp.isDiscarded:
			return errInterrupted
		case !t.hasReasonToRun():
			t.beginWait(awaited.needsBuild)
			t.setBlocked(awaited.blocks)
			if t.task.HasReservedMemory() {
				t.task.ReleaseMemory()
			}
			t.parkGoroutine()
		case !t.mayRun():
			if t.hit != nil {
				// The threads that wait for memory may be on their way to the same breakpoint.
				t.task.ReleaseMemory()
			}
			if t.isInterrupted() {
				t.build.replays.releaseTurn(t)
				t.retryRequests()
			}
			t.task.DeferWakeup()
			t.parkGoroutine()
		case t.isInterrupted():
			if t.move != nil {
				t.recordPositionIn(pb.Activity_ACTIVITY_COMMAND)
			}
			t.leavePosition()
			t.beginStep()
			t.interruptExecution()
			return errInterrupted
		case !t.task.HasPermit():
			t.task.AcquirePermitAtSafePoint()
		case t.storedState == stateCatchingUp:
			return nil
		case t.host.isCongested():
			t.beginWait(t.host.shard.IsOutboxFull())
			t.host.congestionWaiters.AddTask(t.task)
			t.parkGoroutine()
		default:
			t.leavePosition()
			t.beginStep()
			t.frames, t.isPositionRecorded, t.turn.isCancelled = t.frames[:0], false, false
			return nil
		}
	}
}

// passGate is waitUntil without a condition.
func (t *thread) passGate(activity pb.Activity) error { return t.waitUntil(activity, condition{}) }

// waitForSpill precedes the end of a thread, which adds its recording to the shard's archive. A cancellation does not interrupt it.
func (t *thread) waitForSpill() {
	for hasParked := false; t.storedState != stateClosed; hasParked = true {
		switch {
		case t.host.shard.IsAwaitingSpill():
			t.beginWait(t.host.shard.IsOutboxFull())
			t.host.congestionWaiters.AddTask(t.task)
		case hasParked && !t.mayRun():
			t.task.DeferWakeup()
		default:
			return
		}
		t.parkGoroutine()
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

// setNeedsBuild resumes the whole build if a stepping thread cannot proceed without it.
func (t *thread) setNeedsBuild(needsBuild bool) {
	if t.needsBuild = needsBuild; needsBuild && t.build.gate.IsStepping(t.id) {
		t.build.gate.BlockStep()
	}
}

// beginWait precedes a wait for a condition or for the shard.
func (t *thread) beginWait(needsBuild bool) {
	if t.setNeedsBuild(needsBuild); needsBuild && t.image.CrashCount > 0 {
		t.host.applyEffects(t.host.shard.RecordWait(t.id))
	}
}

func (t *thread) parkGoroutine() {
	t.enterSafePoint(scheduler.Parked)
	t.task.AwaitWakeup()
}

// runOperation runs operation without the lock, with the thread at a safe point, and passes the
// gate afterwards. An interruption cancels ctx. A stop does not: a transfer goes on, and only the freezer holds a command.
func (t *thread) runOperation(activity pb.Activity, operation func(ctx context.Context) error) error {
	// After a move or a restart, a replay reads only artifacts that no command has to regenerate.
	t.setNeedsBuild(t.storedState != stateCatchingUp || t.catchUp.isRecovered)
	return t.runIndependentOperation(activity, operation)
}

// runIndependentOperation is runOperation for an operation that ends also in a stopped build. A step therefore resumes no other thread for it.
func (t *thread) runIndependentOperation(activity pb.Activity, operation func(ctx context.Context) error) error {
	b := t.build
	ctx, cancel := context.WithCancel(b.ctx)
	defer cancel()
	t.activity, t.cancelOperation = activity, cancel
	if activity == pb.Activity_ACTIVITY_COMMAND {
		t.task.ReleaseMemory()
	}
	t.enterSafePoint(scheduler.InOperation)
	t.wakeIfRunnable()
	b.Unlock()
	err := operation(ctx)
	if err != nil {
		b.handleOperationFailure(ctx, t.id, err)
	}
	b.Lock()
	t.needsBuild = false
	t.task.LeaveSafePoint(b.gate.AdmitsEnvelopes())
	// While the node shuts down, its operations fail for reasons that are not the thread's.
	return cmp.Or(t.waitUntil(activity, condition{isMet: func() bool { return b.ctx.Err() == nil }}), err)
}

func (t *thread) releasePermit() {
	if t.task.ReleasePermit() && t.activity != pb.Activity_ACTIVITY_QUEUED {
		t.endArrival()
	}
}

// evictionTimeout is how long, on the build clock, a failure on a full disk waits for its thread to move.
const evictionTimeout = 5 * time.Second

// handleOperationFailure is waitForEviction for an operation of thread that has returned err.
func (b *build) handleOperationFailure(ctx context.Context, thread ids.Thread, err error) {
	if errors.Is(err, syscall.ENOSPC) {
		b.runLocked(func() { b.reportRefusedWrite(thread) })
	}
	b.waitForEviction(ctx)
}

// reportRefusedWrite has the node's threads moved, since another disk may have room for the write. It does so once
// for each thread and node, so that a write that fits nowhere fails.
func (b *build) reportRefusedWrite(thread ids.Thread) {
	if refused := b.shards.refusedThreads; !refused[thread] {
		refused[thread] = true
		b.node.health.ReportShortage(syscall.ENOSPC)
	}
}

// waitForEviction delays the failure of an operation while the disk is full or broken, since that may be its cause.
// If another node can take the thread, ctx ends meanwhile, and the thread repeats the operation there.
// It is called without the lock.
func (b *build) waitForEviction(ctx context.Context) {
	if b.node.health.ProbeDisk(ctx); ctx.Err() != nil || !b.node.health.CheckDisk() {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer b.StartTimeout(int64(evictionTimeout), cancel)()
	<-ctx.Done()
}
