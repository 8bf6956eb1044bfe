package node

import (
	"cmp"
	"slices"

	"allstop/internal/pb"
)

// waitSet holds the threads of a thread's last wait_any_thread. The interpreter sends only the changes
// since the previous call, so a loop over n threads takes time proportional to n.
type waitSet struct {
	members map[uint32]*waitMember
	// unwatched holds the members that have been added since the last wait. The thread is a joiner of the
	// others, until they are in ended, in the order of their results. Both may hold removed members.
	unwatched, ended []*waitMember
}

type waitMember struct {
	ref *pb.ThreadRef
	// count is the number of times that the argument holds the thread; 0 once it is removed.
	count       int
	resultIndex uint32
}

// updateWaitSet applies request, whether the call is then performed, replayed or redone.
func (t *thread) updateWaitSet(request *pb.WaitAnyRequest) {
	if !request.IsChange {
		t.clearWaitSet()
		t.waitSet = &waitSet{members: make(map[uint32]*waitMember, len(request.Threads))}
	}
	set := t.waitSet
	for _, ref := range request.Threads {
		if set.members[ref.Id] == nil {
			set.members[ref.Id] = &waitMember{ref: ref}
			set.unwatched = append(set.unwatched, set.members[ref.Id])
		}
		set.members[ref.Id].count++
	}
	for _, id := range request.RemovedIds {
		if set.members[id].count--; set.members[id].count == 0 {
			delete(set.members, id)
			t.host.removeJoiner(id, joiner{t, true})
		}
	}
}

func (t *thread) clearWaitSet() {
	if t.waitSet != nil {
		for id := range t.waitSet.members {
			t.host.removeJoiner(id, joiner{t, true})
		}
		t.waitSet = nil
	}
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

// waitForAny returns the first member of the wait set to have ended, or nil if this thread is interrupted.
func (t *thread) waitForAny() *pb.ThreadRef {
	h, set := t.host, t.waitSet
	if !t.waitUntil(pb.Activity_ACTIVITY_JOIN, condition{}) {
		return nil
	}
	endedCount := len(set.ended)
	set.unwatched = slices.DeleteFunc(set.unwatched, func(member *waitMember) (hasEnded bool) {
		if member.resultIndex, hasEnded = h.shard.GetResultIndex(member.ref.Id); hasEnded {
			set.ended = append(set.ended, member)
		}
		return hasEnded || member.count == 0
	})
	if len(set.ended) > endedCount {
		slices.SortFunc(set.ended, func(a, b *waitMember) int { return cmp.Compare(a.resultIndex, b.resultIndex) })
	}
	for _, member := range set.unwatched {
		h.addJoiner(member.ref, joiner{t, true})
	}
	set.unwatched = nil
	hasEnded := func() bool { return set.findFirstEnded() != nil }
	if !t.waitUntil(pb.Activity_ACTIVITY_JOIN, condition{isMet: hasEnded, needsBuild: true, blocks: true, waitSet: set}) {
		return nil
	}
	return set.findFirstEnded()
}

// waitToJoin waits for the result of other, and puts it into call.
func (t *thread) waitToJoin(other *pb.ThreadRef, call *pb.CallRecord) bool {
	h := t.host
	hasEnded := func() bool {
		_, known := h.shard.GetResultIndex(other.Id)
		return known
	}
	if !t.waitUntil(pb.Activity_ACTIVITY_JOIN, condition{}) {
		return false
	}
	if !hasEnded() {
		h.addJoiner(other, joiner{t, false})
		defer h.removeJoiner(other.Id, joiner{t, false})
	}
	awaited := condition{isMet: hasEnded, needsBuild: true, blocks: true, threads: []*pb.ThreadRef{other}}
	return t.waitUntil(pb.Activity_ACTIVITY_JOIN, awaited) && t.checkStoreError(h.shard.PrepareJoin(call, other.Id, threadStore{t}))
}

// joiner is a thread that waits for the result of another, in join_thread or through its wait set.
type joiner struct {
	thread      *thread
	usesWaitSet bool
}

func (h *shardHost) addJoiner(joined *pb.ThreadRef, added joiner) {
	h.joiners[joined.Id] = append(h.joiners[joined.Id], added)
	h.shard.WatchThread(joined)
}

func (h *shardHost) removeJoiner(id uint32, removed joiner) {
	if remaining := slices.DeleteFunc(h.joiners[id], func(other joiner) bool { return other == removed }); len(remaining) > 0 {
		h.joiners[id] = remaining
	} else {
		delete(h.joiners, id)
	}
}

func (h *shardHost) WakeJoiners(id, resultIndex uint32) {
	for _, waiting := range h.joiners[id] {
		if set := waiting.thread.waitSet; waiting.usesWaitSet {
			set.members[id].resultIndex = resultIndex
			set.ended = append(set.ended, set.members[id])
		}
		waiting.thread.wakeIfRunnable()
	}
	delete(h.joiners, id)
}

// listThreadIDs returns the threads that can make c true, if they are known.
func (c condition) listThreadIDs() (ids []uint32) {
	for _, ref := range c.threads {
		ids = append(ids, ref.Id)
	}
	if c.waitSet != nil {
		for id := range c.waitSet.members {
			ids = append(ids, id)
		}
		slices.Sort(ids)
	}
	return ids
}
