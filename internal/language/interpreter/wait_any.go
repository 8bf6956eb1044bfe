package interpreter

import (
	"fmt"
	"slices"

	"go.starlark.net/starlark"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/language/interpreter/value"
)

// A program usually calls wait_any_thread in a loop, on a collection that changes by a thread or two.
// The host keeps the previous argument, and a request holds only the difference.

func waitAnyThread(t *Thread, c call) (starlark.Value, error) {
	var threads starlark.Value
	if err := c.unpackArguments("threads", &threads); err != nil {
		return nil, err
	}
	request := t.findWaitChanges(threads)
	if request == nil {
		var err error
		if request, err = t.newWaitRequest(threads); err != nil {
			return nil, err
		}
	}
	if count := starlark.Len(threads); count == 0 || count > limits.LiveThreadCount {
		return nil, fmt.Errorf("threads has %d elements; expected 1 to %d", count, limits.LiveThreadCount)
	}
	outcome, err := t.callHost(&pb.Request{Kind: &pb.Request_WaitAny{WaitAny: request}})
	return value.NewThread(outcome.GetThread()), err
}

// newWaitRequest reads all of threads.
func (t *Thread) newWaitRequest(threads starlark.Value) (*pb.WaitAnyRequest, error) {
	_, isSequence := threads.(starlark.Indexable)
	if dict, isDict := threads.(*starlark.Dict); isDict {
		threads = starlark.Tuple(dict.Keys())
	}
	refs, err := convertElements("threads", threads, convertThread)
	if t.awaitedThreads = nil; isSequence {
		for _, ref := range refs {
			t.awaitedThreads = append(t.awaitedThreads, value.NewThread(ref))
		}
	}
	return &pb.WaitAnyRequest{Threads: refs}, err
}

// findWaitChanges returns nil if the difference from the previous argument is not known, or is not made of threads.
func (t *Thread) findWaitChanges(threads starlark.Value) *pb.WaitAnyRequest {
	switch threads := threads.(type) {
	case *starlark.Dict, *starlark.Set:
		changes, isComplete := t.meter.TakeKeyChanges(threads)
		added, addedErr := convertElements("", starlark.Tuple(changes.Added), convertThread)
		removed, removedErr := convertElements("", starlark.Tuple(changes.Removed), convertThread)
		if !isComplete || t.awaitedThreads != nil || addedErr != nil || removedErr != nil {
			return nil
		}
		request := &pb.WaitAnyRequest{IsChange: true, Threads: added}
		for _, ref := range removed {
			request.RemovedIds = append(request.RemovedIds, ref.Id)
		}
		return request
	case *starlark.List:
		return t.compareList(threads)
	case starlark.Tuple:
		return t.compareList(starlark.NewList(threads))
	}
	return nil
}

// compareList takes a few nanoseconds for each element, like the removal of one from a list. The
// difference is minimal if elements were removed anywhere and added at the end.
func (t *Thread) compareList(threads *starlark.List) *pb.WaitAnyRequest {
	if t.awaitedThreads == nil {
		return nil
	}
	request := &pb.WaitAnyRequest{IsChange: true}
	previous, length := t.awaitedThreads, threads.Len()
	keptCount := 0
	for _, awaited := range previous {
		if keptCount < length {
			if thread, _ := threads.Index(keptCount).(value.Thread); thread == awaited {
				previous[keptCount] = awaited
				keptCount++
				continue
			}
		}
		request.RemovedIds = append(request.RemovedIds, awaited.ID)
	}
	t.awaitedThreads = slices.Grow(previous[:keptCount], length-keptCount)
	for index := keptCount; index < length; index++ {
		thread, isThread := threads.Index(index).(value.Thread)
		if !isThread {
			return nil
		}
		t.awaitedThreads, request.Threads = append(t.awaitedThreads, thread), append(request.Threads, thread.GetRef())
	}
	return request
}
