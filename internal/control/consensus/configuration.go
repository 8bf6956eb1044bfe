package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
)

// ErrUnsafeChange means that a change of the members would leave the group without a quorum.
var ErrUnsafeChange = errors.New("the change would leave no quorum")

// ErrObsoleteChange means that a change of the members has ended, because its caller no longer requested it.
var ErrObsoleteChange = errors.New("a later request has changed the same controller")

// RefusedChangeError has the result of Config.CheckVoterChange.
type RefusedChangeError struct{ error }

// memberChange replaces or, with ConfChangeRemoveNode, removes one member.
type memberChange struct {
	kind   raftpb.ConfChangeType
	member *pb.RaftMember
}

// AddMember adds a learner, waits until it is ready, and makes it a voter. For an existing member it
// changes the address. After a RefusedChangeError, the learner has been removed. isObsolete is as in changeMembers.
func (n *Node) AddMember(ctx context.Context, name, address string, isObsolete func() bool) error {
	err := n.changeMembers(ctx, isObsolete, func(status *Status) (*memberChange, bool, error) {
		member, found := status.FindMember(name)
		switch {
		case !found:
			return &memberChange{raftpb.ConfChangeAddLearnerNode, &pb.RaftMember{Name: name, Address: address, Learner: true}}, false, nil
		case member.Address != address:
			return &memberChange{raftpb.ConfChangeUpdateNode, &pb.RaftMember{Name: name, Address: address, Learner: member.Learner}}, false, nil
		case member.Learner && member.Ready:
			return n.checkVoterChange(status, member, &memberChange{raftpb.ConfChangeAddNode, &pb.RaftMember{Name: name, Address: address}})
		}
		return nil, !member.Learner, nil
	})
	if _, isRefused := errors.AsType[RefusedChangeError](err); isRefused {
		return errors.Join(err, n.RemoveMember(ctx, name, nil))
	}
	return err
}

// checkVoterChange is the end of a plan for changeMembers that adds or removes the vote of changed.
func (n *Node) checkVoterChange(status *Status, changed Member, change *memberChange) (*memberChange, bool, error) {
	if n.config.CheckVoterChange == nil {
		return change, false, nil
	}
	// A ready voter has reported its zone. Each voter is ready or failed within failureTicks.
	if slices.ContainsFunc(status.Members, func(member Member) bool { return !member.Learner && !member.Ready && !member.Failed }) {
		return nil, false, nil
	}
	after := status.ListVoterZones()
	if delete(after, changed.Name); changed.Learner {
		after[changed.Name] = changed.Zone
	}
	if err := n.config.CheckVoterChange(status.ListVoterZones(), after); err != nil {
		return nil, false, RefusedChangeError{err}
	}
	return change, false, nil
}

// ListVoterZones returns the zone of each voter, by name.
func (s *Status) ListVoterZones() map[string]string {
	zones := map[string]string{}
	for _, member := range s.Members {
		if !member.Learner {
			zones[member.Name] = member.Zone
		}
	}
	return zones
}

// RemoveMember removes a member, if there is one of that name. It returns once the others can restart without that member.
// isObsolete is as in changeMembers.
func (n *Node) RemoveMember(ctx context.Context, name string, isObsolete func() bool) error {
	err := n.changeMembers(ctx, isObsolete, func(status *Status) (*memberChange, bool, error) {
		removed, found := status.FindMember(name)
		if !found {
			return nil, true, nil
		}
		voterCount, readyCount, failedCount := 0, 0, 0
		for _, member := range status.Members {
			if member.Name != name && !member.Learner {
				voterCount++
				if member.Ready {
					readyCount++
				} else if member.Failed {
					failedCount++
				}
			}
		}
		if voterCount-failedCount <= voterCount/2 {
			return nil, false, fmt.Errorf("%w: without %s, %d of %d voters are ready", ErrUnsafeChange, name, readyCount, voterCount)
		}
		if readyCount <= voterCount/2 {
			return nil, false, nil // Each other voter is ready or failed within failureTicks.
		}
		change := &memberChange{raftpb.ConfChangeRemoveNode, &pb.RaftMember{Name: name}}
		if removed.Learner || removed.Failed {
			return change, false, nil // That only makes a quorum easier to reach.
		}
		return n.checkVoterChange(status, removed, change)
	})
	if err != nil {
		return err
	}
	for {
		isDurable, err := n.callAction(ctx, func(done chan<- outcome) { done <- outcome{result: n.isConfigurationDurable()} })
		if err != nil || isDurable.(bool) {
			return err
		}
		wakeup.SleepFor(ctx, tickInterval)
	}
}

// isConfigurationDurable reports whether a majority of the voters in the newest configuration has it on disk.
func (n *Node) isConfigurationDurable() bool {
	configuration := n.getNewestConfiguration()
	voters, durableCount := listVoters(configuration.GetMembers()), 0
	for _, name := range voters {
		var syncedIndex uint64
		if name == n.config.Name {
			syncedIndex = n.writes.syncedConfigurationIndex
		} else if peer := n.network.peers[name]; peer != nil {
			syncedIndex = peer.status.GetSyncedConfigurationIndex()
		}
		if syncedIndex >= configuration.GetIndex() {
			durableCount++
		}
	}
	return 2*durableCount > len(voters)
}

