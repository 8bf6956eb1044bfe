package consensus

import (
	"cmp"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"strings"
	"time"

	"allstop/internal/base/pb"
)

// readyTicks is the silence after which a peer no longer counts as ready, though it has not yet failed.
const readyTicks = 10

// Status is one member's immutable picture of the group.
type Status struct {
	// Ready means that a quorum has recently confirmed this member's state as current.
	Ready bool
	// WaitingReason explains why the member is not ready.
	WaitingReason string
	// Leader is the name of the leader, or empty.
	Leader string
	// ConfigurationIndex is the Raft index of the last change of Members.
	ConfigurationIndex uint64
	// Members is sorted by name.
	Members []Member
	// LastRemovalTime is when this process last saw a member leave Members, or zero.
	LastRemovalTime time.Time
}

// Member is a member of the group as another sees it. A member may be neither ready nor failed.
type Member struct {
	Name, Address string
	// Zone is empty if the member has none, or has sent this process no status.
	Zone    string
	Learner bool
	Ready   bool
	// Failed means that the member has exited, restarted or lost its quorum, or has not been ready for 2 s.
	Failed bool
}

// FindMember returns the member with that name.
func (s *Status) FindMember(name string) (member Member, found bool) {
	if index := slices.IndexFunc(s.Members, func(member Member) bool { return member.Name == name }); index >= 0 {
		return s.Members[index], true
	}
	return Member{}, false
}

// GetStatus returns the present status, and a channel that closes when it is replaced.
func (n *Node) GetStatus() (status *Status, changed <-chan struct{}) {
	n.statusMu.Lock()
	defer n.statusMu.Unlock()
	return n.status, n.statusChanged
}

// setStatus is called only by RunMember, which may therefore read n.status without the lock.
func (n *Node) setStatus(status *Status) {
	n.statusMu.Lock()
	defer n.statusMu.Unlock()
	n.status = status
	close(n.statusChanged)
	n.statusChanged = make(chan struct{})
}

// publishStatus notifies the application and the peers of the synced state.
func (n *Node) publishStatus() {
	n.reads.completeReads(n.applied.index)
	configuration, raftStatus := n.getNewestConfiguration(), n.raft.BasicStatus()
	status := &Status{ConfigurationIndex: configuration.GetIndex(), WaitingReason: n.getWaitingReason()}
	status.Ready = status.WaitingReason == ""
	if status.Ready && !n.status.Ready {
		// While this member had no quorum, the others could not be expected to have one.
		for _, peer := range n.network.peers {
			peer.unreadyTicks = min(peer.unreadyTicks, readyTicks)
		}
	}
	for _, stored := range configuration.GetMembers() {
		member := Member{Name: stored.Name, Address: stored.Address, Learner: stored.Learner, Zone: n.getZone(stored.Name)}
		if stored.Name == n.config.Name {
			member.Ready = status.Ready
		} else if peer := n.network.peers[stored.Name]; peer != nil {
			member.Ready = peer.status.GetReady() && peer.unreadyTicks < readyTicks
			member.Failed = peer.unreadyTicks >= failureTicks
		}
		if computeMemberID(stored.Name) == raftStatus.Lead {
			status.Leader = stored.Name
		}
		status.Members = append(status.Members, member)
	}
	status.LastRemovalTime = n.status.LastRemovalTime
	for _, previous := range n.status.Members {
		if _, found := status.FindMember(previous.Name); !found {
			status.LastRemovalTime = time.Now()
		}
	}
	if !reflect.DeepEqual(status, n.status) {
		logStatusChange(n.config.Name, n.status, status)
		n.setStatus(status)
	}
	n.network.broadcastStatus(n.tickCount, n.buildPeerStatus(status.Ready))
}

func (n *Node) getZone(name string) string {
	if name == n.config.Name {
		return n.config.Zone
	}
	if peer := n.network.peers[name]; peer != nil {
		return peer.status.GetZone()
	}
	return ""
}

func (n *Node) buildPeerStatus(isReady bool) *pb.RaftStatus {
	synced := n.writes.synced
	return &pb.RaftStatus{
		Term:            synced.term,
		LastLogTerm:     synced.last.term,
		LastLogIndex:    synced.last.index,
		Recovered:       n.isRecovered(),
		Ready:           isReady,
		Configuration:   n.applied.configuration,
		History:         n.getHistory(),
		Fenced:          n.recovery.complete,
		RestoredIndex:   n.restoredIndex,
		HasEarlierState: n.hasEarlierState,
		Zone:            n.config.Zone,
		TimeUnixMs:      n.config.GetWallTime().UnixMilli(),

		SyncedConfigurationIndex: n.writes.syncedConfigurationIndex,
	}
}

// getWaitingReason returns an empty string if this member is ready.
func (n *Node) getWaitingReason() string {
	if n.config.CheckProgress != nil {
		if err := n.config.CheckProgress(); err != nil {
			return err.Error()
		}
	}
	members := n.getNewestConfiguration().GetMembers()
	switch {
	case !n.recovery.complete:
		return cmp.Or(n.describeRefusals(), n.recovery.waitingReason)
	case n.hasSplitOff():
		return n.describeRefusals()
	case findMember(members, n.config.Name) == nil:
		return n.describeNonMembership()
	case !n.isRecovered():
		return fmt.Sprintf("catching up to log index %d", n.recovery.watermark.index)
	case n.reads.hasQuorum() && n.hasAppliedMarker():
		return ""
	default:
		return "waiting for a majority of " + strings.Join(listVoters(members), ", ")
	}
}

func logStatusChange(name string, previous, next *Status) {
	switch {
	case !next.Ready && next.WaitingReason != previous.WaitingReason:
		slog.Info("controller is not ready", "controller", name, "reason", next.WaitingReason)
	case next.Ready && next.Leader != "" && (!previous.Ready || next.Leader != previous.Leader):
		slog.Info("controller is ready", "controller", name, "leader", next.Leader)
	}
}
