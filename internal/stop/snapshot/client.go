package snapshot

import (
	"slices"

	"allstop/internal/base/pb"
)

// clientState is what a revision shows of the build's client agent.
type clientState struct {
	// node is an index into Snapshot.nodes.
	node               uint32
	state              pb.ThreadState
	unconfirmedThreads []uint32
}

// SetClient must precede ListThreads. node is the index of the client agent in Snapshot.nodes, and report may be nil.
// The stop is complete only if the client has stopped entirely, since it may print or write files without any thread on it.
func (r *Revision) SetClient(node uint32, state pb.ThreadState, report *Report) {
	r.client = &clientState{node: node, state: state}
	if report != nil {
		r.client.unconfirmedThreads = report.UnconfirmedThreads
	}
	r.Snapshot.Complete = r.Snapshot.Complete && state == stateStopped && len(r.client.unconfirmedThreads) == 0
}

// placeThread shows a thread that is in run_on_client on the client, with the worse of the states there and on its node.
func (c *clientState) placeThread(thread *pb.SnapshotThread) {
	state := c.state
	if slices.Contains(c.unconfirmedThreads, thread.Info.Id) {
		state = max(state, pb.ThreadState_THREAD_STATE_UNCONFIRMED)
	}
	if state >= thread.State {
		thread.Node, thread.State = c.node, state
	}
	if thread.State != stateStopped {
		thread.Stack = 0
	}
}

// IsCompleteWithout reports whether the shards of all nodes but the one at that index in Snapshot.nodes have stopped entirely.
func (r *Revision) IsCompleteWithout(node uint32) bool {
	return isComplete(slices.DeleteFunc(slices.Clone(r.Shards), func(shard Shard) bool { return shard.Node == node }))
}
