package node

import (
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
	if set.FindFirstEnded() == nil {
		hasEnded := func() bool { return set.FindFirstEnded() != nil }
		if err := t.waitUntil(pb.Activity_ACTIVITY_JOIN, condition{isMet: hasEnded, needsBuild: true, blocks: true, listAwaited: set.ListMembers}); err != nil {
			return nil, err
		}
		t.setLastWakeup(set.FindFirstEnded().Id)
	}
	return set.FindFirstEnded(), nil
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
