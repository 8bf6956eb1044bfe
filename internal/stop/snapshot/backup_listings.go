package snapshot

import (
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// BackupListings applies to a ThreadTable the thread lists that backups have read from their copies of event logs.
//
// A copy can end with records that are never committed. A thread that only such a list names is therefore provisional until
// the owner of the log has sent its state, and an end counts only once a write quorum has it. The zero value is ready for use.
type BackupListings struct {
	// provisional maps a thread that no owner has reported to the shard whose backup has listed it.
	provisional map[ids.Thread]ids.Shard
	endCounts   map[listedEnd]int
}

// listedEnd is the end of a thread in one generation of a log.
type listedEnd struct{ shard, generation, thread uint32 }

// ApplyListing must be called at most once for each backup of a generation.
func (l *BackupListings) ApplyListing(table *ThreadTable, listing *pb.ShardEvents, writeQuorum int) {
	if l.provisional == nil {
		l.provisional, l.endCounts = map[ids.Thread]ids.Shard{}, map[listedEnd]int{}
	}
	for _, info := range listNamedThreads(listing) {
		if _, isKnown := table.FindThread(ids.Thread(info.Id)); !isKnown {
			l.provisional[ids.Thread(info.Id)] = ids.Shard(listing.Shard)
		}
	}
	listing.Ended = slices.DeleteFunc(listing.Ended, func(thread uint32) bool {
		end := listedEnd{listing.Shard, listing.Generation, thread}
		l.endCounts[end]++
		return l.endCounts[end] < writeQuorum
	})
	table.ApplyEvents(listing)
}

// ApplyOwnerEvents applies the events of a shard's owner, which are committed.
func (l *BackupListings) ApplyOwnerEvents(table *ThreadTable, events *pb.ShardEvents) {
	if len(l.provisional) > 0 {
		for _, info := range listNamedThreads(events) {
			l.withdrawThread(table, ids.Thread(info.Id))
		}
		for thread, shard := range l.provisional {
			if events.Full && shard == ids.Shard(events.Shard) {
				l.withdrawThread(table, thread)
			}
		}
	}
	table.ApplyEvents(events)
}

func (l *BackupListings) withdrawThread(table *ThreadTable, thread ids.Thread) {
	if _, isProvisional := l.provisional[thread]; isProvisional {
		delete(l.provisional, thread)
		table.removeThread(thread)
	}
}

func listNamedThreads(events *pb.ShardEvents) []*pb.ThreadInfo {
	infos := slices.Concat(events.Spawned, events.Started)
	for _, moved := range events.Moved {
		infos = append(infos, moved.Info)
	}
	return infos
}
