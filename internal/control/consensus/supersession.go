package consensus

import (
	"errors"
	"log/slog"

	"go.etcd.io/raft/v3/raftpb"
)

// ErrSuperseded means that a later process with this member's name has taken part in the group, as while this one was
// suspended. The group counts on that one's votes and acknowledgements, so the caller must open the member again, to recover.
var ErrSuperseded = errors.New("another process has acted as this controller")

// isAddressedToLaterProcess reports whether message presumes an acknowledgement of entries that this member lacks. Raft would panic.
func (n *Node) isAddressedToLaterProcess(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgHeartbeat && message.GetTerm() >= n.raft.BasicStatus().GetTerm() &&
		message.GetCommit() > n.storage.getLastPosition().index
}

// checkSupersession also fails once a later process has committed a batch, since all batches of this one then count as duplicates.
func (n *Node) checkSupersession() error {
	if n.recovery.isSuperseded || n.proposals.id != nil && n.applied.batches[n.config.Name].GetFirstTerm() > n.proposals.id.FirstTerm {
		slog.Warn("restarting", "controller", n.config.Name, "error", ErrSuperseded)
		return ErrSuperseded
	}
	return nil
}
