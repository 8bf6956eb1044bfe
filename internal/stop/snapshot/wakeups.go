package snapshot

import (
	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// ListPendingWakeups returns, for each thread in receive_message that may be about to hit as others have, the first
// envelope in flight to it. If its message is already in the mailbox, the position has link sequence 0 and the thread's own shard.
// Both shards of a position have a report. With includesRelays, while any such thread waits, so do all that wait for
// a message without a timeout, since they may pass it on, and those whose turn was cancelled.
func (r *Revision) ListPendingWakeups(includesRelays bool) (positions []*pb.LinkPosition) {
	hitFunctions := r.collectHitFunctions()
	mayHit := func(shard *ShardReport, thread *reportedThread) bool {
		frames := shard.stacks[thread.stack].frames
		// A common entry function alone does not suffice for a thread with a timeout, which is typical of background traffic.
		return thread.activity == pb.Activity_ACTIVITY_RECEIVE && len(frames) > 0 && (hitFunctions[frames[0]] || thread.blocked && hitFunctions[frames[len(frames)-2]])
	}
	needsRelays := false
	for shard := range r.iterateStoppedReports {
		for index := 0; includesRelays && !needsRelays && index < len(shard.threads); index++ {
			needsRelays = mayHit(shard, &shard.threads[index])
		}
	}
	receivers := map[ids.Thread]bool{}
	for shard := range r.iterateStoppedReports {
		for index := range shard.threads {
			thread := &shard.threads[index]
			isSelected := mayHit(shard, thread) || needsRelays && thread.activity == pb.Activity_ACTIVITY_RECEIVE && (thread.blocked || thread.mailboxCount > 0)
			if isSelected && thread.mailboxCount > 0 || needsRelays && thread.isTurnCancelled {
				positions = append(positions, &pb.LinkPosition{FromShard: shard.Shard, ToShard: shard.Shard})
			} else if isSelected {
				receivers[shard.threadIDs[index]] = true
			}
		}
	}
	for shard := range r.iterateStoppedReports {
		for _, envelope := range shard.envelopes {
			if envelope.messageSequence == 0 || !receivers[envelope.receiverID] || int(envelope.toShard) >= len(r.Shards) {
				continue
			}
			target := r.Shards[envelope.toShard]
			if target.hasCurrentReport() && envelope.linkSequence > getCounter(target.Report.Accepted, ids.Shard(shard.Shard)) {
				delete(receivers, envelope.receiverID)
				positions = append(positions, &pb.LinkPosition{FromShard: shard.Shard, ToShard: uint32(envelope.toShard), LinkSequence: envelope.linkSequence})
			}
		}
	}
	return positions
}

// collectHitFunctions returns the functions on the stacks of the threads that have hit, other than by a step.
func (r *Revision) collectHitFunctions() map[uint32]bool {
	hasHit, functions := map[ids.Thread]bool{}, map[uint32]bool{}
	for _, hit := range r.Snapshot.Hits {
		hasHit[ids.Thread(hit.Thread)] = hit.StepId == 0
	}
	for shard := range r.iterateStoppedReports {
		for index, id := range shard.threadIDs {
			if !hasHit[id] {
				continue
			}
			frames := shard.stacks[shard.threads[index].stack].frames
			for offset := 0; offset < len(frames); offset += 2 {
				functions[frames[offset]] = true
			}
		}
	}
	return functions
}

func (r *Revision) iterateStoppedReports(yield func(*ShardReport) bool) {
	for _, shard := range r.Shards {
		if shard.hasCurrentReport() && !yield(shard.Report) {
			return
		}
	}
}
