// Package heaplimit keeps the Go heap, which all builds on a node share, within its limit. While it is, nothing is
// measured. Beyond it, all threads are suspended, a heap scan charges each build for what it holds, and the one that holds most loses memory.
package heaplimit

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"allstop/internal/base/wakeup"
	"allstop/internal/language/interpreter/guard"
)

// suspensionTimeout bounds the wait for threads to reach a safe point. The values of the others are not measured.
const suspensionTimeout = time.Second

// A drain has ended once the heap has reached no new minimum in drainCheckCount checks.
const (
	drainCheckInterval = 250 * time.Millisecond
	drainCheckCount    = 8
)

// A heap scan waits for the memory of an ended build while that is closing, and for at least collectionTimeout.
const (
	collectionTimeout      = 5 * time.Second
	collectionPollInterval = 10 * time.Millisecond
)

// endTimeout bounds the wait for the end of a build that has failed for its memory, since its coordinator may be unreachable.
const endTimeout = 10 * time.Second

// Build is a build on the node, as a heap scan sees it.
type Build interface {
	// SuspendThreads keeps the threads at their next safe point, where they allocate nothing, until resume is called.
	SuspendThreads() (resume func())
	HasUnsuspendedThreads() bool
	// IsClosing reports whether the build has ended. It stays listed, with its memory, until its commands and their files are gone.
	IsClosing() bool
	// HasFailed reports whether BuildCharge.Fail has been called. The build holds its memory until the coordinator has its cut and ends it.
	HasFailed() bool
	// GetRequestedSize returns the largest allocation that waits for free heap memory.
	GetRequestedSize() int
	// MeasureMemory traverses values of up to about sizeLimit bytes, in the threads that are suspended.
	MeasureMemory(sizeLimit int) *BuildCharge
}

// Enforcer watches the heap of a node. Its methods are safe for concurrent use.
type Enforcer struct {
	listBuilds func() []Build
	// pressure wakes EnforceLimit. requestedSize is the largest allocation that has waited for it since.
	pressure      wakeup.Signal
	requestedSize atomic.Int64

	mu sync.Mutex
	// endedBuilds has a function for each ended build, which reports whether that has been collected.
	endedBuilds []func() bool
	lastEndTime time.Time
}

// NewEnforcer returns an enforcer for the builds that listBuilds returns.
func NewEnforcer(listBuilds func() []Build) *Enforcer {
	return &Enforcer{listBuilds: listBuilds, pressure: wakeup.NewSignal()}
}

// RequestMemory is called by a thread that waits for size bytes of free heap memory.
func (e *Enforcer) RequestMemory(size int) {
	if int64(size) > e.requestedSize.Load() {
		e.requestedSize.Store(int64(size))
	}
	e.pressure.NotifyReceiver()
}

// AddEndedBuild must precede the closing of a build. No heap scan finds its memory afterwards, so until isCollected
// returns true, other builds are failed only if their own charges exceed the limit.
func (e *Enforcer) AddEndedBuild(isCollected func() bool) {
	e.forgetCollectedBuilds()
	e.mu.Lock()
	defer e.mu.Unlock()
	e.endedBuilds, e.lastEndTime = append(e.endedBuilds, isCollected), time.Now()
}

func (e *Enforcer) forgetCollectedBuilds() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.endedBuilds = slices.DeleteFunc(e.endedBuilds, func(isCollected func() bool) bool { return isCollected() })
}

func (e *Enforcer) hasEndedBuilds() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return len(e.endedBuilds) > 0
}

func (e *Enforcer) expectsCollection() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return len(e.endedBuilds) > 0 && time.Since(e.lastEndTime) < collectionTimeout
}

// EnforceLimit runs until ctx ends. It has no timer: it wakes after each garbage collection, and when a thread asks.
func (e *Enforcer) EnforceLimit(ctx context.Context) {
	var watchCollection func(struct{})
	watchCollection = func(struct{}) {
		if e.pressure.NotifyReceiver(); ctx.Err() == nil {
			runtime.AddCleanup(new(*int), watchCollection, struct{}{})
		}
	}
	watchCollection(struct{}{})
	// checkedSize is the live size at the last heap scan, for as long as the heap stays over its limit.
	checkedSize := 0
	for {
		select {
		case <-ctx.Done():
			return
		case <-e.pressure:
		}
		limit, liveSize, requestedSize := guard.GetHeapLimit(), guard.GetLiveSize(), int(e.requestedSize.Swap(0))
		if checkedSize = min(checkedSize, liveSize); liveSize <= limit {
			checkedSize = 0
		}
		switch {
		case requestedSize > 0 && liveSize+requestedSize <= limit:
			runtime.GC()
		case requestedSize > 0 || liveSize > max(limit, checkedSize+limit/16):
			checkedSize = e.reclaimMemory()
		}
	}
}