// commitNewestConfiguration raises the commit index to a configuration that a peer has applied, if the log has its entry.
// A leader that has removed itself does not repeat the commit index, and the previous configuration may need its vote.
func (n *Node) commitNewestConfiguration() {
	configuration := n.network.newestConfiguration
	// The storage equals Raft's log only while there is no Ready.
	if configuration.GetIndex() <= n.applied.index || !n.recovery.complete || n.raft.HasReady() {
		return
	}
	status := n.raft.BasicStatus()
	if term, err := n.storage.Term(configuration.Index); err == nil && term == configuration.Term && configuration.Index > status.GetCommit() {
		// A heartbeat from the present leader, if any, in the present term changes neither. It cannot fail.
		_ = n.raft.Step(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: &status.Lead, Term: new(status.GetTerm()), Commit: new(configuration.Index)})
	}
}

// changeMembers proposes the changes that plan derives from the status, until plan is done or fails.
// A change applies only to the configuration that it was planned for, so repeating it is safe.
// isObsolete, unless it is nil, runs once the state machine has all commands that precede that configuration, and refuses
// the change with ErrObsoleteChange. A promotion undoes no other change, and needs no check.
func (n *Node) changeMembers(ctx context.Context, isObsolete func() bool, plan func(*Status) (change *memberChange, done bool, err error)) error {
	committed, err := n.readCommittedPosition(ctx)
	if err != nil {
		return err
	}
	for startTime := time.Now(); ; {
		_, changed := n.GetStatus()
		status, err := n.getDurableStatus(ctx, committed, time.Since(startTime) > diskFailureTimeout)
		if err != nil {
			return err
		}
		change, done, err := plan(status)
		if done || err != nil {
			return err
		}
		delay := tickInterval // The progress of a disk does not close changed.
		if change != nil {
			if change.kind != raftpb.ConfChangeAddNode && isObsolete != nil {
				// The status can have a peer's configuration, which this member has not applied yet.
				if status.ConfigurationIndex > committed.index {
					if err := n.SynchronizeState(ctx); err != nil {
						return err
					}
				}
				if isObsolete() {
					return ErrObsoleteChange
				}
			}
			delay *= proposalRetryTicks
			if err := n.proposeMemberChange(ctx, status, change); err != nil {
				return err
			}
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-changed:
		case <-time.After(delay):
		}
	}
}

func (n *Node) proposeMemberChange(ctx context.Context, status *Status, change *memberChange) error {
	next := &pb.RaftConfigurationChange{PreviousIndex: status.ConfigurationIndex}
	for _, member := range status.Members {
		if member.Name != change.member.Name {
			next.Members = append(next.Members, &pb.RaftMember{Name: member.Name, Address: member.Address, Learner: member.Learner})
		}
	}
	if change.kind != raftpb.ConfChangeRemoveNode {
		next.Members = append(next.Members, change.member)
	}
	slices.SortFunc(next.Members, func(first, second *pb.RaftMember) int { return cmp.Compare(first.Name, second.Name) })
	data, err := proto.Marshal(next)
	if err != nil {
		return err
	}
	confChange := &raftpb.ConfChange{Type: change.kind.Enum(), NodeId: new(computeMemberID(change.member.Name)), Context: data}
	// A dropped change is repeated like a lost one.
	return n.submitAction(ctx, func() { _ = n.raft.ProposeConfChange(confChange) })
}

func (n *Node) applyConfigurationChange(entry *raftpb.Entry) error {
	confChange, change := &raftpb.ConfChange{}, &pb.RaftConfigurationChange{}
	if err := proto.Unmarshal(entry.Data, confChange); err != nil {
		return err
	}
	if err := proto.Unmarshal(confChange.Context, change); err != nil {
		return err
	}
	if change.PreviousIndex != n.applied.configuration.Index {
		return nil
	}
	n.applied.confState = n.raft.ApplyConfChange(confChange)
	n.applied.configuration = &pb.RaftConfiguration{Index: entry.GetIndex(), Term: entry.GetTerm(), Members: change.Members}
	slog.Info("controllers changed", "voters", listVoters(change.Members), "member_count", len(change.Members))
	return nil
}

// getNewestConfiguration returns the newest configuration that this member or a peer has applied, or nil.
func (n *Node) getNewestConfiguration() *pb.RaftConfiguration {
	if n.network.newestConfiguration.GetIndex() > n.applied.configuration.GetIndex() {
		return n.network.newestConfiguration
	}
	return n.applied.configuration
}

func (n *Node) describeNonMembership() string {
	return fmt.Sprintf("%s is not one of the pool's controllers (%s); an administrator must add it",
		n.config.Name, strings.Join(listVoters(n.getNewestConfiguration().Members), ", "))
}

func findMember(members []*pb.RaftMember, name string) *pb.RaftMember {
	if index := slices.IndexFunc(members, func(member *pb.RaftMember) bool { return member.Name == name }); index >= 0 {
		return members[index]
	}
	return nil
}

func listVoters(members []*pb.RaftMember) []string {
	var names []string
	for _, member := range members {
		if !member.Learner {
			names = append(names, member.Name)
		}
	}
	return names
}
