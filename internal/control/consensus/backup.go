package consensus

import (
	"log/slog"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"allstop/internal/base/pb"
)

// An operator may copy a backup to a controller that is no voter in it, and so cannot lead. While no voter has a log,
// that controller sends the backup to the first voter, which stores it as if the operator had copied it there.
// No voter chooses a fence term before that.

// backupRetryTicks is the interval between two transfers of a backup.
const backupRetryTicks = 40

// areAllVotersEmpty reports whether the voters are known, and each is known to have no log.
func (n *Node) areAllVotersEmpty() bool {
	voters := listVoters(n.getNewestConfiguration().GetMembers())
	return len(voters) > 0 && !slices.ContainsFunc(voters, func(name string) bool {
		if name == n.config.Name {
			return n.writes.synced.last.index > 0
		}
		peer := n.network.peers[name]
		return peer == nil || peer.status == nil || peer.status.Configuration != nil
	})
}

// hasBackup is false for the original file of a removed controller. The file of an earlier release has no file id,
// but the absence of any batch of this member shows that another one wrote it.
func (n *Node) hasBackup() bool {
	return n.applied.configuration != nil && (n.storage.isCopy.Load() || n.applied.batches[n.config.Name] == nil)
}

func (n *Node) sendBackup() error {
	if !n.hasBackup() || n.tickCount < n.recovery.nextBackupTick || n.applied.configuration != n.getNewestConfiguration() || !n.areAllVotersEmpty() {
		return nil
	}
	voters := listVoters(n.applied.configuration.Members)
	receiver := n.network.peers[voters[0]]
	if slices.Contains(voters, n.config.Name) || len(receiver.requests) > 0 {
		return nil
	}
	snapshot, entries, err := n.storage.getLog()
	if err != nil {
		return err
	}
	hardState := n.storage.getHardState()
	data, err := proto.Marshal(&raftpb.Message{Term: hardState.Term, Commit: hardState.Commit, Snapshot: snapshot, Entries: entries})
	if err != nil {
		return err
	}
	receiver.sendRequest(&pb.RaftRequest{Kind: &pb.RaftRequest_Backup{Backup: data}})
	n.recovery.nextBackupTick = n.tickCount + backupRetryTicks
	return nil
}

// installBackup stores the received backup if all voters are still empty, and otherwise discards it.
func (n *Node) installBackup() error {
	backup := n.recovery.receivedBackup
	n.recovery.receivedBackup = nil
	if backup == nil || n.recovery.complete || n.applied.configuration != nil || !n.areAllVotersEmpty() {
		return nil
	}
	slog.Info("restoring a backup from a controller that does not vote", "controller", n.config.Name, "commit_index", backup.GetCommit())
	n.storage.isCopy.Store(true)
	return n.initializeLog(backup.Snapshot, backup.Entries, backup.GetTerm(), backup.GetCommit())
}
