package snapshot

import (
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// This file carries a ThreadTable over to the next coordinator. The inherited threads may have ended since they were saved,
// so they are separate from the table's own, and serve only to list a shard for which no other source has answered.

// LocatedThread is pb.SavedThread without an allocation for each thread.
type LocatedThread struct {
	Info  *pb.ThreadInfo
	Shard ids.Shard
}

// InheritThreads must precede all events.
func (t *ThreadTable) InheritThreads(threads []*pb.SavedThread) {
	t.inherited = map[ids.Shard][]*pb.ThreadInfo{}
	for _, thread := range threads {
		t.inherited[ids.Shard(thread.Shard)] = append(t.inherited[ids.Shard(thread.Shard)], thread.Info)
	}
}

// ListInheritedThreads returns the inherited threads of shard that no event of this term has named. The state of the shard replaces them.
func (t *ThreadTable) ListInheritedThreads(shard ids.Shard) []*pb.ThreadInfo {
	return slices.DeleteFunc(slices.Clone(t.inherited[shard]), func(info *pb.ThreadInfo) bool {
		_, isLive := t.locations[ids.Thread(info.Id)]
		return isLive || t.ended[ids.Thread(info.Id)]
	})
}

// ListThreadsToSave returns the live and the inherited threads in no particular order, except main, which every coordinator knows.
func (t *ThreadTable) ListThreadsToSave() []LocatedThread {
	threads := make([]LocatedThread, 0, len(t.locations))
	for shard, infos := range t.byShard {
		for id, info := range infos {
			if sender, isInTransit := t.senders[id]; isInTransit {
				threads = append(threads, LocatedThread{info, sender})
			} else if id != ids.MainThread {
				threads = append(threads, LocatedThread{info, shard})
			}
		}
	}
	for shard := range t.inherited {
		for _, info := range t.ListInheritedThreads(shard) {
			threads = append(threads, LocatedThread{info, shard})
		}
	}
	return threads
}
