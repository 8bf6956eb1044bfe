package node

import (
	"cmp"
	"maps"
	"slices"

	"allstop/internal/ids"
	"allstop/internal/pb"
)

// waitSet holds the threads whose results one thread waits for. For wait_any_thread the interpreter sends only the
// changes since the previous call, so a loop over n threads takes time proportional to n.
type waitSet struct {
	host    *shardHost
	waiter  hostedThread
	members map[ids.Thread]*waitMember
	// unwatched holds the members that have been added since the last wait. The set is in host.joiners for the
	// others, until they are in ended, in the order of their results. Both lists may hold removed members.
	unwatched, ended []*waitMember
}

type waitMember struct {
	ref *pb.ThreadRef
	// count is the number of times that the argument holds the thread; 0 once it is removed.
	count       int
	resultIndex uint32
}

func newWaitSet(host *shardHost, waiter hostedThread) *waitSet {
	return &waitSet{host: host, waiter: waiter, members: map[ids.Thread]*waitMember{}}
}

func (s *waitSet) addMember(ref *pb.ThreadRef) {
	id := ids.Thread(ref.Id)
	if s.members[id] == nil {
		s.members[id] = &waitMember{ref: ref}
		s.unwatched = append(s.unwatched, s.members[id])
	}
	s.members[id].count++
}

func (s *waitSet) removeMember(id ids.Thread) {
	if s.members[id].count--; s.members[id].count == 0 {
		delete(s.members, id)
		s.unwatchMember(id)
	}
}

// close accepts a nil set.
func (s *waitSet) close() {
	if s != nil {
		for id := range s.members {
			s.unwatchMember(id)
		}
	}
}

func (s *waitSet) unwatchMember(id ids.Thread) {
	if remaining := slices.DeleteFunc(s.host.joiners[id], func(other *waitSet) bool { return other == s }); len(remaining) > 0 {
		s.host.joiners[id] = remaining
	} else {
		delete(s.host.joiners, id)
	}
}

// watchMembers moves the new members that have ended to s.ended, and subscribes to the results of the others.
func (s *waitSet) watchMembers() {
	h, endedCount := s.host, len(s.ended)
	s.unwatched = slices.DeleteFunc(s.unwatched, func(member *waitMember) (hasEnded bool) {
		if member.resultIndex, hasEnded = h.shard.GetResultIndex(ids.Thread(member.ref.Id)); hasEnded {
			s.ended = append(s.ended, member)
		}
		return hasEnded || member.count == 0
	})
	if len(s.ended) > endedCount {
		slices.SortFunc(s.ended, func(a, b *waitMember) int { return cmp.Compare(a.resultIndex, b.resultIndex) })
	}
	for _, member := range s.unwatched {
		id := ids.Thread(member.ref.Id)
		h.joiners[id] = append(h.joiners[id], s)
		h.applyEffects(h.shard.WatchThread(member.ref))
	}
	s.unwatched = nil
}

// handleResult is called when the result of a watched member has become known.
func (s *waitSet) handleResult(id ids.Thread) {
	s.members[id].resultIndex, _ = s.host.shard.GetResultIndex(id)
	s.ended = append(s.ended, s.members[id])
	s.waiter.wakeIfRunnable()
}

// findFirstEnded returns nil if no member is known to have ended.
func (s *waitSet) findFirstEnded() *pb.ThreadRef {
	for ; len(s.ended) > 0; s.ended = s.ended[1:] {
		if s.ended[0].count > 0 {
			return s.ended[0].ref
		}
	}
	return nil
}

func (s *waitSet) listMembers() []ids.Thread { return slices.Sorted(maps.Keys(s.members)) }

// updateWaitSet applies request, whether the call is then performed, replayed or redone.
func (t *threadRun) updateWaitSet(request *pb.WaitAnyRequest) {
	if !request.IsChange {
		t.waitSet.close()
		t.waitSet = newWaitSet(t.host, t.thread)
	}
	for _, ref := range request.Threads {
		t.waitSet.addMember(ref)
	}
	for _, id := range request.RemovedIds {
		t.waitSet.removeMember(ids.Thread(id))
	}
}

// waitForAny returns the first member of set to have ended, or nil if this thread is interrupted.
func (t *threadRun) waitForAny(set *waitSet) *pb.ThreadRef {
	if !t.passGate(pb.Activity_ACTIVITY_JOIN) {
		return nil
	}
	set.watchMembers()
	hasEnded := func() bool { return set.findFirstEnded() != nil }
	mustWait := !hasEnded()
	if !t.waitUntil(pb.Activity_ACTIVITY_JOIN, condition{isMet: hasEnded, needsBuild: true, blocks: true, listAwaited: set.listMembers}) {
		return nil
	}
	first := set.findFirstEnded()
	if mustWait {
		t.noteWakeup(first.GetId())
	}
	return first
}

// waitToJoin waits for the result of other, and puts it into call.
func (t *threadRun) waitToJoin(other *pb.ThreadRef, call *pb.CallRecord) bool {
	set := newWaitSet(t.host, t.thread)
	defer set.close()
	set.addMember(other)
	return t.waitForAny(set) != nil && t.reserveMemory(pb.Activity_ACTIVITY_JOIN, t.host.shard.GetResultSize(ids.Thread(other.Id))) &&
		t.checkStoreError(t.host.shard.PrepareJoin(call, ids.Thread(other.Id), threadStore{t.thread}))
}
