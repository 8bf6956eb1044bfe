package snapshot

import (
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// NewSummary returns the snapshot without threads, nodes and stacks, in time independent of the number of
// threads. It returns nil unless the reports alone prove the remaining fields: the stop is complete, every shard has
// opened, the cut is consistent, and a hit or main gives the focus. The reports must list the thread of every hit.
func (r *Revision) NewSummary() *pb.Snapshot {
	full := r.Snapshot
	if !full.Complete || len(r.Violations) > 0 || slices.ContainsFunc(full.Hits, hasEndedThread) ||
		slices.ContainsFunc(r.Shards, func(shard Shard) bool { return !shard.hasCurrentReport() }) {
		return nil
	}
	focus := chooseFocusAmongHits(full.Hits, func(ids.Thread) bool { return true })
	if focus == 0 {
		if focus = uint32(ids.MainThread); len(r.Shards) == 0 || !r.Shards[ids.MainShard].Report.HasThread(ids.MainThread) {
			return nil
		}
	}
	return &pb.Snapshot{
		IsSummary: true, Build: full.Build, Epoch: full.Epoch, Revision: full.Revision, Complete: full.Complete,
		Hits: slices.Clone(full.Hits), FocusThread: focus,
		PausedBy: full.PausedBy, StepCancelled: full.StepCancelled, InFlightCount: full.InFlightCount, Timing: full.Timing, ClockNs: full.ClockNs,
		RunDigest: full.RunDigest, NodeRunDigest: full.NodeRunDigest,
	}
}
