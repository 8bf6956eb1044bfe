package epoch

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/stop/snapshot"
)

// A hit stays in the event log of its shard until a directive consumes it, and a recovered thread repeats it. The coordinator
// therefore consumes no hit that it could not show because the shard has moved, and shows no repetition of one that it has shown.

// hitIdentity is the same for a hit and all its repetitions, and for no other hit.
type hitIdentity struct {
	thread  uint32
	firstID uint64
}

func identifyHit(hit *pb.Hit) hitIdentity {
	return hitIdentity{hit.Thread, cmp.Or(hit.FirstId, hit.Id)}
}

// mergeHits returns added, and those of published that added does not repeat.
func mergeHits(published, added []*pb.Hit) []*pb.Hit {
	if len(published) == 0 {
		return added
	}
	repeated := make(map[hitIdentity]bool, len(added))
	for _, hit := range added {
		repeated[identifyHit(hit)] = true
	}
	return append(slices.DeleteFunc(slices.Clone(published), func(hit *pb.Hit) bool { return repeated[identifyHit(hit)] }), added...)
}

// isHitDeparted reports whether the hit's thread is in a shard of report that is no longer on that node.
func isHitDeparted(hit *pb.Hit, report *snapshot.Report, nodeIndex uint32, shards []snapshot.Shard) bool {
	return !isHitOnNode(hit, report, nodeIndex, shards) && slices.ContainsFunc(report.Shards, func(shard *pb.ShardReport) bool {
		return report.FindShard(ids.Shard(shard.Shard)).HasThread(ids.Thread(hit.Thread))
	})
}

// findCursor returns the id of the last hit of node that r covers, or 0. r may be nil.
func (r *revision) findCursor(node nodeIncarnation) uint64 {
	if r == nil {
		return 0
	}
	for _, cursor := range r.hitCursors {
		if cursor.Node == node.name && cursor.Incarnation == node.incarnation {
			return cursor.HitId
		}
	}
	return 0
}

// isHitRepeated reports whether an epoch has shown the hit that hit repeats.
func (c *Coordinator) isHitRepeated(hit *pb.Hit) bool {
	return hit.FirstId != 0 && c.shownHits[hit.Thread] == hit.FirstId || c.omittedHits[identifyHit(hit)]
}

// recordShownHits takes the hits of an epoch that ends.
func (c *Coordinator) recordShownHits(hits []*pb.Hit) {
	if liveCount, _ := c.config.Threads.CountThreads(); len(c.shownHits) > 2*liveCount && !c.HasUnlistedShards() {
		maps.DeleteFunc(c.shownHits, func(thread uint32, _ uint64) bool {
			_, isLive := c.config.Threads.FindThread(ids.Thread(thread))
			return !isLive
		})
	}
	maps.Copy(c.shownHits, collectFirstHitIDs(hits))
}

// collectFirstHitIDs returns, for each thread in hits, the id that a repetition of its last hit would name.
func collectFirstHitIDs(hits []*pb.Hit) map[uint32]uint64 {
	firstIDs := make(map[uint32]uint64, len(hits))
	for _, hit := range hits {
		// The hit of a command is in no log, so it does not replace the one that a recovery would repeat.
		if hit.Native == nil {
			firstIDs[hit.Thread] = identifyHit(hit).firstID
		}
	}
	return firstIDs
}

// copyEndedThreadHit returns pb.StopRecord.EndedThreadHit, or nil.
func copyEndedThreadHit(hits []*pb.Hit) *pb.Hit {
	index := slices.IndexFunc(hits, func(hit *pb.Hit) bool { return hit.Reason == pb.HitReason_HIT_REASON_STEP_ENDED })
	if index < 0 {
		return nil
	}
	hit := hits[index].CloneVT()
	hit.Text = fmt.Sprintf("%.*s", limits.RecordedErrorSize, hit.Text)
	return hit
}
