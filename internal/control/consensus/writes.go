package consensus

import (
	"go.etcd.io/raft/v3/raftpb"
)

// RunMember changes the state in memory at once, and the file follows in the background. Only votes and
// acknowledgements of entries wait for it. A stalled disk therefore delays neither heartbeats nor reads,
// and delays commands only if the other members form no quorum. That lasts for a follower until MaxInflightMsgs
// appends are unacknowledged, or the leader changes: it then receives no further entries and ceases to be ready.

// maxQueuedWriteCount bounds the memory that a stalled disk costs. At the bound RunMember waits for the disk, so the
// member falls silent and the others replace it.
const maxQueuedWriteCount = 1024

// write is a change of the file, if any, and the messages that must follow it and all earlier changes.
type write struct {
	update    fileUpdate
	responses []*raftpb.Message
}

// storageState is the part of the storage that recovery depends on.
type storageState struct {
	term uint64
	last logPosition
}

// writeQueue keeps one transaction in flight. The next takes all writes that arrived meanwhile.
type writeQueue struct {
	waiting, inFlight []write
	// results receives the error of the transaction in flight, whose success makes inFlightState the synced one.
	results               chan error
	synced, inFlightState storageState
	// The same for the index of the applied configuration, each change of which writes a snapshot.
	syncedConfigurationIndex, inFlightConfigurationIndex uint64
}

func (n *Node) enqueueWrite(update fileUpdate, responses []*raftpb.Message) error {
	queue := &n.writes
	if update == nil && len(queue.waiting)+len(queue.inFlight) == 0 {
		return n.sendMessages(responses)
	}
	if update != nil || len(responses) > 0 {
		queue.waiting = append(queue.waiting, write{update: update, responses: responses})
	}
	if len(queue.waiting) >= maxQueuedWriteCount && len(queue.inFlight) > 0 {
		return n.completeTransaction(<-queue.results)
	}
	return nil
}

// startTransaction writes all waiting changes, unless a transaction is in flight.
func (n *Node) startTransaction() {
	queue := &n.writes
	if len(queue.inFlight) > 0 || len(queue.waiting) == 0 {
		return
	}
	queue.inFlight, queue.waiting, queue.inFlightState = queue.waiting, nil, n.storage.getState()
	queue.inFlightConfigurationIndex = n.applied.configuration.GetIndex()
	var updates []fileUpdate
	for _, write := range queue.inFlight {
		if write.update != nil {
			updates = append(updates, write.update)
		}
	}
	hardState := n.storage.getHardState()
	n.goroutines.Go(func() { queue.results <- n.storage.updateFile(hardState, updates...) })
}

func (n *Node) completeTransaction(err error) error {
	if err != nil {
		return err
	}
	queue := &n.writes
	completed := queue.inFlight
	queue.inFlight, queue.synced, queue.syncedConfigurationIndex = nil, queue.inFlightState, queue.inFlightConfigurationIndex
	for _, write := range completed {
		if err := n.sendMessages(write.responses); err != nil {
			return err
		}
	}
	return nil
}

// flushWrites completes all writes without sending their responses, so that the file of a stopped member has every applied entry.
func (n *Node) flushWrites() error {
	queue := &n.writes
	for n.startTransaction(); len(queue.inFlight) > 0; n.startTransaction() {
		if err := <-queue.results; err != nil {
			return err
		}
		queue.inFlight = nil
	}
	return nil
}
