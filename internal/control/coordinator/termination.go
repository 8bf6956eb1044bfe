package coordinator

import (
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// terminationDetector collects the results of threads, and detects when nothing can happen in the build any more.
type terminationDetector struct {
	shards     []shardEntry
	failures   failureList
	mainResult *pb.ThreadResult
	// hasCrashedThreads is as in pb.BuildEvents.
	hasCrashedThreads bool
	// balances holds, for each shard, the envelopes that the passive states count as sent to it, less those that it has accepted.
	balances []int64
}

type shardEntry struct {
	passive             *pb.PassiveState
	droppedMessageCount uint64
}

func newTerminationDetector() terminationDetector {
	return terminationDetector{failures: newFailureList()}
}

func (t *terminationDetector) getShard(id ids.Shard) *shardEntry {
	for len(t.shards) <= int(id) {
		t.shards = append(t.shards, shardEntry{})
	}
	return &t.shards[id]
}

// updateShard notes a new or changed entry of the shard table.
func (t *terminationDetector) updateShard(record *pb.Shard) {
	if record.Active == nil && ids.Shard(record.Id) != ids.MainShard {
		// No node has had the shard, so it has done nothing.
		t.setPassive(ids.Shard(record.Id), &pb.PassiveState{})
	} else {
		t.setPassive(ids.Shard(record.Id), nil)
	}
}

func (t *terminationDetector) applyEvents(events *pb.ShardEvents) {
	t.getShard(ids.Shard(events.Shard)).droppedMessageCount = events.DroppedMessageCount
	for _, result := range events.Results {
		if ids.Thread(result.Thread) == ids.MainThread {
			t.mainResult = result
		} else {
			t.failures.addFailure(result)
		}
	}
	for _, id := range events.Collected {
		t.failures.markCollected(ids.Thread(id))
	}
	if events.Passive != nil || events.Full || events.Woken {
		t.setPassive(ids.Shard(events.Shard), events.Passive)
	}
}

// setPassive replaces the passive state of a shard; nil if it has none.
func (t *terminationDetector) setPassive(id ids.Shard, passive *pb.PassiveState) {
	entry := t.getShard(id)
	t.countPassive(id, entry.passive, -1)
	entry.passive = passive
	t.countPassive(id, passive, 1)
}

func (t *terminationDetector) countPassive(id ids.Shard, passive *pb.PassiveState, sign int64) {
	if passive == nil {
		return
	}
	for len(t.balances) < max(len(passive.Sent), len(t.shards)) {
		t.balances = append(t.balances, 0)
	}
	t.balances[id] -= sign * int64(passive.Accepted)
	for receiver, count := range passive.Sent {
		t.balances[receiver] += sign * int64(count)
	}
}

// isQuiescent reports whether nothing can happen in the build any more: every shard has reported a passive state, and
// has accepted as many envelopes as those states count as sent to it. The states may date from
// different moments: the first shard to wake after its report would have been woken by an
// envelope that is counted as sent but not as accepted (Mattern's vector counters).
func (t *terminationDetector) isQuiescent() bool {
	return t.areAllShardsPassive() && !slices.ContainsFunc(t.balances, func(balance int64) bool { return balance != 0 })
}

func (t *terminationDetector) areAllShardsPassive() bool {
	return len(t.shards) > 0 && !slices.ContainsFunc(t.shards, func(entry shardEntry) bool { return entry.passive == nil })
}

// countBlockedThreads returns the number of threads in a quiescent build.
func (t *terminationDetector) countBlockedThreads() int {
	count := 0
	for _, entry := range t.shards {
		count += int(entry.passive.GetThreadCount())
	}
	return count
}

func (t *terminationDetector) countDroppedMessages() uint64 {
	var count uint64
	for _, entry := range t.shards {
		count += entry.droppedMessageCount
	}
	return count
}
