package node

import (
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/node/executor"
	"allstop/internal/threads/shard"
)

// After a failure or a drain, a shard may be on a node that is smaller than its first one, or even lacks its labels.
// That node serves the shard's results and messages, but runs nothing that it does not suit.

// admitOnHost returns false if host is relocated, and this node lacks its labels or is too small for command, which may
// be nil. It then asks the coordinator to move the shard again.
func (b *build) admitOnHost(host *shardHost, command *pb.CommandRequest) bool {
	if !host.isRelocated {
		return true
	}
	selector := shard.RemoveResources(b.shards.table[host.id].GetSelector())
	if shard.MatchNode(b.node.record, selector) && (command == nil || executor.FitsNode(b.node.record, command)) {
		return true
	}
	if command != nil {
		selector = shard.RequireResources(selector, command)
	}
	if key := shard.FormatLabels(selector); !slices.Contains(host.requestedSelectors, key) {
		host.requestedSelectors = append(host.requestedSelectors, key)
		request := &pb.LeaseRequest{Selector: selector, WaitingShard: new(uint32(host.id))}
		// The request has no answer, so each new coordinator gets it too.
		b.link.sendRequest(&pb.NodeFrame{Kind: &pb.NodeFrame_LeaseRequest{LeaseRequest: request}}, &request.Id, func(*pb.ControllerFrame) {})
	}
	return false
}

// waitForRelocation returns errInterrupted once the shard has left this node, or the thread is interrupted otherwise.
func (t *thread) waitForRelocation(activity pb.Activity) error {
	return t.waitUntil(activity, condition{isMet: func() bool { return false }, needsBuild: true})
}

// resourceRequirement is what a thread needs of its node: the size of its largest commands, since it may run more of them.
type resourceRequirement struct {
	cpuCount, memoryMiB uint32
	// isKnown is set from the thread's first command or wait on this node that is not replayed.
	isKnown bool
}

func (t *thread) updateRequiredResources(request *pb.Request) {
	required := &t.requiredResources
	switch kind := request.Kind.(type) {
	case *pb.Request_Command:
		// A thread that waits for a larger node can do so on any other.
		if executor.FitsNode(t.build.node.record, kind.Command) {
			required.cpuCount, required.memoryMiB = max(required.cpuCount, kind.Command.Cpus), max(required.memoryMiB, kind.Command.MemoryMib)
		}
	case *pb.Request_Receive, *pb.Request_Join, *pb.Request_WaitAny, *pb.Request_SleepNs, *pb.Request_SleepUntilNs, *pb.Request_ClientCall:
	default:
		return
	}
	required.isKnown = required.isKnown || t.replay.offset >= t.replay.end
}

// reportRequirement tells the coordinator what the threads of shard id need, if that is known. The coordinator repeats its request.
func (b *build) reportRequirement(id ids.Shard) {
	host, largest := b.shards.findRunningHost(id), &pb.CommandRequest{}
	if host == nil {
		return
	}
	for _, t := range host.threads {
		required := t.requiredResources
		if !required.isKnown && !t.isBlocked {
			return
		}
		largest.Cpus, largest.MemoryMib = max(largest.Cpus, required.cpuCount), max(largest.MemoryMib, required.memoryMiB)
	}
	original := b.shards.table[id].GetSelector()
	selector := shard.RequireResources(shard.RemoveResources(original), largest)
	if shard.MatchNode(b.node.record, original) {
		// After a continue_as, a history lacks the command for which its thread has moved to this shard.
		selector = shard.MergeSelectors(selector, original)
	}
	b.link.sendFrame(&pb.NodeFrame{Kind: &pb.NodeFrame_LeaseRequest{LeaseRequest: &pb.LeaseRequest{Selector: selector, DrainingShard: new(uint32(id))}}})
}
