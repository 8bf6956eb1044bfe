package node

import (
	"slices"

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
