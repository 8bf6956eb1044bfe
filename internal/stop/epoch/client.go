package epoch

import (
	"slices"

	"allstop/internal/base/ids"
)

// The client agent of a build is a member without shards or a build clock. It is a member if the nodes passed to
// SetTopology include ids.ClientNode. It steps only native threads: a thread that calls it needs the whole build to run.

func (m *member) isClient() bool { return m.name == ids.ClientNode }

// iterateCandidates yields whatever is a member if it has a status: the owners of the shards, and the client agent.
func (c *Coordinator) iterateCandidates(yield func(nodeIncarnation) bool) {
	for _, shard := range c.shards {
		if !yield(shard.owner) {
			return
		}
	}
	yield(nodeIncarnation{name: ids.ClientNode})
}

// findClient returns the index of the client agent in r.nodes, or -1.
func (r *revision) findClient() int {
	return slices.IndexFunc(r.nodes, func(node revisionNode) bool { return node.name == ids.ClientNode })
}

// addClient applies the state of the client agent to the snapshot, whose threads are not listed yet.
func (r *revision) addClient() {
	if index := r.findClient(); index >= 0 {
		if r.IsCompleteWithout(uint32(index)) {
			r.Snapshot.NodeRunDigest = (&revision{nodes: slices.Delete(slices.Clone(r.nodes), index, index+1)}).computeRunDigest()
		}
		r.SetClient(uint32(index), r.nodes[index].state, r.nodes[index].report)
	}
}

// announceMissingClient explains a partial stop, since that may have no thread which is not stopped.
func (c *Coordinator) announceMissingClient(r *revision) {
	if index := r.findClient(); index >= 0 && r.nodes[index].state != stateStopped {
		c.emitNotice("The client of the build has not confirmed this stop. It may still run commands, write files and print.")
	}
}

func (c *Coordinator) announceLateClient(m *member) {
	if !m.isClient() || c.phase != PhaseStopped || c.stop.lateNoticeSent {
		return
	}
	if r := c.stop.revision; r.isImprovedBy(&r.nodes[r.findClient()], m) {
		c.stop.lateNoticeSent = true
		c.emitNotice("The client of the build has confirmed the stop late. Use refresh to see its threads.")
	}
}
