package coordinator

import (
	"maps"
	"slices"

	"allstop/internal/pb"
	"allstop/internal/shard"
)

// threadTable holds what the shards have reported about their threads. The events of different shards
// arrive in any order: a thread's end may precede its parent's report of the spawn.
type threadTable struct {
	// locations maps each live thread to its shard.
	locations map[uint32]uint32
	// senders maps each thread whose start in its location is yet to be reported to the shard that sent it there.
	senders map[uint32]uint32
	shards  []*shardEntry
	ended   map[uint32]bool
	// failures lists the failed threads in order of arrival.
	failures   []*pb.ThreadResult
	failed     map[uint32]bool
	collected  map[uint32]bool
	mainResult *pb.ThreadResult

	// The build is quiescent when every shard has reported a passive state and every shard has
	// accepted as many envelopes as those states report as sent to it. The states may date from
	// different moments: the first shard to wake after its report would have been woken by an
	// envelope that is counted as sent but not as accepted (Mattern's vector counters).
	unreportedCount, unbalancedCount int
	balances                         []int64
}

type shardEntry struct {
	threads             map[uint32]*pb.ThreadInfo
	passive             *pb.PassiveState
	droppedMessageCount uint64
}

func newThreadTable() threadTable {
	return threadTable{
		locations: map[uint32]uint32{}, senders: map[uint32]uint32{},
		ended: map[uint32]bool{}, failed: map[uint32]bool{}, collected: map[uint32]bool{},
	}
}

func (t *threadTable) getShard(id uint32) *shardEntry {
	for uint32(len(t.shards)) <= id {
		t.shards = append(t.shards, &shardEntry{threads: map[uint32]*pb.ThreadInfo{}})
		t.unreportedCount++
	}
	return t.shards[id]
}

// updateShard notes a new or changed entry of the shard table.
func (t *threadTable) updateShard(record *pb.Shard) {
	if record.Active == nil && record.Id != 0 {
		// No node has had the shard, so it has done nothing.
		t.setPassive(record.Id, &pb.PassiveState{})
	} else {
		t.setPassive(record.Id, nil)
	}
}

func (t *threadTable) applyEvents(events *pb.ShardEvents) {
	t.getShard(events.Shard).droppedMessageCount = events.DroppedMessageCount
	for _, info := range events.Spawned {
		t.placeSentThread(info, events.Shard, info.Shard)
	}
	for _, info := range events.Started {
		t.placeThread(info, events.Shard)
		if t.locations[info.Id] == events.Shard {
			delete(t.senders, info.Id)
		}
	}
	for _, moved := range events.Moved {
		t.placeSentThread(moved.Info, events.Shard, moved.ToShard)
	}
	for _, id := range events.Ended {
		t.ended[id] = true
		t.removeThread(id)
	}
	for _, result := range events.Results {
		if result.Thread == shard.MainThreadID {
			t.mainResult = result
		} else if !t.failed[result.Thread] {
			t.failed[result.Thread] = true
			t.failures = append(t.failures, result)
		}
	}
	for _, id := range events.Collected {
		t.collected[id] = true
	}
	if events.Passive != nil || events.Full || events.Woken {
		t.setPassive(events.Shard, events.Passive)
	}
}

// placeSentThread records that a thread is in transit, unless the table knows it in toShard or beyond.
func (t *threadTable) placeSentThread(info *pb.ThreadInfo, fromShard, toShard uint32) {
	if location, known := t.locations[info.Id]; t.ended[info.Id] || known && (location == toShard || toShard == info.Shard) {
		return
	}
	t.placeThread(info, toShard)
	if fromShard != toShard {
		t.senders[info.Id] = fromShard
	}
}

// placeThread records where a thread is. A thread moves at most once, away from the shard of its address.
func (t *threadTable) placeThread(info *pb.ThreadInfo, shardID uint32) {
	if _, known := t.locations[info.Id]; t.ended[info.Id] || known && shardID == info.Shard {
		return
	}
	t.removeThread(info.Id)
	t.locations[info.Id] = shardID
	t.getShard(shardID).threads[info.Id] = info
}

func (t *threadTable) removeThread(id uint32) {
	if shardID, known := t.locations[id]; known {
		delete(t.shards[shardID].threads, id)
		delete(t.locations, id)
		delete(t.senders, id)
	}
}

func (t *threadTable) listShard(id uint32) []*pb.ThreadInfo {
	if int(id) >= len(t.shards) {
		return nil
	}
	return slices.Collect(maps.Values(t.shards[id].threads))
}

// appendSentThreads appends the threads that may still be in an outbox of the shard.
func (t *threadTable) appendSentThreads(infos []*pb.ThreadInfo, shardID uint32) []*pb.ThreadInfo {
	for id, sender := range t.senders {
		if sender == shardID {
			infos = append(infos, t.shards[t.locations[id]].threads[id])
		}
	}
	return infos
}

// setPassive replaces the passive state of a shard; nil if it has none.
func (t *threadTable) setPassive(id uint32, passive *pb.PassiveState) {
	entry := t.getShard(id)
	t.countPassive(id, entry.passive, -1)
	entry.passive = passive
	t.countPassive(id, passive, 1)
}

func (t *threadTable) countPassive(id uint32, passive *pb.PassiveState, sign int64) {
	if passive == nil {
		return
	}
	t.unreportedCount -= int(sign)
	t.adjustBalance(int(id), -sign*int64(passive.Accepted))
	for receiver, count := range passive.Sent {
		t.adjustBalance(receiver, sign*int64(count))
	}
}

func (t *threadTable) adjustBalance(id int, amount int64) {
	if amount == 0 {
		return
	}
	if missing := id + 1 - len(t.balances); missing > 0 {
		t.balances = append(t.balances, make([]int64, missing)...)
	}
	if t.balances[id] == 0 {
		t.unbalancedCount++
	}
	if t.balances[id] += amount; t.balances[id] == 0 {
		t.unbalancedCount--
	}
}

// isQuiescent reports whether nothing can happen in the build any more.
func (t *threadTable) isQuiescent() bool {
	return len(t.shards) > 0 && t.unreportedCount == 0 && t.unbalancedCount == 0
}

// countBlockedThreads returns the number of threads in a quiescent build.
func (t *threadTable) countBlockedThreads() int {
	count := 0
	for _, entry := range t.shards {
		count += int(entry.passive.GetThreadCount())
	}
	return count
}

func (t *threadTable) listUncollectedFailures() []*pb.ThreadResult {
	return slices.DeleteFunc(slices.Clone(t.failures), func(result *pb.ThreadResult) bool { return t.collected[result.Thread] })
}

func (t *threadTable) countDroppedMessages() uint64 {
	var count uint64
	for _, entry := range t.shards {
		count += entry.droppedMessageCount
	}
	return count
}
