package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"allstop/internal/base/pb"
)

// A starting member may have forgotten votes and acknowledged entries. It ignores all Raft messages
// until it has completed two steps with its fence peers. Those are other voters, enough of them that
// every quorum that ever included the member also includes a fence peer.
//
//  1. It chooses a fence term far above the terms of the fence peers.
//  2. The fence peers raise their terms to the fence term, and then report their last log positions.
//     The highest of these is the watermark.
//
// The fence voids what the member did earlier: no vote or acknowledgement of a lower term can still
// complete a quorum, and the next leader has no stale record of the member's log. Every committed
// entry that the member acknowledged is in a fence peer's log. From then on the member votes as if its
// own log reached the watermark: only for a candidate whose log does, itself included.
//
// A member answers as a fence peer from its disk while it is itself starting, so that a whole group can
// restart. Such an answer may be stale too, so it counts only if all other voters answer.

// fenceGap exceeds any number of elections that a minority could have held unknown to the fence peers.
const fenceGap = 1000

// announcementTicks is the time in which the members of a later configuration dial a member that starts as the sole voter.
const announcementTicks = 20

type recovery struct {
	// fenceTerm is 0 until step 1 is complete.
	fenceTerm uint64
	// complete is set after step 2.
	complete  bool
	watermark logPosition
	// waitingReason explains why a step cannot complete.
	waitingReason string
	// isSuperseded is set once isAddressedToLaterProcess has been true, which voids this recovery.
	isSuperseded bool
	// receivedBackup is the input of the next call of installBackup, or nil.
	receivedBackup *raftpb.Message
	// nextBackupTick is the first tick at which sendBackup may send again.
	nextBackupTick uint64
}

// logPosition identifies a log entry.
type logPosition struct {
	term, index uint64
}

// compareLogPositions orders the last entries of two logs as Raft's election restriction does.
func compareLogPositions(first, second logPosition) int {
	return cmp.Or(cmp.Compare(first.term, second.term), cmp.Compare(first.index, second.index))
}

// advanceRecovery completes the steps that the statuses of the peers allow.
func (n *Node) advanceRecovery() error {
	if err := errors.Join(n.sendBackup(), n.installBackup()); err != nil {
		return err
	}
	r := &n.recovery
	if r.complete {
		return n.checkSupersession()
	}
	fencePeers, reason := n.findFencePeers()
	if reason == "" && r.fenceTerm == 0 {
		r.fenceTerm = n.raft.BasicStatus().GetTerm() + fenceGap
		for _, fencePeer := range fencePeers {
			r.fenceTerm = max(r.fenceTerm, fencePeer.Term+fenceGap)
		}
		for _, peer := range n.network.peers {
			n.sendFence(peer)
		}
		fencePeers, reason = n.findFencePeers()
	}
	if r.waitingReason = reason; reason != "" {
		return nil
	}
	for _, fencePeer := range fencePeers {
		if position := (logPosition{fencePeer.LastLogTerm, fencePeer.LastLogIndex}); compareLogPositions(position, r.watermark) > 0 {
			r.watermark = position
		}
	}
	if n.getNewestConfiguration().GetIndex() == 0 {
		if err := n.bootstrapGroup(); err != nil {
			return err
		}
	}
	r.complete = true
	n.raiseTerm(r.fenceTerm)
	if n.isRecovered() && len(n.applied.confState.GetVoters()) == 1 {
		n.startElection()
	}
	return n.proposeMarker(fencePeers)
}

// findFencePeers returns the statuses of the other voters that have reached the fence term. reason is
// empty if there are enough of them, and otherwise says what the member is waiting for.
func (n *Node) findFencePeers() (fencePeers []*pb.RaftStatus, reason string) {
	configuration := n.getNewestConfiguration()
	isNewGroup := configuration.GetIndex() == 0
	if !isNewGroup && findMember(configuration.Members, n.config.Name) == nil {
		return nil, n.describeNonMembership()
	}
	voters := listVoters(configuration.GetMembers())
	// An empty or damaged disk has lost all, whatever TrustDisk asserts.
	isDiskTrusted := n.config.TrustDisk && n.applied.configuration != nil
	// An old disk may date from the time when this member was the only voter.
	if n.isSoleVoter() && !isDiskTrusted && n.tickCount < announcementTicks {
		return nil, "listening for controllers that were added later"
	}
	if isNewGroup || n.isSoleVoter() && !isDiskTrusted && !n.hasPeerStatus() {
		voters = slices.Sorted(maps.Keys(n.config.Addresses))
	}

	var missing []string
	recoveredCount := 0
	for _, name := range voters {
		if name == n.config.Name {
			continue
		}
		peer := n.network.peers[name]
		if peer == nil || peer.status == nil || peer.status.Term < n.recovery.fenceTerm {
			missing = append(missing, name)
			continue
		}
		fencePeers = append(fencePeers, peer.status)
		if peer.status.Recovered {
			recoveredCount++
		}
	}
	quorumSize := len(voters)/2 + 1
	switch {
	case isNewGroup && len(missing) > 0:
		return nil, "the data directory is empty; waiting for an answer from " + strings.Join(missing, ", ")
	case isNewGroup && !n.config.Bootstrap:
		return nil, "no controller has any state; restore the data directory, or create a new pool with --bootstrap"
	case isNewGroup && n.checkNewGroup(voters) != nil:
		return nil, n.checkNewGroup(voters).Error()
	case n.areAllVotersEmpty():
		return nil, fmt.Sprintf("only a controller that does not vote has any state; unless that is a backup, which it passes on, "+
			"restore the data directory of one of %s", strings.Join(voters, ", "))
	case len(missing) == 0, recoveredCount > len(voters)-quorumSize:
		return fencePeers, ""
	case isDiskTrusted && len(fencePeers)+1 >= quorumSize:
		return fencePeers, ""
	case n.applied.configuration == nil:
		return nil, fmt.Sprintf("waiting for an answer from %s, because the data directory is empty or its content was discarded; "+
			"if they are gone for good, restore the pool from a backup or from another controller's directory", strings.Join(missing, ", "))
	}
	return nil, fmt.Sprintf("waiting for an answer from %s, to check that the data directory has lost nothing; "+
		"if they are gone for good and the directory was neither emptied nor restored, start with --trust-disk; "+
		"if it was restored, start controllers with their names and empty directories", strings.Join(missing, ", "))
}

