package node

import (
	"context"
	"fmt"
	"slices"
	"time"

	"allstop/internal/pb"
	"allstop/internal/shard"
)

// logSavePollInterval is how often a thread that must move checks whether its log lines have been saved.
const logSavePollInterval = 20 * time.Millisecond

// computeReservation returns the CPU slots and the memory limit in MiB of a command on node. Each slot comes with
// an equal share of the memory, so the limits of the running commands never add up to more than the node has.
func computeReservation(node *pb.NodeRecord, request *pb.CommandRequest) (slotCount int, memoryMiB uint32) {
	slots, memory := uint64(node.Slots), uint64(max(node.MemoryMib, 1))
	if request.MemoryMib == 0 {
		return int(request.Cpus), uint32(memory * min(uint64(request.Cpus), slots) / slots)
	}
	return int(max(uint64(request.Cpus), (uint64(request.MemoryMib)*slots+memory-1)/memory)), request.MemoryMib
}

func fitsNode(node *pb.NodeRecord, request *pb.CommandRequest) bool {
	return request.Cpus <= node.Slots && request.MemoryMib <= node.MemoryMib
}

// listCandidateNodes returns the registered nodes that have the labels of t.
func (t *thread) listCandidateNodes() (nodes []*pb.NodeRecord) {
	for _, status := range t.build.node.agent.ListNodes() {
		if shard.MatchNode(status.Record, t.getSelector()) {
			nodes = append(nodes, status.Record)
		}
	}
	return nodes
}

func (t *thread) getSelector() map[string]string { return t.build.table[t.host.id].GetSelector() }

// fitsEveryCandidate reports whether t can run request wherever load balancing moves it.
func (t *thread) fitsEveryCandidate(request *pb.CommandRequest) bool {
	return request.Cpus == 1 && request.MemoryMib == 0 ||
		!slices.ContainsFunc(t.listCandidateNodes(), func(node *pb.NodeRecord) bool { return !fitsNode(node, request) })
}

// moveToLargerNode handles a command that is too large for this node. It returns nil if t is interrupted, as it is by the move.
func (t *thread) moveToLargerNode(request *pb.CommandRequest) *pb.Outcome {
	self := t.build.node.record
	problem := fmt.Sprintf("cpus is %d, but node %s has %d CPU slots", request.Cpus, self.Peer.Name, self.Slots)
	if request.Cpus <= self.Slots {
		problem = fmt.Sprintf("memory_mib is %d, but node %s has %d MiB", request.MemoryMib, self.Peer.Name, self.MemoryMib)
	}
	candidates := t.listCandidateNodes()
	index := slices.IndexFunc(candidates, func(node *pb.NodeRecord) bool { return fitsNode(node, request) })
	if index < 0 {
		return &pb.Outcome{Error: problem + ", and no other node with the thread's labels is large enough"}
	}
	if t.pinned || !t.host.shard.CanMoveAfterLogSave(t.image) {
		return &pb.Outcome{Error: fmt.Sprintf("%s; %s is large enough, but the thread cannot move there, because it is main, has "+
			"exchanged messages, has called get_node or has moved before; run the command in a new thread", problem, candidates[index].Peer.Name)}
	}
	target, refusal, hasAnswer := t.takePlacement(shard.RequireResources(t.getSelector(), request))
	if !hasAnswer {
		return nil
	}
	if reason := refusal + target.err; reason != "" {
		return &pb.Outcome{Error: problem + "; " + reason}
	}
	for !t.isInterrupted() && !t.host.shard.CanMove(t.image) {
		t.runOperation(pb.Activity_ACTIVITY_COMMAND, func(context.Context) *pb.Outcome {
			time.Sleep(logSavePollInterval)
			return nil
		})
	}
	if !t.isInterrupted() {
		t.move = &pb.MoveOrder{FromShard: t.host.id, ToShard: target.shard}
		// This aborts the interpreter, as for any interruption.
		t.waitUntil(pb.Activity_ACTIVITY_COMMAND, condition{})
	}
	return nil
}
