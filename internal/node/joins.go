package node

import (
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/threads/shard"
)

// updateWaitSet applies request, whether the call is then performed, replayed or redone.
func (t *threadRun) updateWaitSet(request *pb.WaitAnyRequest) {
	if !request.IsChange {
		t.waitSet.Close()
		t.waitSet = t.host.shard.NewWaitSet(t.id)
	}
	for _, ref := range request.Threads {
		t.waitSet.AddMember(ref)
	}
	for _, id := range request.RemovedIds {
		t.waitSet.RemoveMember(ids.Thread(id))
	}
}

// waitForAny returns the first member of set to have ended.
func (t *threadRun) waitForAny(set *shard.WaitSet) (*pb.ThreadRef, error) {
	if err := t.passGate(pb.Activity_ACTIVITY_JOIN); err != nil {
		return nil, err
	}
	t.host.applyEffects(set.WatchMembers())
	search := endSearch{thread: t.thread, set: set}
	if !search.hasEnded() {
		if err := t.waitUntil(pb.Activity_ACTIVITY_JOIN, condition{isMet: search.hasEnded, needsBuild: true, blocks: true, listAwaited: set.ListMembers}); err != nil {
			return nil, err
		}
		t.setLastWakeup(search.first.Id)
	}
	return search.first, nil
}

// endSearch finds the first ended member of set, for one call. A shard that has never had an owner answers no watch.
// The node's shard table may be outdated, so the coordinator confirms that state after the end of a member is known.
type endSearch struct {
	thread *thread
	set    *shard.WaitSet
	first  *pb.ThreadRef
	// queriedShards are those of the unanswered members that may have been unplaced when the coordinator was last asked.
	queriedShards []ids.Shard
	// unplacedShards is the coordinator's answer.
	unplacedShards []uint32
}

// hasEnded sets first, and reports whether there is one.
func (s *endSearch) hasEnded() bool {
	b := s.thread.build
	s.first = s.set.FindFirstEnded(func(id ids.Shard) bool { return slices.Contains(s.unplacedShards, uint32(id)) })
	if s.first != nil {
		return true
	}
	var candidates []ids.Shard
	mayBeUnplaced := func(id ids.Shard) bool {
		isUnplaced := b.shards.table[id].GetActive().GetGeneration() == 0
		if isUnplaced && !slices.Contains(s.queriedShards, id) && !slices.Contains(candidates, id) {
			candidates = append(candidates, id)
		}
		return isUnplaced
	}
	// A thread can move to a shard that is newer than the last answer.
	if s.set.FindFirstEnded(mayBeUnplaced) != nil && len(candidates) > 0 {
		s.queriedShards = append(s.queriedShards, candidates...)
		query := &pb.LeaseRequest{ListsUnplacedShards: true}
		b.link.sendRequest(&pb.NodeFrame{Kind: &pb.NodeFrame_LeaseRequest{LeaseRequest: query}}, &query.Id, func(frame *pb.ControllerFrame) {
			s.unplacedShards = frame.GetLease().Shards
			s.thread.wakeIfRunnable()
		})
	}
	return false
}

// waitToJoin waits for the result that request asks for, and puts it into call.
func (t *threadRun) waitToJoin(request *pb.Request, call *pb.CallRecord) (err error) {
	other := request.GetJoin().Thread
	s, id := t.host.shard, ids.Thread(other.Id)
	if s.HasResult(id) {
		err = t.passGate(pb.Activity_ACTIVITY_JOIN)
	} else {
		set := s.NewWaitSet(t.id)
		defer set.Close()
		set.AddMember(other)
		_, err = t.waitForAny(set)
	}
	if err != nil || t.reserveMemory(pb.Activity_ACTIVITY_JOIN, s.GetResultSize(id)) != nil {
		return errInterrupted
	}
	return t.checkStoreError(s.PrepareJoin(call, request, threadStore{t.thread}))
}
