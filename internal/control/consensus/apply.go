package consensus

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"allstop/internal/base/pb"
	"allstop/internal/base/poolhistory"
)

// snapshotLogSize is the size of applied entries that causes a snapshot, whatever their number.
const snapshotLogSize = 64 << 20

// appliedState is the part of the replicated state that this package keeps beside the state machine.
type appliedState struct {
	index, term   uint64
	configuration *pb.RaftConfiguration
	confState     *raftpb.ConfState
	// batches holds the id of each member's last applied batch.
	batches map[string]*pb.RaftBatchID

	snapshotIndex     uint64
	sizeSinceSnapshot int
}

// applyEntries applies committed entries, and then reports that to Raft with responses.
func (n *Node) applyEntries(entries []*raftpb.Entry, responses []*raftpb.Message) error {
	previousMarkers := n.getHistory().GetMarkers()
	for _, entry := range entries {
		if err := n.applyEntry(entry); err != nil {
			return fmt.Errorf("apply entry %d: %w", entry.GetIndex(), err)
		}
	}
	if !poolhistory.HasSameMarkers(previousMarkers, n.getHistory().GetMarkers()) {
		// Every transaction writes the commit index, so the next start applies the marker before it meets a peer.
		if err := n.enqueueWrite(newLogUpdate(&raftpb.Snapshot{}, nil), nil); err != nil {
			return err
		}
	}
	return n.sendMessages(responses)
}

func (n *Node) applyEntry(entry *raftpb.Entry) error {
	n.applied.index, n.applied.term = entry.GetIndex(), entry.GetTerm()
	n.applied.sizeSinceSnapshot += len(entry.Data)
	switch {
	case entry.GetType() == raftpb.EntryConfChange:
		return n.applyConfigurationChange(entry)
	case len(entry.Data) == 0: // A new leader's first entry.
		return nil
	default:
		return n.applyBatch(entry)
	}
}

func (n *Node) applyBatch(entry *raftpb.Entry) error {
	batch := &pb.RaftBatch{}
	if err := proto.Unmarshal(entry.Data, batch); err != nil {
		return err
	}
	if compareBatchIDs(batch.Id, n.applied.batches[batch.Member]) <= 0 {
		return nil
	}
	n.applied.batches[batch.Member] = batch.Id
	results, err := n.config.StateMachine.ApplyCommands(entry.GetIndex(), batch.Commands)
	if err != nil {
		return err
	}
	if batch.Member == n.config.Name {
		n.proposals.completeBatch(batch.Id, func(index int) outcome { return outcome{result: results[index]} })
	}
	return nil
}

func (n *Node) restoreSnapshot(snapshot *raftpb.Snapshot) error {
	metadata, content := snapshot.GetMetadata(), &pb.RaftSnapshot{}
	if err := proto.Unmarshal(snapshot.Data, content); err != nil {
		return fmt.Errorf("decode snapshot %d: %w", metadata.GetIndex(), err)
	}
	if err := n.config.StateMachine.RestoreSnapshot(content.State); err != nil {
		return fmt.Errorf("restore snapshot %d: %w", metadata.GetIndex(), err)
	}
	if content.AppliedBatches == nil {
		content.AppliedBatches = map[string]*pb.RaftBatchID{}
	}
	n.applied = appliedState{
		index:         metadata.GetIndex(),
		term:          metadata.GetTerm(),
		configuration: content.Configuration,
		confState:     metadata.GetConfState(),
		batches:       content.AppliedBatches,
		snapshotIndex: metadata.GetIndex(),
	}
	n.proposals.completeBatch(n.applied.batches[n.config.Name], func(int) outcome { return outcome{err: ErrResultLost} })
	return nil
}

func (n *Node) encodeSnapshot(configuration *pb.RaftConfiguration) ([]byte, error) {
	state, err := n.config.StateMachine.EncodeSnapshot()
	if err != nil {
		return nil, err
	}
	return proto.Marshal(&pb.RaftSnapshot{Configuration: configuration, AppliedBatches: n.applied.batches, State: state})
}

// compactLog replaces the applied entries with a snapshot once they are many or large. It also does
// so after a change of the configuration, because a new member refuses a snapshot that omits it.
func (n *Node) compactLog() error {
	applied := &n.applied
	if applied.index-applied.snapshotIndex < n.config.SnapshotEntryCount && applied.sizeSinceSnapshot < snapshotLogSize &&
		applied.configuration.GetIndex() <= applied.snapshotIndex {
		return nil
	}
	data, err := n.encodeSnapshot(applied.configuration)
	if err != nil {
		return err
	}
	// The entries since the previous snapshot stay in memory, for members that lag a little.
	update, err := n.storage.compactLog(applied.index, applied.confState, data, applied.snapshotIndex)
	if err != nil {
		return err
	}
	applied.snapshotIndex, applied.sizeSinceSnapshot = applied.index, 0
	return n.enqueueWrite(update, nil)
}
