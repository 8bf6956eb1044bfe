package coordinator

import (
	"cmp"
	"fmt"
	"slices"

	"allstop/internal/base/pb"
)

// DescribeBuild returns what record alone reports about a build.
func DescribeBuild(record *pb.BuildRecord) *pb.BuildStatus {
	return describeBuild(record, record.End)
}

func describeBuild(record *pb.BuildRecord, end *pb.BuildEnd) *pb.BuildStatus {
	return &pb.BuildStatus{
		Build: record.Id, Name: record.Name, Owner: record.Owner, SubmitTimeUnixMs: record.SubmitTimeUnixMs, Coordinator: record.Coordinator,
		State: cmp.Or(end.GetState(), pb.BuildState_BUILD_STATE_RUNNING), End: end, EndedThreadCount: end.GetThreadCount(),
		ClientKeyDigest: record.Options.GetClientKeyDigest(), IsLowPriority: record.Options.GetIsLowPriority(),
	}
}

// GetStatus returns the present status of the build.
func (c *Coordinator) GetStatus() (status *pb.BuildStatus) {
	c.loop.RunEvent(func() { status = c.describeStatus() })
	return status
}

func (c *Coordinator) describeStatus() *pb.BuildStatus {
	result := describeBuild(c.record, c.end)
	result.NodeCount, result.FailedThreadCount = uint32(len(c.members)), uint32(len(c.termination.failures.results))
	if c.end != nil {
		return result
	}
	liveCount, endedCount := c.threads.CountThreads()
	result.LiveThreadCount, result.EndedThreadCount = uint32(liveCount), uint64(endedCount)
	c.debug.FillStatus(result)
	result.WaitingReason = cmp.Or(c.waitingReason, result.WaitingReason)
	if result.WaitingReason == "" && c.client != nil && c.client.isSilent() && !c.debug.IsStopped() {
		result.WaitingReason = "waiting for its client, which is silent"
	}
	if result.WaitingReason == "" && !c.debug.IsStopped() && c.pendingEnd == nil && c.termination.isQuiescent() {
		result.WaitingReason = fmt.Sprintf("no thread can make progress; `allstop pause b-%[1]d` and `allstop inspect b-%[1]d` show why", c.record.Id)
	}
	return result
}

// IsStopped reports whether a stop is published.
func (c *Coordinator) IsStopped() (isStopped bool) {
	c.loop.RunEvent(func() { isStopped = c.debug.IsStopped() })
	return isStopped
}

// ListThreads returns the threads last known to be alive, sorted by id.
func (c *Coordinator) ListThreads() *pb.ThreadList {
	list := &pb.ThreadList{}
	c.loop.RunEvent(func() { list.Threads = c.threads.ListThreads() })
	slices.SortFunc(list.Threads, func(left, right *pb.ThreadInfo) int { return cmp.Compare(left.Id, right.Id) })
	return list
}
