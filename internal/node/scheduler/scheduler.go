// Package scheduler runs the goroutines of one build's threads. It limits how many interpret Starlark at once, and
// counts those that are not at a safe point, which a stop must wait for. Its caller decides whether a thread may run.
package scheduler

import (
	"sync"
	"sync/atomic"

	"allstop/internal/base/wakeup"
)

// maxStartingCount bounds the goroutines that wait for their first time slice. Without it, the stacks
// of a burst of spawns fill the heap before a heap scan can take the build's lock.
const maxStartingCount = 2048

// Scheduler holds the tasks of one build. The build's lock must be held for all its methods and those of its tasks.
type Scheduler struct {
	lock sync.Locker
	pool *Pool
	// permits admits as many tasks to the pool as that has permits, so that builds share it equally whatever
	// their numbers of threads. An element is zero, unless a task has passed its permit of the pool to the next.
	permits     chan permitGrant
	waiterCount int
	// stopping makes the waits for the pool urgent, and halted ends all waits.
	stopping, halted latch

	activeCount, foregroundCount, freshCount int
	deferred                                 WaitList
	// pendingStarts wait, in order, until startingCount is below maxStartingCount.
	pendingStarts []*Task
	startingCount int

	reservations reservationQueue

	// busyTime is the time for which tasks have held permits since measurementTime. Both are on the clock of pool.
	busyTime, measurementTime atomic.Int64
}

// New returns a halted scheduler. Tasks release lock while they wait. memoryBudget bounds their reservations, in bytes.
func New(lock sync.Locker, pool *Pool, memoryBudget int) *Scheduler {
	s := &Scheduler{lock: lock, pool: pool, permits: make(chan permitGrant, len(pool.permits)), stopping: make(latch), halted: make(latch)}
	s.reservations.memoryBudget = memoryBudget
	for range pool.permits {
		s.permits <- permitGrant{}
	}
	s.SetStopProgress(true, true)
	s.measurementTime.Store(pool.readClock())
	return s
}

// SetStopProgress shortens the waits in AcquirePermit, because a stop waits for them. While isStopping is set,
// tasks go before those of builds that are not stopping. While isHalted is set, they do not queue at all.
func (s *Scheduler) SetStopProgress(isStopping, isHalted bool) {
	s.stopping.setClosed(isStopping)
	s.halted.setClosed(isHalted)
}

// MeasureCPUCount returns the mean number of permits that the tasks have held
// since the previous call of MeasureCPUCount. It needs no lock.
func (s *Scheduler) MeasureCPUCount() float32 {
	now := s.pool.readClock()
	interval := max(now-s.measurementTime.Swap(now), 1)
	// A time slice is added when it ends, and may have begun before the interval, so the mean can exceed the number of permits.
	return min(float32(s.busyTime.Swap(0))/float32(interval), float32(len(s.pool.permits)))
}

// CountActiveTasks returns the number of tasks that are not at a safe point.
func (s *Scheduler) CountActiveTasks() int { return s.activeCount }

// CountForegroundTasks returns the number of active tasks that a stop must wait for.
func (s *Scheduler) CountForegroundTasks() int { return s.foregroundCount }

// CountFreshTasks returns the number of active tasks that have not had a whole time slice since they were woken.
func (s *Scheduler) CountFreshTasks() int { return s.freshCount }

// RetryDeferredTasks retries each task that has called DeferWakeup.
func (s *Scheduler) RetryDeferredTasks() { s.deferred.RetryTasks() }

// WaitList holds tasks that wait for the same event.
type WaitList []*Task

// AddTask does nothing if t is in the list, and has been added to no other since.
func (l *WaitList) AddTask(t *Task) {
	if t.lastList != l {
		*l, t.lastList = append(*l, t), l
	}
}

// RetryTasks empties the list, and calls the retry function of each task.
func (l *WaitList) RetryTasks() {
	tasks := *l
	*l = nil
	for _, t := range tasks {
		t.lastList = nil
		t.retry()
	}
}