// reclaimMemory fails threads or builds if the heap is over its limit. It returns the live size before that.
func (e *Enforcer) reclaimMemory() (liveSize int) {
	suspended := suspendedBuilds{}
	defer suspended.setBuilds(nil)
	builds, liveSize := e.collectGarbage(suspended)
	e.requestedSize.Store(0)
	limit, capacity := guard.GetHeapLimit(), guard.GetHeapCapacity()
	usedSize := liveSize
	for _, b := range builds {
		usedSize = max(usedSize, liveSize+b.GetRequestedSize())
	}
	if usedSize <= limit {
		return liveSize
	}
	charges, chargedSize := make([]*BuildCharge, len(builds)), 0
	for index, b := range builds {
		charges[index] = b.MeasureMemory(capacity)
		chargedSize += charges[index].Size
	}
	if e.hasEndedBuilds() && chargedSize <= limit {
		return liveSize
	}
	if findFloodingBuilds(charges) != nil {
		drainedSize := liveSize - waitForDrain(liveSize, limit-(usedSize-liveSize), capacity)
		if liveSize, usedSize = liveSize-drainedSize, usedSize-drainedSize; usedSize <= limit {
			return liveSize
		}
	}
	candidates := slices.DeleteFunc(builds, Build.HasFailed)
	for _, chosen := range selectFailureTargets(charges, usedSize, limit, capacity) {
		chosen.fail(chosen.size, limit)
	}
	if failed := slices.DeleteFunc(candidates, func(b Build) bool { return !b.HasFailed() }); len(failed) > 0 {
		e.awaitEnd(failed, suspended)
		e.collectGarbage(suspended)
	}
	return liveSize
}

// awaitEnd keeps all other builds suspended until those in failed are closing, or for endTimeout. The cut of a build
// takes further memory while the heap is over its limit, so the allocations of the others would come on top of that.
func (e *Enforcer) awaitEnd(failed []Build, suspended suspendedBuilds) {
	for deadline := time.Now().Add(endTimeout); time.Now().Before(deadline); time.Sleep(collectionPollInterval) {
		builds := slices.DeleteFunc(e.listBuilds(), Build.IsClosing)
		if !slices.ContainsFunc(failed, func(b Build) bool { return slices.Contains(builds, b) }) {
			return
		}
		suspended.setBuilds(slices.DeleteFunc(builds, Build.HasFailed))
	}
}

// suspendedBuilds maps builds to the functions that resume them.
type suspendedBuilds map[Build]func()

// setBuilds suspends builds, and resumes all others.
func (s suspendedBuilds) setBuilds(builds []Build) {
	for b, resume := range s {
		if !slices.Contains(builds, b) {
			resume()
			delete(s, b)
		}
	}
	for _, b := range builds {
		if s[b] == nil {
			s[b] = b.SuspendThreads()
		}
	}
}

// collectGarbage suspends all builds, and returns them with the live size. It repeats while ended builds keep the heap over its limit,
// because the others could take the whole limit in addition if they ran.
func (e *Enforcer) collectGarbage(suspended suspendedBuilds) ([]Build, int) {
	// Builds that end later are left to the next scan, so that a sequence of them cannot prolong this one without a bound.
	closing := slices.DeleteFunc(e.listBuilds(), func(b Build) bool { return !b.IsClosing() })
	for startTime := time.Now(); ; {
		builds := e.listBuilds()
		closing = slices.DeleteFunc(closing, func(b Build) bool { return !slices.Contains(builds, b) })
		builds = slices.DeleteFunc(builds, Build.IsClosing)
		suspended.setBuilds(builds)
		for deadline := time.Now().Add(suspensionTimeout); slices.ContainsFunc(builds, Build.HasUnsuspendedThreads) && time.Now().Before(deadline); {
			time.Sleep(time.Millisecond)
		}
		liveSize := guard.MeasureLiveSize()
		e.forgetCollectedBuilds()
		expectsRelease := len(closing) > 0 || e.expectsCollection() && time.Since(startTime) <= collectionTimeout
		if !expectsRelease || liveSize <= guard.GetHeapLimit() {
			return builds, liveSize
		}
		time.Sleep(collectionPollInterval)
	}
}

// waitForDrain lets event logs and links send what the suspended threads have produced, for as long as that shrinks
// the heap from liveSize and it stays between limit and capacity. It returns the new live size.
func waitForDrain(liveSize, limit, capacity int) int {
	for minSize, checkCount := liveSize, 0; checkCount < drainCheckCount && liveSize > limit/8*7 && liveSize <= capacity; checkCount++ {
		time.Sleep(drainCheckInterval)
		if liveSize = guard.MeasureLiveSize(); liveSize < minSize-minFailedThreadSize {
			minSize, checkCount = liveSize, -1
		}
	}
	return liveSize
}
