package shard

import (
	"cmp"
	"maps"
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// WaitSet holds the threads whose results one thread waits for. For wait_any_thread the interpreter sends only the
// changes since the previous call, so a loop over n threads takes time proportional to n.
type WaitSet struct {
	shard   *Shard
	waiter  ids.Thread
	members map[ids.Thread]*waitMember
	// unwatched holds the members that have been added since the last wait. The set is in Shard.joiners for the
	// others, until they are in ended, in the order of their ends. Both lists may hold removed members.
	unwatched, ended []*waitMember
	// unanswered holds the members that may have ended at any time, because their shards have not answered the watch.
	unanswered map[ids.Thread]bool
}

type waitMember struct {
	ref *pb.ThreadRef
	// count is the number of times that the argument holds the thread; 0 once it is removed.
	count       int
	resultIndex uint32
}

// NewWaitSet returns an empty set. waiter must close it before it ends or moves.
func (s *Shard) NewWaitSet(waiter ids.Thread) *WaitSet {
	return &WaitSet{shard: s, waiter: waiter, members: map[ids.Thread]*waitMember{}, unanswered: map[ids.Thread]bool{}}
}

// HasMember reports whether thread id has been added more often than removed.
func (s *WaitSet) HasMember(id ids.Thread) bool { return s.members[id] != nil }

// AddMember takes effect at the next WatchMembers.
func (s *WaitSet) AddMember(ref *pb.ThreadRef) {
	id := ids.Thread(ref.Id)
	if s.members[id] == nil {
		s.members[id] = &waitMember{ref: ref}
		s.unwatched = append(s.unwatched, s.members[id])
		s.shard.waitMemberCount++
	}
	s.members[id].count++
}

// RemoveMember undoes one AddMember.
func (s *WaitSet) RemoveMember(id ids.Thread) {
	if s.members[id].count--; s.members[id].count == 0 {
		delete(s.members, id)
		s.shard.waitMemberCount--
		delete(s.unanswered, id)
		s.unwatchMember(id)
	}
}

// Close accepts a nil set.
func (s *WaitSet) Close() {
	if s != nil {
		for id := range s.members {
			s.unwatchMember(id)
		}
		s.shard.waitMemberCount -= len(s.members)
		clear(s.members)
	}
}

func (s *WaitSet) unwatchMember(id ids.Thread) {
	if remaining := slices.DeleteFunc(s.shard.joiners[id], func(other *WaitSet) bool { return other == s }); len(remaining) > 0 {
		s.shard.joiners[id] = remaining
	} else {
		delete(s.shard.joiners, id)
	}
}

// WatchMembers subscribes to the results of the new members that have not ended. Each of those results wakes the waiter.
func (s *WaitSet) WatchMembers() Effects {
	state, endedCount := s.shard.state, len(s.ended)
	for _, member := range s.unwatched {
		id, hasEnded := ids.Thread(member.ref.Id), false
		if member.resultIndex, hasEnded = state.resultIndexes[id]; hasEnded {
			s.ended = append(s.ended, member)
		} else if member.count > 0 {
			s.shard.joiners[id] = append(s.shard.joiners[id], s)
			if !state.watched[id] && state.threads[id] == nil {
				s.shard.appendRecord(&pb.Record{Kind: &pb.Record_Watch{Watch: member.ref}})
			}
			if state.unansweredWatches[id] {
				s.unanswered[id] = true
			}
		}
	}
	if s.unwatched = nil; len(s.ended) > endedCount {
		slices.SortFunc(s.ended, s.compareEnds)
	}
	s.shard.acceptOwnEnvelopes()
	return s.shard.takeEffects()
}

// wakeJoiners is called when the result of thread id has become known.
func (s *Shard) wakeJoiners(id ids.Thread) {
	for _, set := range s.joiners[id] {
		set.members[id].resultIndex = s.state.resultIndexes[id]
		index, _ := slices.BinarySearchFunc(set.ended, set.members[id], set.compareEnds)
		set.ended = slices.Insert(set.ended, index, set.members[id])
		delete(set.unanswered, id)
		s.effects.Woken = append(s.effects.Woken, set.waiter)
	}
	delete(s.joiners, id)
}

// confirmMembers is called when the shard of thread id has answered that it is running.
func (s *Shard) confirmMembers(id ids.Thread) {
	for _, set := range s.joiners[id] {
		delete(set.unanswered, id)
	}
	s.wakeSetsWithEnds(id)
}

// wakeSetsWithEnds wakes the waiters that may have waited only for news of thread id.
func (s *Shard) wakeSetsWithEnds(id ids.Thread) {
	for _, set := range s.joiners[id] {
		if len(set.ended) > 0 {
			s.effects.Woken = append(s.effects.Woken, set.waiter)
		}
	}
}

// compareEnds orders ended members by the build clock, and then by the arrival of their results.
func (s *WaitSet) compareEnds(a, b *waitMember) int {
	endClocks := s.shard.state.resultEndClocks
	return cmp.Or(cmp.Compare(endClocks[a.resultIndex], endClocks[b.resultIndex]), cmp.Compare(a.resultIndex, b.resultIndex))
}

// FindFirstEnded returns nil if no member is known to have ended, or one without an answer may have ended earlier.
// The shards for which isUnplaced returns true have run no thread, and need not answer, also for a thread that has moved there.
func (s *WaitSet) FindFirstEnded(isUnplaced func(ids.Shard) bool) *pb.ThreadRef {
	for id := range s.unanswered {
		if !isUnplaced(ids.Shard(s.members[id].ref.Shard)) && !slices.ContainsFunc(s.shard.state.forwardedWatches[id], isUnplaced) {
			return nil
		}
	}
	for ; len(s.ended) > 0; s.ended = s.ended[1:] {
		if s.ended[0].count > 0 {
			return s.ended[0].ref
		}
	}
	return nil
}

// ListMembers returns the members in order of id.
func (s *WaitSet) ListMembers() []ids.Thread { return slices.Sorted(maps.Keys(s.members)) }
