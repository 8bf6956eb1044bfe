package guard

import (
	"cmp"
	"fmt"
	"math"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"go.starlark.net/starlark"
)

// assumedMemorySize applies until SetMemorySize is called.
const assumedMemorySize = 16 << 30

var (
	memorySize atomic.Int64
	// claimedSize is what the long operations in progress may yet allocate.
	claimedSize atomic.Int64
	// isCollecting is set during a garbage collection that awaitCollection has started.
	isCollecting atomic.Bool
)

// SetMemorySize states the memory that the process may use, with its children. Garbage collection
// then keeps the process within half of it, unless GOMEMLIMIT is set.
func SetMemorySize(size int64) {
	memorySize.Store(size)
	if debug.SetMemoryLimit(-1) == math.MaxInt64 {
		debug.SetMemoryLimit(getMemorySize() / 2)
	}
}

func getMemorySize() int64 { return cmp.Or(memorySize.Load(), assumedMemorySize) }

// GetHeapLimit bounds the result of GetLiveSize.
func GetHeapLimit() int { return int(min(getMemorySize()/3, debug.SetMemoryLimit(-1)/4*3)) }

// GetHeapCapacity is what the heap may take with its garbage.
func GetHeapCapacity() int { return GetHeapLimit() / 3 * 4 }

// GetLiveSize returns the size of the goroutines' stacks, and of the objects that survived the last garbage collection.
func GetLiveSize() int { return readMetric("/gc/heap/live:bytes") + getStackSize() }

func getStackSize() int { return readMetric("/memory/classes/heap/stacks:bytes") }

// getHeapSize includes garbage.
func getHeapSize() int { return readMetric("/memory/classes/heap/objects:bytes") }

func readMetric(name string) int {
	samples := [1]metrics.Sample{{Name: name}}
	metrics.Read(samples[:])
	return int(samples[0].Value.Uint64())
}

// isLargeAllocation reports whether size could take the heap far past its limit between two garbage collections.
func isLargeAllocation(size int) bool { return size >= longOperationSize && size >= GetHeapLimit()/16 }

// claimHeap adds size to claimedSize if the heap has that much free memory. Otherwise it requests the memory.
func (m *Meter) claimHeap(size int) bool {
	if getHeapSize()+int(claimedSize.Add(int64(size))) <= GetHeapCapacity() {
		m.requestedSize.Store(0)
		return true
	}
	claimedSize.Add(-int64(size))
	if m.requestedSize.Store(int64(size)); m.NotifyPressure != nil {
		m.NotifyPressure()
	}
	return false
}

// awaitHeap returns once the heap has size free bytes. It polls meanwhile, so the thread can be stopped or failed.
func (m *Meter) awaitHeap(size int) error {
	defer m.requestedSize.Store(0)
	for !m.claimHeap(size) {
		if m.NotifyPressure == nil {
			return m.checkHeap(size)
		}
		time.Sleep(waitPollInterval)
		if err := m.observer.PollThread(); err != nil {
			return err
		}
	}
	claimedSize.Add(-int64(size))
	return nil
}

// isCollectionOverdue reports whether the heap exceeds its capacity, and has grown significantly since the last garbage collection.
func isCollectionOverdue() bool {
	return getHeapSize()+getStackSize() > max(GetHeapCapacity(), GetLiveSize()+GetHeapLimit()/16)
}

// awaitCollection polls until no garbage collection is overdue. Go limits its collector to half of the
// CPU time, and then lets goroutines allocate beyond GOMEMLIMIT for as long as a collection takes.
func (m *Meter) awaitCollection() error {
	for isCollectionOverdue() {
		if isCollecting.CompareAndSwap(false, true) {
			go func() {
				defer isCollecting.Store(false)
				runtime.GC()
			}()
		}
		time.Sleep(waitPollInterval)
		if err := m.observer.PollThread(); err != nil {
			return err
		}
	}
	return nil
}

// checkHeap is used if NotifyPressure is not set. It fails if the heap, with size more bytes, is so far over
// its limit that no other thread has been failed for it.
func (m *Meter) checkHeap(size int) error {
	// The live size may still include threads that have ended.
	m.operationSize = 0
	// Whether this collection happens depends on timing, so it counts as no step.
	liveSize := 0
	if _, err := m.awaitOperation(func() {}, func() (starlark.Value, error) { liveSize = m.measureLiveSize(); return starlark.None, nil }); err != nil {
		return err
	}
	if m.memory.isExceeded = liveSize+size > GetHeapLimit()/8*9; m.memory.isExceeded {
		return fmt.Errorf("the thread is allocating memory while its process holds more than the limit of %d bytes", GetHeapLimit())
	}
	return nil
}

// GetRequestedSize returns the size of the allocation that waits for free heap memory, or 0. Any goroutine may call it.
func (m *Meter) GetRequestedSize() int { return int(m.requestedSize.Load()) }
