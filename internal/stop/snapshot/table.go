package snapshot

import (
	"maps"
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// ThreadTable holds the last known location of each thread. It lags behind the nodes, so it is for display only:
// a snapshot takes from it the threads of a shard without a report, and its completeness never depends on it.
//
// The events of different shards arrive in any order: a thread's end may precede its parent's report of the spawn.
type ThreadTable struct {
	// locations maps each live thread to its shard.
	locations map[ids.Thread]ids.Shard
	// senders maps each thread in transit, whose start is yet to be reported, to the shard that sent it.
	senders map[ids.Thread]ids.Shard
	byShard map[ids.Shard]map[ids.Thread]*pb.ThreadInfo
	ended   map[ids.Thread]bool
	failed  map[ids.Thread]*pb.ThreadInfo
	// inherited holds what an earlier term has saved of each shard whose owner has not sent its state in this one.
	inherited map[ids.Shard][]*pb.ThreadInfo
}

// NewThreadTable returns an empty table.
func NewThreadTable() *ThreadTable {
	return &ThreadTable{
		locations: map[ids.Thread]ids.Shard{}, senders: map[ids.Thread]ids.Shard{},
		byShard: map[ids.Shard]map[ids.Thread]*pb.ThreadInfo{}, ended: map[ids.Thread]bool{}, failed: map[ids.Thread]*pb.ThreadInfo{},
	}
}

// ApplyEvents records the spawns, starts, moves and ends in events. A repetition has no effect.
func (t *ThreadTable) ApplyEvents(events *pb.ShardEvents) {
	shard := ids.Shard(events.Shard)
	if events.Full {
		delete(t.inherited, shard)
	}
	for _, info := range events.Spawned {
		t.placeSentThread(info, shard, ids.Shard(info.Shard))
	}
	for _, info := range events.Started {
		t.PlaceThread(info, shard)
		if id := ids.Thread(info.Id); t.locations[id] == shard {
			delete(t.senders, id)
		}
	}
	for _, moved := range events.Moved {
		if moved.Info != nil {
			t.placeSentThread(moved.Info, shard, ids.Shard(moved.ToShard))
		}
	}
	for _, result := range events.Results {
		id := ids.Thread(result.Thread)
		if info := t.byShard[t.locations[id]][id]; info != nil && result.Error != "" {
			t.failed[id] = info
		}
	}
	for _, id := range events.Ended {
		t.ended[ids.Thread(id)] = true
		t.removeThread(ids.Thread(id))
	}
}

// placeSentThread records that a thread is in transit, unless it is known to have reached or left toShard.
func (t *ThreadTable) placeSentThread(info *pb.ThreadInfo, fromShard, toShard ids.Shard) {
	id := ids.Thread(info.Id)
	if location, known := t.locations[id]; t.ended[id] || known && (location == toShard || toShard == ids.Shard(info.Shard)) {
		return
	}
	t.PlaceThread(info, toShard)
	if fromShard != toShard {
		t.senders[id] = fromShard
	}
}

// PlaceThread records where a thread is. A thread moves at most once, away from the shard of its address.
func (t *ThreadTable) PlaceThread(info *pb.ThreadInfo, shard ids.Shard) {
	id := ids.Thread(info.Id)
	if _, known := t.locations[id]; t.ended[id] || known && shard == ids.Shard(info.Shard) {
		return
	}
	t.removeThread(id)
	if t.byShard[shard] == nil {
		t.byShard[shard] = map[ids.Thread]*pb.ThreadInfo{}
	}
	t.locations[id], t.byShard[shard][id] = shard, info
}

func (t *ThreadTable) removeThread(id ids.Thread) {
	delete(t.byShard[t.locations[id]], id)
	delete(t.locations, id)
	delete(t.senders, id)
}

// FindThread returns the shard of a live thread.
func (t *ThreadTable) FindThread(id ids.Thread) (shard ids.Shard, found bool) {
	shard, found = t.locations[id]
	return shard, found
}

// FindFailedThread returns nil unless the thread was known to be live when it failed.
func (t *ThreadTable) FindFailedThread(id ids.Thread) *pb.ThreadInfo { return t.failed[id] }

// ListShardThreads returns the live threads of the shard, and those that may still be in one of its outboxes.
func (t *ThreadTable) ListShardThreads(shard ids.Shard) []*pb.ThreadInfo {
	infos := slices.Collect(maps.Values(t.byShard[shard]))
	for id, sender := range t.senders {
		if sender == shard {
			infos = append(infos, t.byShard[t.locations[id]][id])
		}
	}
	return infos
}

// ListThreads returns all live threads, in no particular order.
func (t *ThreadTable) ListThreads() (infos []*pb.ThreadInfo) {
	for _, threads := range t.byShard {
		infos = slices.AppendSeq(infos, maps.Values(threads))
	}
	return infos
}

// ListEndedThreads returns the threads that are known to have ended, in no particular order.
func (t *ThreadTable) ListEndedThreads() (threads []uint32) {
	for id := range t.ended {
		threads = append(threads, uint32(id))
	}
	return threads
}

// CountThreads returns the numbers of live and ended threads.
func (t *ThreadTable) CountThreads() (liveCount, endedCount int) {
	return len(t.locations), len(t.ended)
}

// DiscardLiveThreads forgets the threads that have not ended, the failures, and the end of main, which is to start again.
func (t *ThreadTable) DiscardLiveThreads() {
	ended := t.ended
	delete(ended, ids.MainThread)
	*t = *NewThreadTable()
	t.ended = ended
}
