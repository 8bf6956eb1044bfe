package artifact

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// ErrNoSuccessor reports that every other node is out of service, leaves too or does not answer.
var ErrNoSuccessor = errors.New("no other node in service has answered")

// Departure gives one node that stays a copy of each synced or backed-up artifact of this node, before repair makes the others.
// That node then restores the missing copies, whatever becomes of this one.
//
// A node confirms no copy once its Departure exists, and counts only confirmations that it gets afterwards. Nodes
// that leave together therefore never count on each other, whatever their views of the pool are.
//
// A node confirms from its index, which does not show a damaged copy. So a second node must confirm one too, or the first must read its own.
type Departure struct {
	service *Service
	// pending lists the replicas that need a confirmation, and unchecked those that have a first one from an index.
	pending, unchecked []*pb.ArtifactReplica
	// holders has the nodes that have confirmed each replica that is not pending.
	holders map[*pb.ArtifactReplica][]*member
	// checkedView is the last view in which they were checked.
	checkedView *poolView
}

// BeginDeparture makes the node refuse all further copies. It suspends repair until the first call of SendCopies has returned.
func (s *Service) BeginDeparture() *Departure {
	s.isLeaving.Store(true)
	s.repairer.isSuspended.Store(true)
	d, ended := &Departure{service: s, holders: map[*pb.ArtifactReplica][]*member{}}, s.store.selectBuilds(s.pool.HasBuildEnded)
	encodeBuilds := memoizeSets(func(builds buildSet) []byte { return []byte(builds.getEncoding()) })
	s.store.visitObjects(func(name digest, o *object) {
		for _, p := range o.pins {
			if builds := p.removeReleasedBuilds(p.getBuilds(pinSynced), ended); o.copy != nil && !builds.isEmpty() {
				ref := locationHint{s.name, p.group}.newRef(contentID{name, o.size})
				d.pending = append(d.pending, &pb.ArtifactReplica{Artifact: ref, BuildSet: encodeBuilds(builds)})
			}
		}
	})
	for entry := range s.backups.states.Range {
		if key := entry.(syncKey); !s.pool.HasBuildEnded(key.pin.build) && s.store.findCopy(key.id) != nil {
			d.pending = append(d.pending, s.newBackupHandover(key))
		}
	}
	return d
}

// SendCopies returns nil once nodes that stay have confirmed all copies. A further call sends the remaining ones, and
// those whose holders have failed since. If ctx has ended, it only reports whether there are any.
func (d *Departure) SendCopies(ctx context.Context) error {
	defer d.service.repairer.isSuspended.Store(false)
	d.withdrawLostConfirmations()
	failed := map[ids.Node]bool{d.service.name: true}
	if err := d.sendPendingCopies(ctx, failed); err != nil {
		return err
	}
	// Reading all its copies would take a large node longer than a departure has, and most have a second holder.
	for rank := range replicaCount {
		d.findSecondCopies(ctx, rank, failed)
	}
	for _, replica := range d.unchecked {
		verified := proto.CloneOf(replica)
		verified.RequiresVerification, d.pending = true, append(d.pending, verified)
		delete(d.holders, replica)
	}
	d.unchecked = nil
	return d.sendPendingCopies(ctx, failed)
}

// withdrawLostConfirmations makes each replica pending again whose holders are all dead or have restarted, and suspends repair for them.
func (d *Departure) withdrawLostConfirmations() {
	view := d.service.remote.getView()
	if view == d.checkedView {
		return
	}
	d.checkedView = view
	for replica, holders := range d.holders {
		if !slices.ContainsFunc(holders, view.isCurrent) {
			d.pending = append(d.pending, replica)
			delete(d.holders, replica)
			d.service.repairer.isSuspended.Store(true)
		}
	}
	d.unchecked = slices.DeleteFunc(d.unchecked, func(replica *pb.ArtifactReplica) bool { return d.holders[replica] == nil })
}

