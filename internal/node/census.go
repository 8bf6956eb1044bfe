package node

import (
	"time"

	"allstop/internal/interpreter"
	"allstop/internal/node/scheduler"
)

const (
	// threadOverhead approximates the records of a thread, and goroutineOverhead its stack and interpreter.
	threadOverhead    = 1 << 10
	goroutineOverhead = 10 << 10
	// suspensionTimeout bounds the wait for threads to reach a safe point. The values of the others are not measured.
	suspensionTimeout = time.Second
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

// suspendBuilds keeps all threads of builds at safe points, where they allocate nothing, until resume is
// called. A stop does not wait for that.
func suspendBuilds(builds []*build) (resume func()) {
	resumed := make(chan struct{})
	for _, b := range builds {
		b.runLocked(func() { b.suspension.resumed = resumed })
	}
	deadline := time.Now().Add(suspensionTimeout)
	for _, b := range builds {
		for b.hasUnsuspendedThreads() && time.Now().Before(deadline) {
			time.Sleep(time.Millisecond)
		}
	}
	return func() {
		for _, b := range builds {
			b.runLocked(func() {
				b.suspension.resumed = nil
				b.scheduler.RetryDeferredTasks()
			})
		}
		close(resumed)
	}
}

func (b *build) hasUnsuspendedThreads() (found bool) {
	b.runLocked(func() { found = b.scheduler.CountActiveTasks() > b.suspension.replayCount })
	return found
}

// awaitResumption suspends a thread that must stay active for the gate, if its build is suspended.
func (t *thread) awaitResumption() {
	b := t.build
	for b.suspension.resumed != nil {
		resumed := b.suspension.resumed
		t.isReplaySuspended = true
		b.suspension.replayCount++
		b.Unlock()
		<-resumed
		b.Lock()
		t.isReplaySuspended = false
		b.suspension.replayCount--
	}
}

// getRequestedSize returns the largest allocation that waits for room in the heap.
func (b *build) getRequestedSize() (size int) {
	b.runLocked(func() {
		for _, t := range b.threads {
			if t.interpreter != nil && t.isAboutToRun() {
				size = max(size, t.interpreter.GetRequestedSize())
			}
		}
	})
	return size
}

// isAboutToRun reports whether a thread of a suspended build would run otherwise.
func (t *thread) isAboutToRun() bool {
	return !t.build.suspension.isPermanent && (t.isReplaySuspended || t.isAdmittedByGate())
}

// measureMemory charges a suspended build, for values of up to about sizeLimit bytes. It traverses them without the lock.
func (b *build) measureMemory(sizeLimit int) *buildCharge {
	charge := &buildCharge{build: b}
	var program *interpreter.Program
	var threads []threadCharge
	b.runLocked(func() {
		charge.stateSize = b.shards.estimateMemory()
		program, charge.threadCount = b.program, len(b.threads)
		for _, t := range b.threads {
			charge.size += threadOverhead + goroutineOverhead*toCount(t.task.HasStarted())
			if t.interpreter == nil || t.task.GetStatus() == scheduler.Active && !t.isReplaySuspended {
				continue
			}
			t.queryCount++
			measured := threadCharge{thread: t, hasFailed: t.hasFailed()}
			if t.isAboutToRun() {
				measured.size = t.interpreter.GetRequestedSize()
			}
			if t.job != nil {
				charge.stateSize += t.job.GetOutputSize()
			}
			threads = append(threads, measured)
		}
	})
	if charge.size += charge.stateSize; program == nil {
		return charge
	}
	census, globalSize := program.NewMemoryCensus(sizeLimit)
	charge.size += globalSize
	for _, measured := range threads {
		t := measured.thread
		t.queryMutex.Lock()
		heldSize, allocatedSize := census.MeasureThread(t.interpreter)
		t.queryMutex.Unlock()
		measured.size, measured.allocatedSize = measured.size+heldSize, allocatedSize
		if charge.size += measured.size; max(measured.size, allocatedSize) >= minFailedThreadSize {
			charge.threads = append(charge.threads, measured)
		}
	}
	b.Lock()
	defer b.Unlock()
	for _, measured := range threads {
		measured.thread.endQuery()
	}
	return charge
}