// checkNewGroup needs the status of each of voters, so all of them come to the same result.
func (n *Node) checkNewGroup(voters []string) error {
	if n.config.CheckNewGroup == nil {
		return nil
	}
	zones := map[string]string{}
	for _, name := range voters {
		zones[name] = n.getZone(name)
	}
	return n.config.CheckNewGroup(zones)
}

func (n *Node) isSoleVoter() bool {
	return slices.Equal(listVoters(n.getNewestConfiguration().GetMembers()), []string{n.config.Name})
}

// bootstrapGroup stores the first snapshot. Members that do so concurrently store the same one.
func (n *Node) bootstrapGroup() error {
	configuration, confState := &pb.RaftConfiguration{Index: 1}, &raftpb.ConfState{}
	for _, name := range slices.Sorted(maps.Keys(n.config.Addresses)) {
		configuration.Members = append(configuration.Members, &pb.RaftMember{Name: name, Address: n.config.Addresses[name]})
		confState.Voters = append(confState.Voters, computeMemberID(name))
	}
	data, err := n.encodeSnapshot(configuration)
	if err != nil {
		return err
	}
	slog.Info("creating a new pool", "controllers", listVoters(configuration.Members))
	metadata := &raftpb.SnapshotMetadata{Index: new(uint64(1)), Term: new(uint64(1)), ConfState: confState}
	return n.initializeLog(&raftpb.Snapshot{Data: data, Metadata: metadata}, nil, n.recovery.fenceTerm, metadata.GetIndex())
}

// initializeLog fills an empty storage, and restarts Raft from it in minimumTerm or the present term, whichever is higher.
func (n *Node) initializeLog(snapshot *raftpb.Snapshot, entries []*raftpb.Entry, minimumTerm, commitIndex uint64) error {
	term := max(n.raft.BasicStatus().GetTerm(), minimumTerm)
	update, err := n.storage.saveState(snapshot, &raftpb.HardState{Term: &term, Commit: &commitIndex}, entries, true)
	if err != nil {
		return err
	}
	if err := n.enqueueWrite(update, nil); err != nil {
		return err
	}
	return n.startRaft()
}

// sendFence asks peer to raise its term, if this member still waits for that.
func (n *Node) sendFence(peer *peer) {
	if !n.recovery.complete && peer.status.GetTerm() < n.recovery.fenceTerm {
		peer.sendRequest(&pb.RaftRequest{Kind: &pb.RaftRequest_FenceTerm{FenceTerm: n.recovery.fenceTerm}})
	}
}

// raiseTerm makes this member a follower without a leader in term, unless it has reached that term.
func (n *Node) raiseTerm(term uint64) {
	if term > n.raft.BasicStatus().GetTerm() {
		// Any message of a higher term has that effect, and this one has no other. It cannot fail.
		_ = n.raft.Step(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: &term})
	}
}

// isRecovered reports whether this member's synced log has reached the watermark.
func (n *Node) isRecovered() bool {
	return n.recovery.complete && compareLogPositions(n.writes.synced.last, n.recovery.watermark) >= 0
}

// stepMessage passes a peer's message to Raft, unless recovery forbids it.
func (n *Node) stepMessage(message *raftpb.Message) {
	isVoteRequest := message.GetType() == raftpb.MsgVote || message.GetType() == raftpb.MsgPreVote
	if !n.recovery.complete || !n.isAcceptedMember(message.GetFrom()) ||
		isVoteRequest && compareLogPositions(logPosition{message.GetLogTerm(), message.GetIndex()}, n.recovery.watermark) < 0 {
		return
	}
	if n.isAddressedToLaterProcess(message) {
		n.recovery.isSuperseded = true
		return
	}
	_ = n.raft.Step(message) // Fails for a dropped proposal or a removed sender; both are like message loss.
}

// tickRaft advances Raft's timers, which may start an election, only if this member is recovered.
func (n *Node) tickRaft() {
	if !n.isRecovered() {
		// Without ticks a leader's lease would never expire, and block every vote. It cannot fail.
		_ = n.raft.ForgetLeader()
		return
	}
	n.raft.Tick()
	// A fence leaves a term without a leader or votes, where waiting for the election timeout gains nothing.
	if status := n.raft.BasicStatus(); status.Lead == raft.None && status.GetVote() == raft.None && rand.N(2) == 0 {
		n.startElection()
	}
}

func (n *Node) startElection() {
	if slices.Contains(n.applied.confState.GetVoters(), computeMemberID(n.config.Name)) {
		_ = n.raft.Campaign() // It cannot fail.
	}
}
