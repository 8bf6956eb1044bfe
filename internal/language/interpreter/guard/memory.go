package guard

import (
	"fmt"
	"maps"
	"runtime/debug"
	"slices"
	"time"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"

	"allstop/internal/base/limits"
	"allstop/internal/language/interpreter/value"
)

const (
	// heapCheckInterval is the estimated allocation between two readings of the heap size.
	heapCheckInterval = 16 << 20
	// exemptSize is the memory that an execution without NotifyPressure may hold even when the heap is over its limit.
	exemptSize = 4 << 20
)

// memoryAudit decides when to measure the memory that a thread can reach.
type memoryAudit struct {
	// uncheckedSize is the estimated allocation since the heap size was read.
	uncheckedSize int
	pollTime      time.Time
	// remainingBudget is the estimated allocation that remains until the next traversal is due.
	remainingBudget int
	// pendingSize is nonzero while an audit waits for the end of a short statement. It is the
	// largest estimated allocation between two polls in that time.
	pendingSize int
	isAuditing  bool
	// isExceeded is set once the thread has failed for its memory.
	isExceeded bool
	// elements are those of the unfinished comprehensions, each of which begins at one of starts.
	elements []starlark.Value
	starts   []int
	// dicts holds the results of the unfinished dict comprehensions, innermost last.
	dicts []*starlark.Dict
	// iterables holds the operands of the unfinished loops, innermost last.
	iterables []starlark.Value
	// sortSize is the size of the arrays of the unfinished calls of sorted.
	sortSize int
	// pendingResult is the argument of ChargeResult while that runs.
	pendingResult starlark.String
	// bufferSize is the sum of ChargeBuffer since ReleaseBuffer.
	bufferSize int
	texts      arrayTracker[byte]
	tuples     arrayTracker[starlark.Value]
}

func (a *memoryAudit) beginComprehension() { a.starts = append(a.starts, len(a.elements)) }