// findSecondCopies removes from unchecked what the node with that rank in its placement has too. It adds the nodes that have not answered to failed.
func (d *Departure) findSecondCopies(ctx context.Context, rank int, failed map[ids.Node]bool) {
	s := d.service
	view, requests, placements := s.remote.getView(), replicaRequests{}, map[replicaGroup][]*member{}
	var remaining []*pb.ArtifactReplica
	originals := map[*pb.ArtifactReplica]*pb.ArtifactReplica{}
	for _, replica := range d.unchecked {
		name := getContentID(replica).digest
		group := view.resolveGroup(name, getHint(replica.GetArtifact()).group)
		if placements[group] == nil {
			placements[group] = view.selectReplicas(name, group, func(m *member) bool { return m.acceptsReplicas() && m.GetName() != s.name })
		}
		if others := placements[group]; rank < len(others) && others[rank].GetName() != d.holders[replica][0].GetName() && !failed[others[rank].GetName()] && s.remote.isResponsive(others[rank]) {
			query := proto.CloneOf(replica)
			query.ForbidsTransfer, originals[query] = true, replica
			requests[others[rank]] = append(requests[others[rank]], query)
			d.holders[replica] = append(d.holders[replica], others[rank])
		} else {
			remaining = append(remaining, replica)
		}
	}
	for _, query := range s.repairer.sendAllRequests(ctx, requests, pb.PersistPurpose_PERSIST_PURPOSE_REQUIRED_REPAIR, failed) {
		replica := originals[query]
		remaining, d.holders[replica] = append(remaining, replica), d.holders[replica][:1]
	}
	d.unchecked = remaining
}

// sendPendingCopies returns nil once pending is empty. It adds the nodes that have not answered to failed.
func (d *Departure) sendPendingCopies(ctx context.Context, failed map[ids.Node]bool) error {
	s := d.service
	for len(d.pending) > 0 {
		if ctx.Err() != nil {
			return d.describeFailure(context.Cause(ctx))
		}
		view := s.remote.getView()
		plan, purpose := s.repairer.preparePlan(view, view.membersByName[s.name])
		isCandidate := func(m *member) bool { return m.acceptsReplicas() && !failed[m.GetName()] }
		isEligible := func(m *member) bool { return isCandidate(m) && plan.isEligible(m) }
		isPreferred := func(m *member) bool { return isEligible(m) && !m.isImpaired() && s.remote.isResponsive(m) }
		if view.selectMember(groupByDigest, isCandidate) == nil {
			return d.describeFailure(ErrNoSuccessor)
		}
		if view.selectMember(groupByDigest, isEligible) == nil {
			return d.describeFailure(errors.New("the other nodes in service have no room"))
		}
		targets := map[replicaGroup]*member{}
		for _, replica := range d.pending {
			// The node that ranks first is the likeliest to have a copy already.
			group := view.resolveGroup(getContentID(replica).digest, getHint(replica.GetArtifact()).group)
			if targets[group] == nil {
				targets[group] = cmp.Or(view.selectMember(group, isPreferred), view.selectMember(group, isEligible))
			}
			plan.requests[targets[group]] = append(plan.requests[targets[group]], replica)
			d.holders[replica] = []*member{targets[group]}
		}
		sent := d.pending
		d.pending = s.repairer.sendAllRequests(ctx, plan.requests, purpose, failed)
		for _, replica := range d.pending {
			delete(d.holders, replica)
		}
		for _, replica := range sent {
			if d.holders[replica] != nil && !replica.RequiresVerification {
				d.unchecked = append(d.unchecked, replica)
			}
		}
	}
	return nil
}

func (d *Departure) describeFailure(cause error) error {
	return fmt.Errorf("this node may have the last copies of %d synced artifacts or outputs of running builds, such as %s: %w",
		len(d.pending)+len(d.unchecked), getContentID(d.pending[0]).digest, cause)
}
