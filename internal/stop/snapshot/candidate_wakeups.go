package snapshot

import (
	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// ListPendingWakeups knows only messages, and only the code of the threads that have hit. This file adds spawns and joins,
// and the threads that can hit according to the call graph.

// CandidateScope selects the wakeups of ListCandidateWakeups besides the joins of candidates.
type CandidateScope struct {
	// IncludesTraffic adds their spawns and messages, which need never pause.
	IncludesTraffic bool
	// IncludesRelays adds the joins and cancelled turns of the threads that candidates have joined, directly or in turn.
	IncludesRelays bool
}

// awaitedResult is the result of thread, for which a thread of shard waits.
type awaitedResult struct{ thread, shard uint32 }

// locatedThread is a thread with the report of its shard.
type locatedThread struct {
	*reportedThread
	shard *ShardReport
}

// wakeupSearch collects the wakeups that a delivery round is to complete.
type wakeupSearch struct {
	scope CandidateScope
	// entries holds the entry functions of candidates, and receivers those that are blocked in receive_message.
	entries   map[uint32]bool
	receivers map[ids.Thread]bool
	results   map[awaitedResult]bool
	// wokenShards have a thread that waits only for the gate.
	wokenShards map[uint32]bool
}

// ListCandidateWakeups is ListPendingWakeups for candidates: the threads whose own calls can reach a breakpoint.
// It returns at most one position for each link.
func (r *Revision) ListCandidateWakeups(scope CandidateScope) (positions []*pb.LinkPosition) {
	s := wakeupSearch{scope, map[uint32]bool{}, map[ids.Thread]bool{}, map[awaitedResult]bool{}, map[uint32]bool{}}
	for shard := range r.iterateStoppedReports {
		for _, function := range shard.HittingEntries {
			s.entries[function] = true
		}
	}
	if len(s.entries) == 0 {
		return nil
	}
	s.addThreads(r)
	for shard := range r.iterateStoppedReports {
		if s.wokenShards[shard.Shard] {
			positions = append(positions, &pb.LinkPosition{FromShard: shard.Shard, ToShard: shard.Shard})
		}
	}
	var last *pb.LinkPosition
	// The envelopes of a link are adjacent, and in order.
	for _, envelope := range r.inFlight {
		if !r.Shards[envelope.fromShard].hasCurrentReport() || !r.Shards[envelope.toShard].hasCurrentReport() || !s.isAwaited(envelope.reportedEnvelope) {
			continue
		}
		if last == nil || last.FromShard != uint32(envelope.fromShard) || last.ToShard != uint32(envelope.toShard) {
			last = &pb.LinkPosition{FromShard: uint32(envelope.fromShard), ToShard: uint32(envelope.toShard)}
			positions = append(positions, last)
		}
		last.LinkSequence = envelope.linkSequence
	}
	return positions
}

// addThreads adds the waits of the candidates.
func (s *wakeupSearch) addThreads(r *Revision) {
	var joiners []locatedThread
	relays := map[uint32]locatedThread{}
	for shard := range r.iterateStoppedReports {
		for index := range shard.threads {
			thread := locatedThread{&shard.threads[index], shard}
			frames := shard.stacks[thread.stack].frames
			isCandidate := len(frames) > 0 && s.entries[frames[len(frames)-2]]
			switch {
			case thread.activity == pb.Activity_ACTIVITY_JOIN && isCandidate:
				joiners = append(joiners, thread)
			case s.scope.IncludesRelays && (thread.activity == pb.Activity_ACTIVITY_JOIN || thread.isTurnCancelled):
				relays[thread.info.id] = thread
			case thread.activity != pb.Activity_ACTIVITY_RECEIVE || !isCandidate || !s.scope.IncludesTraffic:
			case thread.mailboxCount > 0:
				s.wokenShards[shard.Shard] = true
			case thread.blocked:
				s.receivers[ids.Thread(thread.info.id)] = true
			}
		}
	}
	for index := 0; index < len(joiners); index++ {
		joiner := joiners[index]
		if !joiner.blocked {
			s.wokenShards[joiner.shard.Shard] = true
		}
		for _, id := range joiner.waitsFor {
			s.results[awaitedResult{id, joiner.shard.Shard}] = true
			if relay, found := relays[id]; found {
				joiners = append(joiners, relay)
				delete(relays, id)
			}
		}
	}
}

func (s *wakeupSearch) isAwaited(envelope *reportedEnvelope) bool {
	switch {
	case envelope.entryFunction != nil:
		return s.scope.IncludesTraffic && s.entries[*envelope.entryFunction]
	case envelope.messageSequence != 0:
		return s.receivers[envelope.receiverID]
	}
	return s.results[awaitedResult{envelope.endedThread, uint32(envelope.toShard)}]
}
