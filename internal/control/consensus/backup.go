package consensus

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"github.com/gofrs/flock"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"allstop/internal/base/pb"
	"allstop/internal/base/poolhistory"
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

// DeclareRestore makes the next start of all members begin a generation from directory, which no member may be using.
func DeclareRestore(directory string) error {
	if _, err := os.Stat(filepath.Join(directory, storageFileName)); err != nil {
		return fmt.Errorf("%s is not the data directory of a controller: %w", directory, err)
	}
	// A lock file that the operator's account creates might be inaccessible to the daemon.
	lock := flock.New(filepath.Join(directory, lockFileName), flock.SetFlag(os.O_RDONLY))
	defer lock.Close()
	if isLocked, err := lock.TryLock(); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	} else if err == nil && !isLocked {
		return fmt.Errorf("a controller uses the data directory %s; stop all controllers first", directory)
	}
	return poolhistory.Restored.WriteFile(directory)
}

func (n *Node) sendBackup() error {
	if n.restoredIndex == 0 || n.applied.configuration == nil || n.tickCount < n.recovery.nextBackupTick || n.applied.configuration != n.getNewestConfiguration() || !n.areAllVotersEmpty() {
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
	if err := poolhistory.Restored.WriteFile(n.config.Directory); err != nil {
		return err
	}
	err := n.initializeLog(backup.Snapshot, backup.Entries, backup.GetTerm(), backup.GetCommit())
	n.hasEarlierState = true
	n.markRestored()
	return err
}

// markRestored takes the present log for the one that an operator has restored.
func (n *Node) markRestored() {
	n.restoredIndex = max(n.storage.getLastPosition().index, 1)
}
