package checker

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"allstop/internal/base/ids"
	"allstop/test/dapclient"
	"allstop/test/faults/record"
	"allstop/test/faults/workload"
)

// listingBound is the promised time within which threads that cannot be reached are listed.
const listingBound = 5 * time.Second

// checkReachability checks P3.
func (c *checker) checkReachability(b *build) {
	reportTimes := map[ids.Epoch]time.Time{}
	for _, entry := range b.snapshots {
		epoch := entry.Snapshot.Epoch
		if reportTimes[epoch].IsZero() {
			reportTimes[epoch] = entry.End
		}
		for _, thread := range entry.Snapshot.Threads {
			c.checkSilentNode(b, entry, thread, reportTimes[epoch])
			c.checkDeadNode(entry, thread)
			c.checkHealthyNode(b, entry, thread, reportTimes[epoch])
		}
	}
	c.checkPauses(b)
	c.checkOmissions(b)
	c.checkDebuggerView(b)
}

// findStopRequestTime returns a time before which epoch cannot have opened, or the zero time. A step gives none,
// since the other nodes stay stopped during it.
func (b *build) findStopRequestTime(epoch ids.Epoch) time.Time {
	if b.hasRequest(epoch-1, record.ActionStep) {
		return time.Time{}
	}
	for _, entry := range b.requests {
		if request := entry.Request; request.Epoch == epoch-1 && (request.Action == record.ActionPause || request.Action == record.ActionBreakpoint) {
			return entry.Start
		}
	}
	return time.Time{}
}

// checkSilentNode checks a thread whose node the suite had halted throughout the request for the snapshot.
func (c *checker) checkSilentNode(b *build, entry record.Entry, thread dapclient.Thread, reportTime time.Time) {
	for _, faultEntry := range c.faults {
		fault := faultEntry.Fault
		if fault.Member != thread.Node || fault.DownStart.After(entry.Start) || fault.DownEnd.Before(entry.End) {
			continue
		}
		epoch, silence := entry.Snapshot.Epoch, entry.Start.Sub(fault.DownStart)
		const format = "epoch %d: thread %d is %s, and %s has been down for %v"
		if silence > listingBound || b.findStopRequestTime(epoch).After(fault.DownStart) {
			c.checkRule(!isStopped(thread), RuleNeverFalselyShown, entry, format, epoch, thread.ID, thread.State, thread.Node, silence)
		}
		if silence > listingBound && entry.Start.Sub(reportTime) > listingBound || isListedAsSilent(thread) {
			c.checkRule(isListedAsSilent(thread), RuleListedInTime, entry, format, epoch, thread.ID, thread.State, thread.Node, silence)
		}
	}
}

// checkDeadNode needs no knowledge of the faults: it checks a thread whose node the pool itself listed as dead
// from 5 s before the snapshot until after it.
func (c *checker) checkDeadNode(entry record.Entry, thread dapclient.Thread) {
	next, _ := slices.BinarySearchFunc(c.nodeStates, entry.End, func(e record.Entry, t time.Time) int { return e.Start.Compare(t) })
	for index := next; index >= 0 && next < len(c.nodeStates) && c.nodeStates[index].NodeStates[thread.Node] == "dead"; index-- {
		if entry.Start.Sub(c.nodeStates[index].End) > listingBound {
			c.checkRule(isListedAsSilent(thread), RuleListedInTime, entry, "epoch %d: thread %d is %s, and %s has been dead since %s",
				entry.Snapshot.Epoch, thread.ID, thread.State, thread.Node, formatTime(c.nodeStates[index].End))
			return
		}
	}
}

// checkHealthyNode checks that a refresh 5 s into a stop leaves no thread of an unharmed node unconfirmed.
func (c *checker) checkHealthyNode(b *build, entry record.Entry, thread dapclient.Thread, reportTime time.Time) {
	// A thread on the client also needs the confirmation of a node, which the snapshot does not name.
	if c.header.IsExternal || thread.State != "unconfirmed" || thread.Node == workload.ClientNode ||
		c.hasFault(reportTime, entry.End, func(fault *record.Fault) bool { return !fault.IsNode || fault.Member == thread.Node }) {
		return
	}
	isRefreshed := slices.ContainsFunc(b.requests, func(request record.Entry) bool {
		return request.Request.Action == record.ActionRefresh && request.Request.Error == "" &&
			request.Start.Sub(reportTime) > listingBound && request.End.Before(entry.Start)
	})
	c.checkRule(!isRefreshed, RuleStopCompletes, entry, "epoch %d: thread %d on the healthy %s is unconfirmed after %v",
		entry.Snapshot.Epoch, thread.ID, thread.Node, entry.Start.Sub(reportTime))
}

