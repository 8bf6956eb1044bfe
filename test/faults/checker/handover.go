package checker

import (
	"reflect"
	"slices"

	"allstop/test/dapclient"
	"allstop/test/faults/record"
)

// checkHandovers checks the snapshots that were taken during a departure without a crash.
func (c *checker) checkHandovers(b *build) {
	for index, entry := range b.snapshots {
		if !c.hasFault(entry.Start, entry.End, func(fault *record.Fault) bool { return fault.Kind == record.KindLeave }) {
			continue
		}
		snapshot := entry.Snapshot
		for _, thread := range snapshot.Threads {
			c.checkRule(!isListedAsSilent(thread), RuleHandoverLosesNothing, entry, "epoch %d: thread %d on %s is %s", snapshot.Epoch, thread.ID, thread.Node, thread.State)
		}
		if index == 0 {
			continue
		}
		if previous := b.snapshots[index-1].Snapshot; previous.Complete && previous.Epoch == snapshot.Epoch && previous.Revision != snapshot.Revision {
			c.checkRule(reflect.DeepEqual(removeNodes(previous), removeNodes(snapshot)), RuleHandoverMovesOnly, entry, "%+v became %+v", *previous, *snapshot)
		}
	}
}

// removeNodes returns snapshot without its revision and the nodes of its threads.
func removeNodes(snapshot *dapclient.Snapshot) dapclient.Snapshot {
	result := *snapshot
	result.Revision, result.Threads = 0, slices.Clone(snapshot.Threads)
	for index := range result.Threads {
		result.Threads[index].Node = ""
	}
	return result
}
