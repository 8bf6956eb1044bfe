package debugserver

import (
	"maps"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// This file counts the passes of breakpoints with a hit condition. Each shard numbers its passes in its event log. The count is
// the sum over all shards, so a repeated request counts once, and a successor gets the count from the shards.

const (
	// maxOrdinal bounds the passes of one breakpoint in one shard, so that no sum overflows. A million passes a second reach it in 12 days.
	maxOrdinal = 1 << 40
	// keptOrdinalCount is the number of a shard's last passes whose answers are kept. A shard repeats only a pass whose answer it has not
	// committed. That is one for each of limits.LiveThreadCount threads, and those in the backlog of its event log, which is smaller.
	keptOrdinalCount = 1 << 22
	bitsPerWord      = 64
	// maxWaitingRequestSize bounds the memory of the client's requests that wait for the counts of an earlier term. Each holds one native thread.
	maxWaitingRequestSize = 64 << 20
	requestOverhead       = 128
)

// shardPasses are the passes of one breakpoint in one shard.
type shardPasses struct {
	count uint64
	// satisfiedWords is a sparse bit set of the ordinals that were answered as satisfied.
	satisfiedWords map[uint64]uint64
}

func (p *shardPasses) isSatisfied(ordinal uint64) bool {
	return p.satisfiedWords[ordinal/bitsPerWord]>>(ordinal%bitsPerWord)&1 != 0
}

func (p *shardPasses) isKept(ordinal uint64) bool { return ordinal+keptOrdinalCount > p.count }

func (p *shardPasses) markSatisfied(ordinal uint64) {
	p.satisfiedWords[ordinal/bitsPerWord] |= 1 << (ordinal % bitsPerWord)
	if len(p.satisfiedWords) > 2*keptOrdinalCount/bitsPerWord {
		maps.DeleteFunc(p.satisfiedWords, func(index, _ uint64) bool { return !p.isKept((index + 1) * bitsPerWord) })
	}
}

// hitCountRequest is a request that waits for the counts of an earlier term.
type hitCountRequest struct {
	node    ids.Node
	request *pb.HitCountRequest
}

func (b *activeBreakpoint) getPasses(shard uint32) *shardPasses {
	if b.shardPasses[shard] == nil {
		b.shardPasses[shard] = &shardPasses{satisfiedWords: map[uint64]uint64{}}
	}
	return b.shardPasses[shard]
}

// AddPassCounts takes the whole state of a shard, before HandleShardState does.
func (s *Server) AddPassCounts(events *pb.ShardEvents) {
	for id, count := range events.AnsweredPassCounts {
		if breakpoint := s.breakpoints[id]; breakpoint != nil && breakpoint.shardPasses[events.Shard] == nil {
			breakpoint.advancePassCount(breakpoint.getPasses(events.Shard), min(count, maxOrdinal))
			breakpoint.dueHitCount -= int64(min(events.SatisfiedPassCounts[id], maxOrdinal))
		}
	}
}

// addHitCountRequest discards a request for a shard that does not exist, and those of the client beyond maxWaitingRequestSize.
func (s *Server) addHitCountRequest(node ids.Node, request *pb.HitCountRequest) {
	if node == ids.ClientNode {
		s.waitingRequestSize += requestOverhead + len(request.SealedMessage)
	}
	if node == ids.ClientNode && s.waitingRequestSize <= maxWaitingRequestSize || node != ids.ClientNode && int(request.Shard) < s.CountShards() {
		s.hitCountRequests = append(s.hitCountRequests, hitCountRequest{node, request})
	}
}

// answerHitCounts answers the waiting requests, unless the passes of a shard or of the client are still unknown.
func (s *Server) answerHitCounts() {
	if s.HasUnlistedShards() || s.IsClientUnprobed() {
		return
	}
	for _, waiting := range s.hitCountRequests {
		if request := waiting.request; len(request.SealedMessage) > 0 {
			s.addClientMessage(request)
		} else {
			breakpoint := s.breakpoints[request.BreakpointId]
			s.answerRequest(waiting.node, request, breakpoint != nil && breakpoint.countPass(request.Shard, request.Ordinal))
		}
	}
	s.hitCountRequests, s.waitingRequestSize = nil, 0
	s.answerClientMessages(func(request *pb.HitCountRequest) bool { return !s.hasLogpointSession(request.BreakpointId) })
}

func (s *Server) answerRequest(node ids.Node, request *pb.HitCountRequest, isSatisfied bool) {
	s.sendFrame(node, &pb.ControllerFrame{Kind: &pb.ControllerFrame_HitCountResponse{HitCountResponse: &pb.HitCountResponse{Id: request.Id, Satisfied: isSatisfied}}})
}

// advancePassCount counts the passes of a shard up to ordinal.
func (b *activeBreakpoint) advancePassCount(passes *shardPasses, ordinal uint64) {
	if ordinal > passes.count {
		previousCount := b.passCount
		b.passCount, passes.count = b.passCount+ordinal-passes.count, ordinal
		b.dueHitCount += int64(b.hitCondition.CountSatisfied(b.passCount) - b.hitCondition.CountSatisfied(previousCount))
	}
}

// countPass counts the shard's passes up to ordinal, and reports whether that one hits. After a recovery or a failover, the passes of
// a shard arrive in any order. A hit that is due then goes to the first that has none, so the number of hits is exact.
func (b *activeBreakpoint) countPass(shard uint32, ordinal uint64) bool {
	if ordinal == 0 || ordinal > maxOrdinal {
		return false
	}
	passes := b.getPasses(shard)
	if b.advancePassCount(passes, ordinal); b.dueHitCount > 0 && passes.isKept(ordinal) && !passes.isSatisfied(ordinal) {
		b.dueHitCount--
		passes.markSatisfied(ordinal)
	}
	return passes.isSatisfied(ordinal)
}
