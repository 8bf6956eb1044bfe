package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"os"
	"slices"
	"strings"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"allstop/internal/base/pb"
	"allstop/internal/base/poolhistory"
)

// Raft takes two logs for equal up to an entry with the same index and term. That holds only within one
// history: another pool, or this one before a restore, may have used the same numbers. A member therefore
// ignores a peer whose state is not a prefix or an extension of its own. A starting member with such a disk
// finds no fence peers, and so takes no part in the group.

// ErrDiskSetAside means that RunMember has renamed a file that it cannot verify. The caller must open the member again.
var ErrDiskSetAside = errors.New("the data directory has no pool identity, but the other controllers have one")

var errUnidentified = errors.New("only one of them has a pool identity")

// History gives the state machine an identity; see package poolhistory.
type History interface {
	// EncodeMarkerCommand returns a command that adds a new marker. isGroupRestart means that the group continues from its disks
	// alone, so that their rollback would not be detected. restoredIndexes is empty unless an operator has declared such a rollback.
	EncodeMarkerCommand(restoredIndexes []uint64, isGroupRestart bool) ([]byte, error)
	// DecodeMarkerCommand returns the id of the marker that command adds, if it adds one.
	DecodeMarkerCommand(command []byte) (id uint64, isMarker bool)
	// GetHistory describes the applied commands.
	GetHistory() *pb.PoolHistory
}

// proposeMarker makes a marker the first command of this process. The member is not ready until it is applied.
func (n *Node) proposeMarker(fencePeers []*pb.RaftStatus) error {
	if n.config.History == nil {
		return nil
	}
	members := append(slices.Clone(fencePeers), n.buildPeerStatus(false))
	isGroupRestart := slices.ContainsFunc(members, (*pb.RaftStatus).GetHasEarlierState) && !slices.ContainsFunc(members, (*pb.RaftStatus).GetReady)
	var restoredIndexes []uint64
	for _, member := range members {
		// Beside a ready member, a restored disk is only an old one, and catches up.
		if isGroupRestart && member.GetRestoredIndex() > 0 {
			restoredIndexes = append(restoredIndexes, member.GetRestoredIndex())
		}
	}
	command, err := n.config.History.EncodeMarkerCommand(restoredIndexes, isGroupRestart)
	n.markerOutcome = make(chan outcome, 1)
	n.proposals.waiting = slices.Insert(n.proposals.waiting, 0, proposal{ctx: context.Background(), command: command, done: n.markerOutcome})
	return err
}

// completeRestore removes the declaration of a restore, once the marker of this process has accounted for it.
func (n *Node) completeRestore() error {
	if n.restoredIndex == 0 || !n.recovery.complete || !n.hasAppliedMarker() {
		return nil
	}
	n.restoredIndex = 0
	return poolhistory.Restored.RemoveFile(n.config.Directory)
}

func (n *Node) hasAppliedMarker() bool { return len(n.markerOutcome) == cap(n.markerOutcome) }

func (n *Node) getHistory() *pb.PoolHistory {
	if n.config.History == nil {
		return nil
	}
	history := n.config.History.GetHistory()
	if len(history.Markers) == 0 {
		history.UnappliedMarkerIds = n.listUnappliedMarkers()
	}
	return history
}

// listUnappliedMarkers returns the ids of the markers in the log after the applied entries.
func (n *Node) listUnappliedMarkers() (markerIDs []uint64) {
	lastIndex := n.storage.getLastPosition().index
	if lastIndex <= n.applied.index {
		return nil
	}
	entries, _ := n.storage.Entries(n.applied.index+1, lastIndex+1, math.MaxUint64) // Only applied entries are compacted.
	for _, entry := range entries {
		batch := &pb.RaftBatch{}
		if entry.GetType() != raftpb.EntryNormal || proto.Unmarshal(entry.Data, batch) != nil {
			continue
		}
		for _, command := range batch.Commands {
			if id, isMarker := n.config.History.DecodeMarkerCommand(command); isMarker {
				markerIDs = append(markerIDs, id)
			}
		}
	}
	return markerIDs
}

// hasFirstMarker reports whether a member with history has the marker poolID. It need not know that the marker is
// committed: a quorum has a committed entry in its logs, but after a crash only one member may have the commit index.
func hasFirstMarker(history *pb.PoolHistory, poolID uint64) bool {
	return len(history.GetMarkers()) > 0 && history.Markers[0].Id == poolID || slices.Contains(history.GetUnappliedMarkerIds(), poolID)
}