// Status is the state of a task. All but Active are safe points.
type Status uint8

const (
	// Parked waits for WakeGoroutine.
	Parked Status = iota
	// Active runs Starlark, or waits for a permit to do so.
	Active
	// InOperation waits for a command or a transfer, and then calls LeaveSafePoint itself.
	InOperation
	// Ended never runs again.
	Ended
)

// Task is the goroutine of one thread.
type Task struct {
	scheduler  *Scheduler
	run, retry func()

	status Status
	// wakeup is nil until the goroutine exists.
	wakeup                     wakeup.Signal
	isFresh, hasPermit         bool
	isBackground               bool
	isStartPending, isStarting bool
	// isWaiting is set while the goroutine is in AwaitWakeup or AcquirePermitAtSafePoint.
	isWaiting bool
	lastList  *WaitList
	grant     permitGrant
	// reservation is nil unless the task holds or waits for one.
	reservation *reservation
}

// NewTask returns a parked task. Its first wakeup starts a goroutine with run.
func (s *Scheduler) NewTask(run, retry func()) *Task {
	return &Task{scheduler: s, run: run, retry: retry}
}

// GetStatus returns the state of the task.
func (t *Task) GetStatus() Status { return t.status }

// HasStarted reports whether the goroutine exists.
func (t *Task) HasStarted() bool { return t.wakeup != nil }

// IsFresh reports whether CountFreshTasks includes the task.
func (t *Task) IsFresh() bool { return t.isFresh }

// HasPermit reports whether the task may interpret Starlark.
func (t *Task) HasPermit() bool { return t.hasPermit }

// WakeGoroutine makes a parked task active.
func (t *Task) WakeGoroutine(isFresh bool) {
	t.LeaveSafePoint(isFresh)
	if t.HasStarted() {
		// The channel still has an element if the goroutine has not run since its previous wakeup.
		t.wakeup.NotifyReceiver()
		return
	}
	t.wakeup, t.isStarting = wakeup.NewSignal(), true
	t.scheduler.startingCount++
	go func() {
		growStack(0)
		t.run()
	}()
}

// growStack makes the runtime enlarge the stack to the 8 KiB that any call of a Starlark function needs. Copying a stack
// takes time for each of its frames, so that is cheapest while it has one. index only keeps the compiler from removing the array.
//
//go:noinline
func growStack(index int) byte {
	var frame [5 << 10]byte
	return frame[index]
}

// MayStart is false if the task has no goroutine, and too many others wait for their first time slice.
func (t *Task) MayStart() bool { return t.HasStarted() || t.scheduler.startingCount < maxStartingCount }

// DeferStart has the task retried when MayStart is true.
func (t *Task) DeferStart() {
	if !t.isStartPending {
		t.scheduler.pendingStarts, t.isStartPending = append(t.scheduler.pendingStarts, t), true
	}
}

func (t *Task) endStart() {
	if !t.isStarting {
		return
	}
	s := t.scheduler
	t.isStarting = false
	for s.startingCount--; s.startingCount < maxStartingCount && len(s.pendingStarts) > 0; {
		next := s.pendingStarts[0]
		s.pendingStarts[0], s.pendingStarts, next.isStartPending = nil, s.pendingStarts[1:], false
		next.retry()
	}
}

// DeferWakeup notes that the task has a reason to run, but may not do so yet.
func (t *Task) DeferWakeup() { t.scheduler.deferred.AddTask(t) }

// AwaitWakeup blocks the goroutine of a task that has entered Parked, without the lock.
func (t *Task) AwaitWakeup() {
	for t.isWaiting = true; t.status == Parked; {
		t.scheduler.lock.Unlock()
		<-t.wakeup
		t.scheduler.lock.Lock()
	}
	t.isWaiting = false
}

// IsWaitingToRun reports whether an active task has not left its safe point yet, because it waits for a processor or a permit.
// Any goroutine may then call EnterSafePoint(Parked) for it, so that a stop need not wait until it is scheduled.
func (t *Task) IsWaitingToRun() bool { return t.status == Active && t.isWaiting }

