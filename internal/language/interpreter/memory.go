package interpreter

import (
	"errors"
	"maps"
	"slices"

	"allstop/internal/base/pb"
	"allstop/internal/language/interpreter/guard"
)

// frameSize approximates the Go stack of one Starlark call.
const frameSize = 1500

var errSizeLimit = errors.New("the size limit is reached")

// HeapScan measures the values of one program and of its threads, each of them once.
type HeapScan struct {
	counter guard.SizeCounter
	// sizeLimit ends the traversals, which themselves take time and memory.
	sizeLimit int
}

// NewHeapScan returns a heap scan, and the size of the program's globals. It measures up to about sizeLimit bytes in all.
func (p *Program) NewHeapScan(sizeLimit int) (scan *HeapScan, globalSize int) {
	scan = &HeapScan{sizeLimit: sizeLimit}
	for _, loaded := range p.modules {
		_ = scan.counter.AddValues(slices.Collect(maps.Values(loaded.globals)), scan.checkSize)
	}
	_ = scan.counter.AddValues(p.loaderMeter.ListRetainedArrays(), scan.checkSize)
	return scan, scan.counter.Size
}

func (c *HeapScan) checkSize(size int) error {
	if size > c.sizeLimit {
		return errSizeLimit
	}
	return nil
}

// MeasureThread returns the memory that t holds, and what its unfinished operation may hold in addition.
// It is valid when AnswerQuery is.
func (c *HeapScan) MeasureThread(t *Thread) (heldSize, allocatedSize int) {
	t.meter.WaitForOperation()
	roots, previousSize := t.meter.ListRoots(), c.counter.Size
	for _, frame := range t.unwoundFrames {
		roots = frame.AppendValues(roots)
	}
	_ = c.counter.AddValues(roots, c.checkSize)
	return c.counter.Size - previousSize + t.meter.GetBufferSize() + estimateRequestSize(t.request) + frameSize*t.meter.Thread.CallStackDepth(), t.meter.GetAllocatedSize()
}

// estimateRequestSize returns the memory of request, which may be nil, apart from what it shares with the thread's values.
func estimateRequestSize(request *pb.Request) int {
	// A message of many short fields takes about twice its encoded size.
	if command := request.GetCommand(); command != nil {
		return 2 * command.SizeVT()
	}
	return request.SizeVT() - len(request.GetWriteArtifact())
}

// DelegateHeapLimit makes the thread call notifyPressure when the heap is over its limit, or has no room
// for an allocation, instead of failing. The host then measures its threads and chooses one for FailExecution.
func (t *Thread) DelegateHeapLimit(notifyPressure func()) { t.meter.NotifyPressure = notifyPressure }

// GetRequestedSize returns the size of the allocation that waits for free heap memory, or 0. Any goroutine may call it.
func (t *Thread) GetRequestedSize() int { return t.meter.GetRequestedSize() }

// GetAnnouncedSize returns the size of the large value for whose creation the thread has yielded, or 0.
func (t *Thread) GetAnnouncedSize() int { return t.meter.GetAnnouncedSize() }

// FailExecution makes the thread fail for its memory with err, as soon as the pending method of Host
// returns. Only that method may call it.
func (t *Thread) FailExecution(err error) {
	t.failure = err
	t.meter.MarkMemoryExceeded()
}
