package coordinator

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"allstop/internal/pb"
)

// DescribeBuild returns what record alone reports about a build.
func DescribeBuild(record *pb.BuildRecord) *pb.BuildStatus {
	return describeBuild(record, record.End)
}

func describeBuild(record *pb.BuildRecord, end *pb.BuildEnd) *pb.BuildStatus {
	return &pb.BuildStatus{
		Build: record.Id, Name: record.Name, Owner: record.Owner, SubmitTimeUnixMs: record.SubmitTimeUnixMs, Coordinator: record.Coordinator,
		State: cmp.Or(end.GetState(), pb.BuildState_BUILD_STATE_RUNNING), End: end, EndedThreadCount: end.GetThreadCount(),
	}
}

// GetStatus returns the present status of the build.
func (c *Coordinator) GetStatus() *pb.BuildStatus {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.getStatusLocked()
}

func (c *Coordinator) getStatusLocked() *pb.BuildStatus {
	debugState := c.debug.GetStateLocked()
	result := describeBuild(c.record, c.end)
	result.NodeCount, result.FailedThreadCount = uint32(len(c.members)), uint32(len(c.threads.failures))
	if c.end != nil {
		return result
	}
	result.LiveThreadCount, result.EndedThreadCount = uint32(len(c.threads.locations)), uint64(len(c.threads.ended))
	result.Debuggers = debugState.Debuggers
	result.WaitingReason = cmp.Or(c.waitingReason, debugState.WaitingReason)
	switch {
	case debugState.Stopped:
		result.State, result.Epoch = pb.BuildState_BUILD_STATE_STOPPED, debugState.Epoch
		result.StoppedBy, result.StopTimeUnixMs = debugState.StoppedBy, debugState.StopTime.UnixMilli()
	case result.WaitingReason == "" && c.pendingEnd == nil && c.threads.isQuiescent():
		result.WaitingReason = fmt.Sprintf("no thread can make progress; `allstop pause b-%[1]d` and `allstop inspect b-%[1]d` show why", c.record.Id)
	}
	return result
}

// IsStopped reports whether a stop is published.
func (c *Coordinator) IsStopped() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.debug.IsStoppedLocked()
}

func (c *Coordinator) setWaitingReason(reason string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.waitingReason = reason
}

// ListThreads returns the threads last known to be alive, sorted by id.
func (c *Coordinator) ListThreads() *pb.ThreadList {
	list := &pb.ThreadList{}
	c.mu.Lock()
	for _, entry := range c.threads.shards {
		list.Threads = slices.AppendSeq(list.Threads, maps.Values(entry.threads))
	}
	c.mu.Unlock()
	slices.SortFunc(list.Threads, func(left, right *pb.ThreadInfo) int { return cmp.Compare(left.Id, right.Id) })
	return list
}
