package debugserver

import (
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// This file counts the passes of breakpoints with a hit condition. Each shard numbers its passes in its event log. The count is
// the sum over all shards, so a repeated request counts once, and a successor gets the count from the shards.

// maxSatisfiedCount bounds the answers that are kept for a shard. A recovery repeats only the passes whose answers it had not logged.
const maxSatisfiedCount = 4096

// shardPasses are the passes of one breakpoint in one shard.
type shardPasses struct {
	count uint64
	// satisfied holds, in ascending order, the last ordinals that met the hit condition.
	satisfied []uint64
}

// hitCountRequest is a request that waits for the counts of an earlier term.
type hitCountRequest struct {
	node    ids.Node
	request *pb.HitCountRequest
}

func (b *activeBreakpoint) getPasses(shard uint32) *shardPasses {
	if b.shardPasses[shard] == nil {
		b.shardPasses[shard] = &shardPasses{}
	}
	return b.shardPasses[shard]
}

// AddPassCounts takes the whole state of a shard, before HandleShardState does.
func (s *Server) AddPassCounts(events *pb.ShardEvents) {
	for id, count := range events.AnsweredPassCounts {
		if breakpoint := s.breakpoints[id]; breakpoint != nil && breakpoint.shardPasses[events.Shard] == nil {
			breakpoint.getPasses(events.Shard).count = count
			for range count {
				breakpoint.advancePassCount()
			}
			breakpoint.dueHitCount -= int64(events.SatisfiedPassCounts[id])
		}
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
	s.hitCountRequests = nil
	s.answerClientMessages(func(request *pb.HitCountRequest) bool { return !s.hasLogpointSession(request.BreakpointId) })
}

func (s *Server) answerRequest(node ids.Node, request *pb.HitCountRequest, isSatisfied bool) {
	s.sendFrame(node, &pb.ControllerFrame{Kind: &pb.ControllerFrame_HitCountResponse{HitCountResponse: &pb.HitCountResponse{Id: request.Id, Satisfied: isSatisfied}}})
}

func (b *activeBreakpoint) advancePassCount() {
	if b.passCount++; b.hitCondition.IsSatisfied(b.passCount) {
		b.dueHitCount++
	}
}

// countPass counts the shard's passes up to ordinal, and reports whether that one meets the hit condition.
func (b *activeBreakpoint) countPass(shard uint32, ordinal uint64) bool {
	passes := b.getPasses(shard)
	for passes.count < ordinal {
		passes.count++
		if b.advancePassCount(); b.dueHitCount > 0 {
			b.dueHitCount--
			passes.satisfied = append(passes.satisfied[max(len(passes.satisfied)-maxSatisfiedCount+1, 0):], passes.count)
		}
	}
	_, isSatisfied := slices.BinarySearch(passes.satisfied, ordinal)
	return isSatisfied
}
