package node

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"runtime"
	"slices"

	"allstop/internal/interpreter/guard"
	"allstop/internal/pb"
)

// All builds share the agent's heap. While that is within its limit, nothing is measured. Beyond it, the
// node suspends all threads, charges each build for what it holds, and takes memory from the one that holds most.

// minFailedThreadSize is the memory below which the failure of one thread is no remedy.
const minFailedThreadSize = 4 << 20

// enforceHeapLimit runs until ctx ends. It has no timer: it wakes after each garbage collection, and when a thread asks.
func (n *node) enforceHeapLimit(ctx context.Context) {
	var watchCollection func(struct{})
	watchCollection = func(struct{}) {
		if n.memoryPressure.NotifyReceiver(); ctx.Err() == nil {
			runtime.AddCleanup(new(*int), watchCollection, struct{}{})
		}
	}
	watchCollection(struct{}{})
	// checkedSize is the live size at the last census, for as long as the heap stays over its limit.
	checkedSize := 0
	for {
		select {
		case <-ctx.Done():
			return
		case <-n.memoryPressure:
		}
		limit, liveSize, requestedSize := guard.GetHeapLimit(), guard.GetLiveSize(), int(n.requestedMemory.Swap(0))
		if liveSize <= limit {
			checkedSize = 0
		}
		switch {
		case requestedSize > 0 && liveSize+requestedSize <= limit:
			runtime.GC()
		case requestedSize > 0 || liveSize > max(limit, checkedSize+limit/16):
			checkedSize = n.reclaimMemory()
		}
	}
}

// notifyMemoryPressure is called by the interpreter of t.
func (t *thread) notifyMemoryPressure() {
	n := t.build.node
	if size := int64(t.interpreter.GetRequestedSize()); size > n.requestedMemory.Load() {
		n.requestedMemory.Store(size)
	}
	n.memoryPressure.NotifyReceiver()
}

// reclaimMemory fails threads or builds if the heap is over its limit. It returns the live size before that.
func (n *node) reclaimMemory() (liveSize int) {
	builds := n.listBuilds()
	defer suspendBuilds(builds)()
	runtime.GC()
	n.requestedMemory.Store(0)
	liveSize, limit := guard.GetLiveSize(), guard.GetHeapLimit()
	requestedSize := 0
	for _, b := range builds {
		requestedSize = max(requestedSize, b.getRequestedSize())
	}
	if liveSize+requestedSize <= limit {
		return liveSize
	}
	charges := make([]*buildCharge, len(builds))
	for index, b := range builds {
		charges[index] = b.measureMemory(guard.GetHeapCapacity())
	}
	for _, verdict := range selectVictims(charges, liveSize+requestedSize, limit, guard.GetHeapCapacity()) {
		verdict.build.runLocked(func() { verdict.apply(limit) })
	}
	return liveSize
}

// buildCharge is the memory that one build holds on the node.
type buildCharge struct {
	build *build
	// size is the total. stateSize is the part of the shards.
	size, stateSize, threadCount int
	// threads lists those whose failure would be a remedy, or whose allocations may be.
	threads []threadCharge
}

type threadCharge struct {
	thread              *thread
	size, allocatedSize int
	// hasFailed is set if the thread has failed already, and a debugger keeps it from ending.
	hasFailed bool
}

// victim is a thread to fail, or a whole build if thread is nil.
type victim struct {
	*buildCharge
	thread *thread
	size   int
}

// selectVictims takes from the largest charge, again and again, until usedSize is safely within limit. It
// prefers a thread to its build. Beyond capacity the agent itself is at risk.
func selectVictims(charges []*buildCharge, usedSize, limit, capacity int) (victims []victim) {
	isCritical, chargedSize := usedSize > capacity, 0
	for _, charge := range charges {
		chargedSize += charge.size
	}
	// What no census finds belongs to the agent, or to builtins and loops that iterate over temporary values.
	if isUnexplained := chargedSize < usedSize/3; isUnexplained && !isCritical {
		return nil
	} else if isUnexplained {
		for _, charge := range charges {
			for index := range charge.threads {
				guessedSize := min(charge.threads[index].allocatedSize, usedSize)
				charge.threads[index].size += guessedSize
				charge.size += guessedSize
			}
		}
	}
	for _, charge := range charges {
		slices.SortFunc(charge.threads, func(a, b threadCharge) int { return b.size - a.size })
	}
	firstSize := 0
	for charges = slices.Clone(charges); usedSize > limit/8*7 && len(charges) > 0; {
		largest := slices.MaxFunc(charges, func(a, b *buildCharge) int { return a.size - b.size })
		// Charges are estimates, so a far smaller build is judged only after the memory of the first is free.
		if firstSize = cmp.Or(firstSize, largest.size); largest.size < max(firstSize/2, minFailedThreadSize) {
			break
		}
		freedSize := largest.size
		if thread, found := largest.takeThread(); found && (!thread.hasFailed || !isCritical) {
			if freedSize = thread.size; !thread.hasFailed {
				victims = append(victims, victim{largest, thread.thread, thread.size})
			}
		} else {
			victims = append(victims, victim{largest, nil, largest.size})
		}
		usedSize, largest.size = usedSize-freedSize, largest.size-freedSize
	}
	return victims
}

// takeThread removes the largest thread from c, if large threads hold at least half of it.
func (c *buildCharge) takeThread() (largest threadCharge, found bool) {
	totalSize := 0
	for _, thread := range c.threads {
		if thread.size >= minFailedThreadSize {
			totalSize += thread.size
		}
	}
	if totalSize < c.size/2 {
		return largest, false
	}
	largest, c.threads = c.threads[0], c.threads[1:]
	return largest, true
}

func (v victim) apply(limit int) {
	b, t := v.build, v.thread
	if b.suspension.isPermanent {
		return
	}
	memoryFailureCount.Inc()
	if t == nil {
		b.suspension.isPermanent = true
		b.link.failBuild(fmt.Errorf("the build holds about %d bytes of memory, the most of any build, while the node holds more than the limit of %d bytes; "+
			"it has %d threads there, and %d bytes of pending messages, arguments and records", v.size, limit, v.threadCount, v.stateSize))
		return
	}
	slog.Warn("failing a thread for its memory", "build", b.id, "thread", t.id, "size", v.size, "limit", limit)
	t.hasExceededMemory = true
	t.memoryError = fmt.Errorf("the thread needs about %d bytes of memory, the most in the build that holds most, while its process holds more than the limit of %d bytes",
		v.size, limit)
	t.wakeIfRunnable()
}

func (t *thread) hasFailed() bool {
	return t.hasExceededMemory || t.activity == pb.Activity_ACTIVITY_FAILED
}
