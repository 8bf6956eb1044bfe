package coordinator

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/stop/snapshot"
)

// The build's record has a list of its threads, from which a successor lists those whose node and backups are all silent.
// No spawn and no stop waits for that list, so it lags by threadSaveInterval.

const (
	threadSaveInterval = time.Second
	// maxSavedThreadCount bounds the time for which a save occupies the event loop. The list of a build with more live threads is empty.
	maxSavedThreadCount = 20_000
	// maxSavedThreadSize bounds the encoded threads in the record. Those with the lowest ids have priority.
	maxSavedThreadSize = 1 << 20
)

// savedThreads maps the id of each thread in the build's record to its shard there.
type savedThreads map[uint32]ids.Shard

func (c *Coordinator) runThreadSaver(ctx context.Context) {
	saved := savedThreads{}
	for _, thread := range c.record.Threads {
		saved[thread.Info.GetId()] = ids.Shard(thread.Shard)
	}
	for wakeup.SleepFor(ctx, threadSaveInterval) {
		if c.isCollectingReports.Load() {
			continue
		}
		var threads []snapshot.LocatedThread
		c.loop.RunEvent(func() {
			if liveCount, _ := c.threads.CountThreads(); liveCount <= maxSavedThreadCount {
				threads = c.threads.ListThreadsToSave()
			}
		})
		update, next := saved.computeUpdate(threads)
		if len(update.Threads) == 0 && len(update.RemovedThreads) == 0 {
			continue
		}
		if err := c.updateBuild(ctx, update); err == nil {
			saved = next
		} else if ctx.Err() == nil {
			slog.Warn("the list of threads was not saved and will be retried", "build", c.record.Id, "error", err)
		}
	}
}

// computeUpdate returns the update that replaces s with threads, and the result of that update. It sorts threads.
func (s savedThreads) computeUpdate(threads []snapshot.LocatedThread) (update *pb.BuildUpdate, next savedThreads) {
	slices.SortFunc(threads, func(first, second snapshot.LocatedThread) int { return cmp.Compare(first.Info.Id, second.Info.Id) })
	update, next = &pb.BuildUpdate{}, make(savedThreads, len(threads))
	size := 0
	for _, thread := range threads {
		if size += thread.Info.SizeVT(); size > maxSavedThreadSize {
			break
		}
		next[thread.Info.Id] = thread.Shard
		if shard, isSaved := s[thread.Info.Id]; !isSaved || shard != thread.Shard {
			update.Threads = append(update.Threads, &pb.SavedThread{Info: thread.Info, Shard: uint32(thread.Shard)})
		}
	}
	update.RemovedThreads = slices.DeleteFunc(slices.Sorted(maps.Keys(s)), func(id uint32) bool {
		_, isListed := next[id]
		return isListed
	})
	return update, next
}
