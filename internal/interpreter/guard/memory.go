package guard

import (
	"fmt"
	"maps"
	"math"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"unsafe"

	"go.starlark.net/starlark"

	"allstop/internal/interpreter/value"
	"allstop/internal/limits"
)

const (
	// minimumAuditInterval is the estimated allocation between two readings of the heap size.
	minimumAuditInterval = 32 << 20
	// sharedTextSize is the size from which an audit recognizes the same string twice.
	sharedTextSize = 64
	// defaultHeapLimit applies to a process without GOMEMLIMIT.
	defaultHeapLimit = 8 * limits.ThreadMemory
)

// memoryAudit decides when to measure the memory that a thread can reach.
type memoryAudit struct {
	// allowance is the estimated allocation that remains until the next audit.
	allowance int
	// elements are those of the unfinished comprehensions, each of which begins at one of starts.
	elements []starlark.Value
	starts   []int
}

func (a *memoryAudit) beginComprehension() { a.starts = append(a.starts, len(a.elements)) }

func (a *memoryAudit) addElement(v starlark.Value) error {
	a.elements = append(a.elements, v)
	return checkObjectSize((len(a.elements) - a.starts[len(a.starts)-1]) * value.ElementSize)
}

func (a *memoryAudit) endComprehension() {
	const retainedCapacity = 64
	last := len(a.starts) - 1
	a.elements, a.starts = slices.Delete(a.elements, a.starts[last], len(a.elements)), a.starts[:last]
	if last == 0 && cap(a.elements) > retainedCapacity {
		a.elements = nil
	}
}

func readMetric(name string) int {
	samples := [1]metrics.Sample{{Name: name}}
	metrics.Read(samples[:])
	return int(samples[0].Value.Uint64())
}

// auditMemory fails if the thread holds too much memory. While the whole heap is within the limit of
// one thread, which is the usual case, it traverses nothing.
func (m *Meter) auditMemory(estimatedAllocation int) error {
	if m.memory.allowance -= estimatedAllocation; m.memory.allowance > 0 {
		return nil
	}
	if heapSize := readMetric("/memory/classes/heap/objects:bytes"); heapSize < limits.ThreadMemory {
		m.memory.allowance = minimumAuditInterval
		return nil
	}
	size, err := m.measureReachable()
	if err != nil {
		return err
	}
	m.memory.allowance = max(limits.ThreadMemory-size, limits.ThreadMemory/4)
	// The heap limit covers what no audit sees: operands of unfinished expressions, and many
	// threads that are each within their limit. It spares the threads that hold little.
	heapLimit := debug.SetMemoryLimit(-1)
	if heapLimit == math.MaxInt64 {
		heapLimit = defaultHeapLimit
	}
	if liveSize := readMetric("/gc/heap/live:bytes"); int64(liveSize) > heapLimit && max(size, estimatedAllocation) > minimumAuditInterval/8 {
		return fmt.Errorf("the thread is allocating memory while the process holds %d bytes, which exceeds the limit of %d", liveSize, heapLimit)
	}
	return nil
}

func (m *Meter) measureReachable() (int, error) {
	var roots []starlark.Value
	for depth := range m.Thread.CallStackDepth() {
		if frame, isFunction := m.GetFrame(depth); isFunction {
			roots = frame.AppendValues(roots)
			if frame.Function.Name() == "<toplevel>" {
				roots = slices.AppendSeq(roots, maps.Values(frame.Function.Globals()))
			}
		}
	}
	roots = append(roots, starlark.Tuple(m.memory.elements))
	// A string counts once together with its suffixes, which share its memory.
	textSizes := map[*byte]int{}
	totalSize, visitCount := 0, 0
	err := VisitReachable(roots, func(v starlark.Value, isRepeated bool) error {
		if text, _ := value.GetText(v); len(text) >= sharedTextSize {
			end := unsafe.StringData(text[len(text)-1:])
			if knownSize := textSizes[end]; len(text) > knownSize {
				textSizes[end] = len(text)
				totalSize += len(text) - knownSize
			}
		} else if !isRepeated {
			totalSize += value.GetShallowSize(v)
		}
		if totalSize > limits.ThreadMemory {
			return fmt.Errorf("the thread holds at least %d bytes of memory, which exceeds the limit of %d", totalSize, limits.ThreadMemory)
		}
		if visitCount++; visitCount%pollSteps == 0 {
			return m.observer.Poll()
		}
		return nil
	})
	return totalSize, err
}
