package artifact

import (
	"context"
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// Repair moves the replicas of a draining node. Any of its unsynced copies may be the last one, so it hands each
// to one other node, where the copy stays unsynced: a drain changes neither a guarantee nor what can be evicted.

// handover names the node that has accepted an unsynced copy, and the builds for which it has.
type handover struct {
	holder *member
	builds buildSet
}

func (r *replication) recordHandover(holder *member, builds buildSet) {
	if r.handover != nil && isSameIncarnation(r.handover.holder, holder) {
		builds = builds.addBuilds(r.handover.builds)
	}
	r.handover = &handover{holder, builds}
}

// addHandovers reports whether the object needs any handover. Only its copies that ended builds have fetched need none.
func (plan *repairPlan) addHandovers(name digest, o *object) (isPending bool) {
	if !plan.self.isDraining || plan.self.isRouter || o.copy == nil {
		return false
	}
	var synced buildSet
	for _, p := range o.pins {
		synced = synced.addBuilds(p.removeReleasedBuilds(p.getBuilds(pinSynced), plan.ended))
	}
	for index := range o.pins {
		p := &o.pins[index]
		builds := p.getBuilds(pinFetched).removeBuilds(plan.ended).addBuilds(p.getBuilds(pinProduced)).removeBuilds(synced).removeBuilds(p.removeReleasedBuilds(p.initiated, plan.ended))
		holder := plan.findHandoverHolder(p)
		if holder != nil {
			builds = builds.removeBuilds(p.handover.builds)
		}
		if builds.isEmpty() {
			continue
		}
		if isPending = true; holder == nil || !plan.isEligible(holder) {
			holder = plan.selectHandoverTarget(plan.view.resolveGroup(name, p.group), o.copy.source)
		}
		requests := plan.requests
		if builds.removeBuilds(plan.ended).isEmpty() {
			requests = plan.evictableRequests
		} else if holder == nil {
			plan.lacksPlacement = true
		}
		if holder != nil {
			requests[holder] = append(requests[holder], &pb.ArtifactReplica{
				Artifact: locationHint{plan.self.GetName(), p.group}.newRef(contentID{name, o.size}),
				BuildSet: plan.encodeBuilds(builds), IsHandover: true,
			})
		}
	}
	return isPending
}

// findHandoverHolder returns the node that has accepted the copy, or nil if there is none or it has since failed or begun to drain.
func (plan *repairPlan) findHandoverHolder(p *groupPins) *member {
	if p.handover == nil || !plan.view.isCurrent(p.handover.holder) {
		return nil
	}
	if current := plan.view.membersByName[p.handover.holder.GetName()]; current.acceptsReplicas() {
		return current
	}
	return nil
}

// selectHandoverTarget returns nil if no node is eligible. It avoids source, which may be nil, so that a fetched artifact keeps two copies.
func (plan *repairPlan) selectHandoverTarget(group replicaGroup, source *member) *member {
	isNewHolder := func(m *member) bool { return plan.isEligible(m) && (source == nil || !isSameIncarnation(m, source)) }
	if target := plan.view.selectMember(group, isNewHolder); target != nil {
		return target
	}
	return plan.view.selectMember(group, plan.isEligible)
}

// dropDamagedHandovers verifies the copies that the scrubber does not cover. The receiver would search all nodes for each damaged one.
func (r *repairer) dropDamagedHandovers(ctx context.Context, batch []*pb.ArtifactReplica) []*pb.ArtifactReplica {
	return slices.DeleteFunc(slices.Clone(batch), func(replica *pb.ArtifactReplica) bool {
		if !replica.GetIsHandover() || replica.GetIsBackup() {
			return false
		}
		r.service.store.verifyCopy(ctx, getContentID(replica))
		return r.service.store.findCopy(getContentID(replica)) == nil
	})
}

// acceptHandover stores and pins a copy. It omits one of ended builds that the evictor would delete for lack of space.
func (s *Service) acceptHandover(ctx context.Context, pins replicaPins, replica *pb.ArtifactReplica, purpose pb.PersistPurpose) error {
	isEvictable := true
	for build := range pins.builds.iterateBuilds() {
		isEvictable = isEvictable && s.pool.HasBuildEnded(build)
	}
	if isEvictable && s.hasSpace != nil && !s.hasSpace(s.admittedSize.Load()+(freeSpaceFactor+1)*pins.id.size+pinSpaceSize, true) {
		return nil
	}
	err := s.admitCopy(pins.id, purpose, func() error { return s.fetchForRepair(ctx, pins.builds.getNewestBuild(), replica.GetArtifact()) })
	for build := range pins.builds.iterateBuilds() {
		if err == nil {
			err = s.store.pinCopy(pins.id, pinKey{build, pins.group}, pinProduced)
		}
	}
	s.hasNewHandover.Store(true)
	return err
}

// IsDrained reports whether this node is draining, and other nodes have confirmed all its present copies: the synced and
// backed-up ones in sufficient sets. It examines each of them, and has repair send those that are missing.
func (s *Service) IsDrained() bool { return s.isDrained(true) }

// CanLeave is IsDrained without the unsynced copies of ended builds, which any node may evict.
func (s *Service) CanLeave() bool { return s.isDrained(false) }

func (s *Service) isDrained(includesEvictable bool) bool {
	view := s.remote.getView()
	self := view.membersByName[s.name]
	if self == nil || !self.isDraining {
		return false
	}
	plan, _ := s.repairer.preparePlan(view, self)
	isDrained := len(view.selectReplicas(digest{}, groupByDigest, plan.isEligible)) >= 2 && s.haveBackupsSufficientHolders(view)
	// On a hung disk, a request never returns although its sender has cancelled it.
	for _, ctx := range s.awaitedRequests.Range {
		isDrained = isDrained && ctx.(context.Context).Err() != nil
	}
	s.store.visitObjects(func(name digest, o *object) {
		if o.copy != nil && plan.addObject(name, o) {
			isDrained = isDrained && !includesEvictable && len(plan.requests) == 0
			s.store.markChanged(name)
			clear(plan.requests)
			clear(plan.evictableRequests)
		}
	})
	return isDrained && !plan.lacksPlacement
}

// CheckDrained returns the result of IsDrained on the node name. The error is transport.ErrNodeDead if that is dead and answers on no path.
func (r *Remote) CheckDrained(ctx context.Context, name ids.Node) (bool, error) {
	response, err := callStore(ctx, r, name, pb.ArtifactStoreServiceClient.CheckDrained, &pb.Empty{})
	return response.GetIsDrained(), err
}
