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
			c.checkRule(isResultOfHandover(previous, snapshot), RuleHandoverMovesOnly, entry, "%+v became %+v", *previous, *snapshot)
		}
	}
}

// isResultOfHandover reports whether next is previous with another revision, and other nodes for some threads.
// The command of such a thread must wait to start again.
func isResultOfHandover(previous, next *dapclient.Snapshot) bool {
	expected := *previous
	expected.Revision, expected.Threads = next.Revision, slices.Clone(previous.Threads)
	for index := range min(len(expected.Threads), len(next.Threads)) {
		if thread := &expected.Threads[index]; thread.Node != next.Threads[index].Node {
			thread.Node, thread.WaitsForSlot = next.Threads[index].Node, thread.Activity == "command"
		}
	}
	return reflect.DeepEqual(&expected, next)
}