// findStopLatency returns the time from a pause to its report, or false if the pause was refused or its report not seen.
func (b *build) findStopLatency(pause record.Entry) (time.Duration, bool) {
	if !pause.Request.IsDAP || pause.Request.Error != "" {
		latency := pause.End.Sub(pause.Start)
		return latency, pause.Request.Error == "" || latency > listingBound
	}
	for _, event := range b.events {
		if event.Stopped.Epoch > pause.Request.Epoch {
			return max(0, event.End.Sub(pause.Start)), true
		}
	}
	return 0, false
}

// findFailoverEnd returns when the last failover of the controller faults between start and end was over, or start if that is later.
// A failover that was not measured lasts as long as its outage. None may take more than listingBound.
func (c *checker) findFailoverEnd(start, end time.Time) time.Time {
	for _, entry := range c.faults {
		fault, faultStart := entry.Fault, entry.Start
		if fault.IsNode || entry.Start.After(end) {
			continue
		}
		if !fault.DownStart.IsZero() {
			faultStart = fault.DownStart
		}
		if failoverEnd := faultStart.Add(min(cmp.Or(fault.Failover, fault.DownEnd.Sub(fault.DownStart), listingBound), listingBound)); failoverEnd.After(start) {
			start = failoverEnd
		}
	}
	return start
}

// checkPauses requires each stop within listingBound of its pause, or of the end of a failover if that is later.
// However many failovers follow each other, no pause may take more than three times listingBound.
func (c *checker) checkPauses(b *build) {
	for _, entry := range b.requests {
		if entry.Request.Action != record.ActionPause {
			continue
		}
		latency, isKnown := b.findStopLatency(entry)
		switch {
		case !isKnown:
		case c.header.IsExternal:
			c.addDuration("pause, beside unknown faults", latency)
		case c.hasFault(entry.Start, entry.Start.Add(latency), func(fault *record.Fault) bool { return !fault.IsNode }):
			c.addDuration("pause, beside a controller fault", latency)
			failoverDuration := c.findFailoverEnd(entry.Start, entry.Start.Add(latency)).Sub(entry.Start)
			c.checkRule(latency-failoverDuration <= listingBound && latency <= 3*listingBound, RuleStopCompletes, entry, "%+v took %v, of which a failover explains %v", *entry.Request, latency, failoverDuration)
		default:
			c.addDuration("pause, beside a node fault or none", latency)
			c.checkRule(latency <= listingBound, RuleStopCompletes, entry, "%+v took %v", *entry.Request, latency)
		}
	}
}

// checkOmissions checks that a long-lived thread is listed between two snapshots that show it as stopped.
func (c *checker) checkOmissions(b *build) {
	lastIndexes := map[int]int{}
	for index, entry := range b.snapshots {
		for _, thread := range entry.Snapshot.Threads {
			if !isStopped(thread) {
				continue
			}
			if last, isSeen := lastIndexes[thread.ID]; isSeen {
				for _, between := range b.snapshots[last+1 : index] {
					c.checkRule(findThread(between.Snapshot, thread.ID).ID != 0, RuleThreadList, between, "epoch %d revision %d omits thread %d (%s), which is stopped in epoch %d",
						between.Snapshot.Epoch, between.Snapshot.Revision, thread.ID, thread.Name, entry.Snapshot.Epoch)
				}
			}
			lastIndexes[thread.ID] = index
		}
	}
}

// checkDebuggerView compares stopped events and thread names with the snapshot.
func (c *checker) checkDebuggerView(b *build) {
	for _, entry := range b.events {
		event := entry.Stopped
		if snapshot := b.revisions[revisionKey{event.Epoch, event.Revision}]; snapshot != nil {
			isSelectionValid := isStopped(findThread(snapshot, event.ThreadId)) || !slices.ContainsFunc(snapshot.Threads, isStopped)
			c.checkRule(event.Complete == snapshot.Complete && event.AllThreadsStopped == snapshot.Complete && isSelectionValid,
				RuleThreadList, entry, "the event %+v contradicts its snapshot", *event)
		}
	}
	for _, entry := range b.inspections {
		if len(entry.Inspection.Names) == 0 {
			continue
		}
		for _, thread := range b.getSnapshot(entry.Inspection).Threads {
			name, isListed := entry.Inspection.Names[thread.ID]
			isMarked := isStopped(thread) && !strings.HasPrefix(name, "[") || strings.HasPrefix(name, "["+thread.State+"]")
			c.checkRule(isListed && isMarked, RuleThreadList, entry, "epoch %d: the %s thread %d has the DAP name %q", entry.Inspection.Epoch, thread.State, thread.ID, name)
		}
	}
}
