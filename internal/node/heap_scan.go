package node

import (
	"fmt"
	"log/slog"

	"allstop/internal/base/pb"
	"allstop/internal/language/interpreter"
	"allstop/internal/node/heaplimit"
	"allstop/internal/node/scheduler"
)

// This file implements heaplimit.Build.

const (
	// threadOverhead approximates the records of a thread, and goroutineOverhead its stack and interpreter.
	threadOverhead    = 1 << 10
	goroutineOverhead = 10 << 10
)

// suspension keeps the threads of a build from running, and so from allocating.
type suspension struct {
	// resumed is nil unless the node is measuring the threads' memory, and closes afterwards.
	resumed chan struct{}
	// replayCount is the number of threads in awaitResumption.
	replayCount int
	// isPermanent is set once the build has failed for its memory.
	isPermanent bool
}

func (b *build) SuspendThreads() (resume func()) {
	resumed := make(chan struct{})
	b.runLocked(func() {
		// The next request for messages builds their index again, so that fails no build.
		b.suspension.resumed, b.pendingMessages = resumed, nil
		b.updateShardAdmission()
	})
	return func() {
		b.Lock()
		defer b.Unlock()
		b.suspension.resumed = nil
		b.updateShardAdmission()
		b.scheduler.RetryDeferredTasks()
		close(resumed)
	}
}

func (b *build) HasUnsuspendedThreads() (found bool) {
	b.runLocked(func() { found = b.scheduler.CountActiveTasks() > b.suspension.replayCount })
	return found
}

func (b *build) IsClosing() bool {
	b.Lock()
	defer b.Unlock()
	return b.isClosed
}

func (b *build) HasFailed() (hasFailed bool) {
	b.runLocked(func() { hasFailed = b.suspension.isPermanent })
	return hasFailed
}

// awaitResumption suspends a thread that must stay active for the gate, if its build is suspended.
func (t *threadRun) awaitResumption() {
	b := t.build
	for b.suspension.resumed != nil {
		t.isReplaySuspended = true
		b.suspension.replayCount++
		b.Unlock()
		b.awaitHeapScan()
		b.Lock()
		t.isReplaySuspended = false
		b.suspension.replayCount--
	}
}

// awaitHeapScan returns once the heap scan in progress, if any, has ended. It is called without the lock.
func (b *build) awaitHeapScan() {
	var resumed chan struct{}
	if b.runLocked(func() { resumed = b.suspension.resumed }); resumed != nil {
		<-resumed
	}
}

func (b *build) GetRequestedSize() (size int) {
	b.runLocked(func() {
		for _, t := range b.threads {
			size = max(size, t.getRequestedSize())
		}
	})
	return size
}

// getRequestedSize returns 0 unless the thread will run, and so allocate, when the suspension ends.
func (t *thread) getRequestedSize() int {
	if t.interpreter == nil || t.build.suspension.isPermanent || !t.isReplaySuspended && !t.isAdmittedByGate() {
		return 0
	}
	return t.interpreter.GetRequestedSize()
}

// MeasureMemory traverses the values without the lock, so that a stop does not wait for it.
func (b *build) MeasureMemory(sizeLimit int) *heaplimit.BuildCharge {
	charge := &heaplimit.BuildCharge{}
	var stateSize, threadCount int
	var program *interpreter.Program
	threads := map[*thread]heaplimit.ThreadCharge{}
	b.runLocked(func() {
		program, stateSize, threadCount = b.program, b.shards.estimateMemory(), len(b.threads)
		charge.Size += b.workspace.EstimateMemory() + b.source.SizeVT() + b.breakpoints.SizeVT()
		for _, t := range b.threads {
			charge.Size += threadOverhead + goroutineOverhead*toCount(t.task.HasStarted())
			if t.interpreter == nil || t.task.GetStatus() == scheduler.Active && !t.isReplaySuspended {
				continue
			}
			t.queryCount++
			measured := heaplimit.ThreadCharge{Size: t.getRequestedSize() + t.loadedSize}
			if !t.hasExceededMemory && t.activity != pb.Activity_ACTIVITY_FAILED {
				measured.Fail = t.failForMemory
			}
			if threads[t] = measured; t.job != nil {
				stateSize += t.job.GetOutputSize()
			}
		}
	})
	charge.Fail = func(size, limit int) {
		b.applyMemoryFailure(func() {
			b.suspension.isPermanent = true
			b.link.failBuild(fmt.Errorf("the build holds about %d bytes of memory, the most of any build, while the node holds more than the limit of %d bytes; "+
				"it has %d threads there, and %d bytes of pending messages, arguments and records", size, limit, threadCount, stateSize))
		})
	}
	charge.PendingSize = stateSize
	if charge.Size += stateSize; program == nil {
		return charge
	}
	scan, globalSize := program.NewHeapScan(sizeLimit)
	charge.Size += globalSize
	for t, measured := range threads {
		t.queryMutex.Lock()
		heldSize, allocatedSize := scan.MeasureThread(t.interpreter)
		t.queryMutex.Unlock()
		measured.Size, measured.AllocatedSize = measured.Size+heldSize, allocatedSize
		charge.AddThread(measured)
	}
	b.Lock()
	defer b.Unlock()
	for t := range threads {
		t.endQuery()
	}
	return charge
}

func (t *thread) failForMemory(size, limit int) {
	t.build.applyMemoryFailure(func() {
		slog.Warn("failing a thread for its memory", "build", t.build.id, "thread", t.id, "size", size, "limit", limit)
		t.hasExceededMemory = true
		t.memoryError = fmt.Errorf("the thread needs about %d bytes of memory, the most in the build that holds most, "+
			"while its process holds more than the limit of %d bytes", size, limit)
		t.wakeIfRunnable()
	})
}

// applyMemoryFailure calls fail with the lock held, unless the whole build has failed already.
func (b *build) applyMemoryFailure(fail func()) {
	b.runLocked(func() {
		if !b.suspension.isPermanent {
			memoryFailureCount.Inc()
			fail()
		}
	})
}