// AcquirePermitAtSafePoint is AcquirePermit during which IsWaitingToRun is true. If the task is parked meanwhile,
// it returns after the next wakeup, without a permit.
func (t *Task) AcquirePermitAtSafePoint() {
	t.isWaiting = true
	if t.AcquirePermit(); t.status == Parked {
		t.ReleasePermit()
	}
	t.AwaitWakeup()
}

// LeaveSafePoint makes the task active.
func (t *Task) LeaveSafePoint(isFresh bool) {
	t.status = Active
	t.countActivity(1)
	t.SetFresh(isFresh)
}

// EnterSafePoint gives an active task without a permit another status.
func (t *Task) EnterSafePoint(next Status) {
	t.status = next
	t.countActivity(-1)
	t.SetFresh(false)
	t.endStart()
}

func (t *Task) countActivity(delta int) {
	if t.scheduler.activeCount += delta; !t.isBackground {
		t.scheduler.foregroundCount += delta
	}
}

// SetBackground marks a task that keeps running during a stop. It is never fresh, and ignores
// SetStopProgress: it gets no priority, and waits for its permit even while the scheduler is halted.
func (t *Task) SetBackground(isBackground bool) {
	if t.status == Active {
		t.countActivity(-1)
		defer t.countActivity(1)
	}
	t.isBackground = isBackground
	t.SetFresh(t.isFresh)
}

// SetFresh begins a new time slice of an active task, or ends the present one.
func (t *Task) SetFresh(isFresh bool) {
	if t.isFresh {
		t.scheduler.freshCount--
	}
	if t.isFresh = isFresh && !t.isBackground; t.isFresh {
		t.scheduler.freshCount++
	}
}

// AcquirePermit waits, without the lock, until the task has a permit or the scheduler is halted.
func (t *Task) AcquirePermit() {
	s := t.scheduler
	// A nil latch never closes.
	getLatches := func() (stopping, halted latch) {
		if t.isBackground {
			return nil, nil
		}
		return s.stopping, s.halted
	}
	select {
	case t.grant = <-s.permits:
		t.hasPermit = true
	default:
		_, halted := getLatches()
		t.grant, t.hasPermit = s.waitForPermit(halted)
	}
	if !t.hasPermit {
		return
	}
	if t.grant.permit == nil {
		t.grant = s.pool.tryAcquirePermit()
	}
	if t.grant.permit == nil {
		stopping, halted := getLatches()
		s.lock.Unlock()
		grant := s.pool.waitForPermit(stopping, halted)
		s.lock.Lock()
		t.grant = grant
	}
	t.endStart()
}

func (s *Scheduler) waitForPermit(halted latch) (grant permitGrant, isAcquired bool) {
	s.waiterCount++
	s.lock.Unlock()
	select {
	case grant, isAcquired = <-s.permits:
	case <-halted:
	}
	s.lock.Lock()
	s.waiterCount--
	return grant, isAcquired
}

// ReleasePermit returns false if the task had no permit.
func (t *Task) ReleasePermit() bool {
	if !t.hasPermit {
		return false
	}
	s := t.scheduler
	t.hasPermit = false
	if t.grant.permit != nil {
		s.busyTime.Add(s.pool.readClock() - t.grant.time)
	}
	hasUrgentSuccessor := s.waiterCount > 0 && wakeup.IsClosed(s.stopping) && !wakeup.IsClosed(s.halted)
	s.permits <- s.pool.releasePermit(t.grant, hasUrgentSuccessor)
	return true
}

// latch is a channel that can be opened again, by replacing it.
type latch chan struct{}

func (l *latch) setClosed(isClosed bool) {
	if wasClosed := wakeup.IsClosed(*l); isClosed && !wasClosed {
		close(*l)
	} else if wasClosed && !isClosed {
		*l = make(latch)
	}
}
