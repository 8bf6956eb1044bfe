package node

// commitTracker lets work wait until recovery would restore the present state of a shard. Whatever a
// debugger is shown waits for that, so the failure of this node cannot take it back.
// Its counts run across the generations of the shard's event log.
type commitTracker struct {
	appendedCount uint64
	// snapshotCount is the number of records in the snapshot with which the present log began.
	snapshotCount uint64
	// backedUpCount is the number of records that a backup of the present log holds. They are committed once that log is active.
	backedUpCount, committedCount uint64
	// waiters are in order of recordCount.
	waiters []commitWaiter
	// heldOutputCount is the number of waiters from releaseOutput.
	heldOutputCount int
}

type commitWaiter struct {
	recordCount uint64
	run         func()
}

func (h *shardHost) isCommitted() bool { return h.commits.committedCount == h.commits.appendedCount }

// runAfterCommit calls run, with the build's lock held, once the records so far are committed. It does not if the shard closes first.
func (h *shardHost) runAfterCommit(run func()) {
	if h.isCommitted() {
		run()
		return
	}
	h.commits.waiters = append(h.commits.waiters, commitWaiter{h.commits.appendedCount, run})
	h.FlushLog()
}

// runCommitWaiters is called whenever the present log has advanced or has become active.
func (h *shardHost) runCommitWaiters() {
	c := &h.commits
	if h.active {
		c.committedCount = c.backedUpCount
	}
	for len(c.waiters) > 0 && c.waiters[0].recordCount <= c.committedCount {
		waiter := c.waiters[0]
		c.waiters = c.waiters[1:]
		waiter.run()
	}
}

// releaseOutput calls send once the records so far are committed, and holds the node's report back until then.
func (h *shardHost) releaseOutput(send func()) {
	h.commits.heldOutputCount++
	h.runAfterCommit(func() {
		h.commits.heldOutputCount--
		send()
	})
}

func (h *shardHost) hasHeldOutput() bool { return h.commits.heldOutputCount > 0 }