func (a *memoryAudit) addElements(elements ...starlark.Value) error {
	a.elements = append(a.elements, elements...)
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

// trackAllocation audits the thread when that is due, unless it is inside a short statement.
func (m *Meter) trackAllocation(estimatedAllocation int) error {
	audit := &m.memory
	// Counting a byte for each nanosecond covers the operations that have no hook.
	now := time.Now()
	if !audit.pollTime.IsZero() {
		audit.uncheckedSize += int(min(now.Sub(audit.pollTime), time.Second/4))
	}
	audit.pollTime = now
	if audit.uncheckedSize += estimatedAllocation; audit.uncheckedSize < heapCheckInterval {
		return nil
	}
	if audit.pendingSize = max(audit.pendingSize, estimatedAllocation, 1); !m.CanSuspend() {
		return nil
	}
	return m.auditMemory()
}

// auditMemory fails if the thread holds too much memory. While the whole heap is within the limit of
// one thread, which is the usual case, it traverses nothing.
func (m *Meter) auditMemory() error {
	audit := &m.memory
	estimatedAllocation := audit.pendingSize
	audit.remainingBudget -= audit.uncheckedSize
	audit.uncheckedSize, audit.pendingSize, audit.isAuditing = 0, 0, true
	defer func() { audit.isAuditing = false }()
	if err := m.awaitCollection(); err != nil {
		return err
	}
	isHeapFull := GetLiveSize() > GetHeapLimit()
	if isHeapFull && m.NotifyPressure != nil {
		m.NotifyPressure()
		isHeapFull = false
	}
	if !isHeapFull && (m.IgnoresThreadLimit() || audit.remainingBudget > 0 || getHeapSize() < limits.ThreadMemory) {
		return nil
	}
	size, err := m.measureReachable()
	if err != nil {
		return err
	}
	audit.remainingBudget = max(limits.ThreadMemory-size, limits.ThreadMemory/4)
	// The heap limit covers what the limit of a thread cannot: operands of unfinished expressions,
	// and many threads that each stay within theirs.
	if !isHeapFull || max(size, estimatedAllocation) < exemptSize {
		return nil
	}
	return m.checkHeap(0)
}

// ChargeResult is ChargeBytes for the result of a builtin, which ListRoots finds during the poll.
func (m *Meter) ChargeResult(result starlark.String) error {
	m.memory.pendingResult = result
	defer func() { m.memory.pendingResult = "" }()
	m.TrackText(result)
	return m.ChargeBytes(len(result))
}

// ChargeBuffer implements value.Meter.
func (m *Meter) ChargeBuffer(size int) error {
	m.memory.bufferSize += size
	return m.ChargeBytes(size)
}

// ReleaseBuffer implements value.Meter.
func (m *Meter) ReleaseBuffer() { m.memory.bufferSize = 0 }

// GetBufferSize returns the size of the unfinished result of a builtin, which ListRoots does not find.
func (m *Meter) GetBufferSize() int {
	return m.memory.bufferSize + m.memory.sortSize + m.deferred.Load().getSize()
}

// MarkMemoryExceeded notes that the execution fails for its memory.
func (m *Meter) MarkMemoryExceeded() { m.memory.isExceeded = true }

// HasExceededMemory reports whether the execution has failed for its memory.
func (m *Meter) HasExceededMemory() bool { return m.memory.isExceeded }

// GetAllocatedSize returns the size that the last operation has reserved, which estimates an unfinished result that
// ListRoots does not find. It is 0 between statements and in a call of the host.
func (m *Meter) GetAllocatedSize() int { return m.operationSize }

// GetAnnouncedSize returns the size of the large value that the execution creates after the present poll, or 0.
func (m *Meter) GetAnnouncedSize() int { return m.announcedSize }

// ReleaseMemory drops the values of an execution that has ended. If they exceeded a limit, it
// returns their memory to the operating system, which an idle process would take minutes to do.
func (m *Meter) ReleaseMemory() {
	m.retainedFrames, m.memory.elements, m.memory.dicts, m.operand.value = nil, nil, nil, nil
	m.keyChanges, m.memory.texts, m.memory.tuples = KeyChanges{}, arrayTracker[byte]{}, arrayTracker[starlark.Value]{}
	m.deferred.Store(nil)
	if m.memory.isExceeded {
		go debug.FreeOSMemory()
	}
}

// ListRoots returns the variables, operands, unfinished loops and comprehensions of the execution, and the
// strings and tuples that parts of them keep in memory. A garbage collection must precede it.
func (m *Meter) ListRoots() []starlark.Value {
	roots := append(append(m.listVariables(), m.memory.pendingResult), m.ListRetainedArrays()...)
	// These include the frames of functions that have returned since ReleaseFrames.
	for _, retained := range m.retainedFrames {
		if frame := retained.restoreFrame(syntax.Position{}, 0); frame.Function != nil {
			roots = frame.appendOperands(frame.AppendValues(roots))
		}
	}
	for _, dict := range m.memory.dicts {
		roots = append(roots, dict)
	}
	return appendOperand(roots, m.operand.value)
}

func (m *Meter) listVariables() (roots []starlark.Value) {
	for depth := range m.Thread.CallStackDepth() {
		if frame, isFunction := m.GetFrame(depth); isFunction {
			roots = frame.AppendValues(roots)
			if frame.Function.Name() == "<toplevel>" {
				roots = slices.AppendSeq(roots, maps.Values(frame.Function.Globals()))
			}
		}
	}
	return append(append(roots, m.memory.iterables...), starlark.Tuple(m.memory.elements))
}

func (m *Meter) measureReachable() (int, error) {
	var counter SizeCounter
	visitCount := 0
	err := counter.AddValues(m.listVariables(), func(totalSize int) error {
		if totalSize > limits.ThreadMemory && !m.IgnoresThreadLimit() {
			m.memory.isExceeded = true
			return fmt.Errorf("the thread holds at least %d bytes of memory, which exceeds the limit of %d", totalSize, limits.ThreadMemory)
		}
		if visitCount++; visitCount%pollSteps == 0 {
			return m.observer.PollThread()
		}
		return nil
	})
	return counter.Size, err
}