// isUnidentified reports whether other has a pool identity, and a starting member with status has log entries that need not be of that pool.
func isUnidentified(status *pb.RaftStatus, other *pb.PoolHistory) bool {
	return !status.Fenced && status.LastLogIndex > 1 && len(status.History.GetMarkers()) == 0 &&
		len(other.GetMarkers()) > 0 && !hasFirstMarker(status.History, other.Markers[0].Id)
}

// checkPeerHistory returns the reason why this member must ignore a peer with that status, if there is one.
func (n *Node) checkPeerHistory(status *pb.RaftStatus) error {
	own := n.buildPeerStatus(false)
	if isUnidentified(own, status.History) || isUnidentified(status, own.History) {
		return errUnidentified
	}
	return poolhistory.CheckCompatible(own.History, status.History)
}

// refuseStatus stops counting peer as a member, until it sends a status that is acceptable.
func (n *Node) refuseStatus(peer *peer, status *pb.RaftStatus, reason error) {
	if peer.refusal == nil && !errors.Is(reason, errUnidentified) {
		slog.Error("the data directories of two controllers do not match", "controller", n.config.Name, "peer", peer.name, "error", reason)
	}
	peer.status, peer.refusedStatus, peer.refusal = nil, status, reason
}

// isAcceptedMember reports whether id is that of a member of the group whom this one does not ignore.
func (n *Node) isAcceptedMember(id uint64) bool {
	return slices.ContainsFunc(n.getNewestConfiguration().GetMembers(), func(member *pb.RaftMember) bool {
		peer := n.network.peers[member.Name]
		return computeMemberID(member.Name) == id && (peer == nil || peer.refusal == nil)
	})
}

// hasSplitOff reports whether this member has gone on as the sole voter from an old disk, while its pool has other members.
func (n *Node) hasSplitOff() bool {
	for _, peer := range n.network.peers {
		if _, hasDiverged := errors.AsType[*poolhistory.DivergenceError](peer.refusal); hasDiverged && n.isSoleVoter() &&
			findMember(peer.refusedStatus.Configuration.GetMembers(), n.config.Name) != nil {
			return true
		}
	}
	return false
}

// describeRefusals returns an empty string if this member ignores no peer.
func (n *Node) describeRefusals() string {
	var reasons []string
	for _, name := range slices.Sorted(maps.Keys(n.network.peers)) {
		if refusal := n.network.peers[name].refusal; refusal != nil {
			reasons = append(reasons, fmt.Sprintf("the data directories of %s and %s do not match: %v", n.config.Name, name, refusal))
		}
	}
	if len(reasons) == 0 {
		return ""
	}
	return strings.Join(reasons, "; ") + "; stop the controller that has the wrong one, and start it with an empty directory"
}

// isDiskReplaceable reports whether this member's disk has no identity, while enough peers to overlap
// every quorum agree on one. The disk may be of their pool or of another, and an empty one is safe in both cases.
func (n *Node) isDiskReplaceable() bool {
	for _, peer := range n.network.peers {
		if markers := peer.refusedStatus.GetHistory().GetMarkers(); errors.Is(peer.refusal, errUnidentified) && len(markers) > 0 {
			// The peer may have the disk of a smaller pool.
			voterCount := max(len(listVoters(peer.refusedStatus.Configuration.GetMembers())), len(n.config.Addresses))
			if n.countPeersOfPool(markers[0].Id) >= (voterCount+1)/2 {
				return true
			}
		}
	}
	return false
}

func (n *Node) countPeersOfPool(poolID uint64) (peerCount int) {
	for _, peer := range n.network.peers {
		if hasFirstMarker(cmp.Or(peer.status, peer.refusedStatus).GetHistory(), poolID) {
			peerCount++
		}
	}
	return peerCount
}

// setDiskAside keeps the file under another name. A transaction in flight writes to the renamed file.
func (n *Node) setDiskAside() error {
	path := n.storage.path + unidentifiedSuffix
	if err := os.Rename(n.storage.path, path); err != nil {
		return err
	}
	slog.Warn("starting with an empty disk", "error", ErrDiskSetAside, "unidentified_file", path)
	return ErrDiskSetAside
}
