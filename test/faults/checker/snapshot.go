package checker

import (
	"cmp"
	"reflect"
	"slices"

	"allstop/test/dapclient"
	"allstop/test/faults/record"
)

var (
	states     = []string{"stopped", "unconfirmed", "unreachable", "lost"}
	activities = []string{"code", "queued", "receive", "send", "join", "sleep", "command", "artifact", "failed"}
)

// addSnapshot checks a snapshot by itself and against its predecessors.
func (c *checker) addSnapshot(b *build, entry record.Entry) {
	snapshot := entry.Snapshot
	key := revisionKey{snapshot.Epoch, snapshot.Revision}
	if first := b.revisions[key]; first != nil {
		c.checkRule(reflect.DeepEqual(first, snapshot), RuleIdenticalSnapshots, entry, "epoch %d revision %d has changed", key.epoch, key.revision)
	} else {
		b.revisions[key] = snapshot
		c.checkThreadList(entry)
		c.checkMessageList(entry)
	}
	if entry.IsCached {
		return
	}
	if len(b.snapshots) > 0 {
		c.checkSuccession(b, b.snapshots[len(b.snapshots)-1].Snapshot, entry)
	}
	b.snapshots = append(b.snapshots, entry)
}

func (c *checker) checkSuccession(b *build, previous *dapclient.Snapshot, entry record.Entry) {
	snapshot := entry.Snapshot
	order := cmp.Or(cmp.Compare(snapshot.Epoch, previous.Epoch), cmp.Compare(snapshot.Revision, previous.Revision))
	c.checkRule(order >= 0, RuleRevisions, entry, "epoch %d revision %d follows epoch %d revision %d",
		snapshot.Epoch, snapshot.Revision, previous.Epoch, previous.Revision)
	if snapshot.Epoch == previous.Epoch && order > 0 && !b.hasRequest(snapshot.Epoch, record.ActionRefresh) {
		hasNewSilentThread := slices.ContainsFunc(snapshot.Threads, func(thread dapclient.Thread) bool {
			return isListedAsSilent(thread) && findThread(previous, thread.ID).State != thread.State
		})
		c.checkRule(hasNewSilentThread || c.hasFault(b.snapshots[len(b.snapshots)-1].Start, entry.End, (*record.Fault).IsDeparture), RuleRevisions, entry,
			"epoch %d has revision %d without a refresh, a handover or a newly unreachable or lost thread",
			snapshot.Epoch, snapshot.Revision)
	}
}

func (c *checker) checkThreadList(entry record.Entry) {
	snapshot, lastID, areAllStopped := entry.Snapshot, 0, true
	for _, thread := range snapshot.Threads {
		isValid := thread.ID > lastID && slices.Contains(states, thread.State) && (!isStopped(thread) || slices.Contains(activities, thread.Activity))
		c.checkRule(isValid, RuleThreadList, entry, "epoch %d lists %+v after thread %d", snapshot.Epoch, thread, lastID)
		lastID, areAllStopped = thread.ID, areAllStopped && isStopped(thread)
	}
	c.checkRule(!snapshot.Complete || areAllStopped, RuleThreadList, entry, "epoch %d is complete with a thread that is not stopped", snapshot.Epoch)
}

func (c *checker) checkMessageList(entry record.Entry) {
	snapshot, counts := entry.Snapshot, map[int]int{}
	var last dapclient.PendingMessage
	for _, message := range snapshot.Messages {
		order := cmp.Or(cmp.Compare(message.To, last.To), cmp.Compare(message.From, last.From), cmp.Compare(message.Sequence, last.Sequence))
		isValid := order > 0 && message.Sequence > 0 && (message.Location == "mailbox" || message.Location == "in_flight")
		c.checkRule(isValid, RuleMessageList, entry, "epoch %d lists %+v after %+v", snapshot.Epoch, message, last)
		last = message
		counts[message.To]++
	}
	for _, thread := range snapshot.Threads {
		c.checkRule(thread.PendingCount == counts[thread.ID], RuleMessageList, entry, "epoch %d: thread %d has pending_count %d and %d messages",
			snapshot.Epoch, thread.ID, thread.PendingCount, counts[thread.ID])
	}
}
