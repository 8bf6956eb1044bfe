package artifact

import (
	"slices"

	"allstop/internal/base/pb"
)

// replication is what this process knows about the other replicas of the pins in one group.
//
// Every holder of a synced pin restores its replicas when the placement changes. While it does not,
// one holder is enough. A member of the placement therefore names that placement in its requests, as
// a commitment to complete it. The receivers then send nothing. If that member dies, restarts or
// drains, the placement is another one, and the commitment no longer applies.
type replication struct {
	// confirmations has at most one element for each node.
	confirmations []confirmation
	// delegated holds the builds for which another holder completes the placement with the fingerprint delegatedPlacement.
	delegated          buildSet
	delegatedPlacement uint64
	// initiated holds the builds for which this process has asked for replicas. It ignores their
	// delegation, so two holders never wait for each other.
	initiated buildSet
	// handover is nil until another node has accepted the unsynced copy of this draining node.
	handover *handover
}

// confirmation lists the builds for which one incarnation of a node has a durable replica.
type confirmation struct {
	nameHash, incarnation uint64
	builds                buildSet
}

func (r *replication) getConfirmedBuilds(holder *member) buildSet {
	for _, c := range r.confirmations {
		if c.nameHash == holder.nameHash && c.incarnation == holder.GetIncarnation() {
			return c.builds
		}
	}
	return buildSet{}
}

// findMissing returns, for the members of placement other than self, those of builds for which this node must ask them.
func (r *replication) findMissing(builds buildSet, placement []*member, self *member, isSelfEligible bool) map[*member]buildSet {
	if !self.isDraining && r.delegatedPlacement == computeFingerprint(placement...) {
		builds = builds.removeBuilds(r.delegated.removeBuilds(r.initiated))
	}
	// A holder outside the placement needs one member, which completes it. A retry asks all of them.
	isOutside := isSelfEligible && !slices.Contains(placement, self)
	if isOutside {
		for _, m := range placement {
			builds = builds.removeBuilds(r.getConfirmedBuilds(m))
		}
	}
	missing := map[*member]buildSet{}
	for _, m := range placement {
		if unconfirmed := builds.removeBuilds(r.getConfirmedBuilds(m)); m != self && !unconfirmed.isEmpty() {
			missing[m] = unconfirmed
		}
		if isOutside {
			builds = builds.removeBuilds(builds.removeBuilds(r.initiated))
		}
	}
	return missing
}

// getCommitment returns the committed_placement of the requests of self.
func getCommitment(placement []*member, self *member) uint64 {
	if !slices.Contains(placement, self) {
		return 0
	}
	return computeFingerprint(placement...)
}

// visitReplication calls visit with those builds of replica that have a local pin in its group, if there are any.
func (s *store) visitReplication(replica *pb.ArtifactReplica, visit func(*replication, buildSet)) {
	ref, builds := replica.GetArtifact(), internWords(replica.GetBuildSet())
	s.visitObject(digest(ref.GetDigest()), func(o *object) {
		if found := o.findPins(getHint(ref).group); found != nil {
			if pinned := builds.removeBuilds(builds.removeBuilds(found.getBuilds(pinFetched))); !pinned.isEmpty() {
				visit(&found.replication, pinned)
			}
		}
	})
}

// recordConfirmation notes that holder has replica, durably unless that is a handover.
func (s *store) recordConfirmation(replica *pb.ArtifactReplica, holder *member) {
	s.visitReplication(replica, func(r *replication, builds buildSet) {
		if replica.GetIsHandover() {
			r.recordHandover(holder, builds)
			return
		}
		next := confirmation{holder.nameHash, holder.GetIncarnation(), r.getConfirmedBuilds(holder).addBuilds(builds)}
		r.confirmations = append(slices.DeleteFunc(r.confirmations, func(c confirmation) bool { return c.nameHash == holder.nameHash }), next)
	})
}

// recordDelegation accepts the commitment of the sender of replica, if it made one.
func (s *store) recordDelegation(replica *pb.ArtifactReplica) {
	if placement := replica.GetCommittedPlacement(); placement != 0 {
		s.visitReplication(replica, func(r *replication, builds buildSet) {
			if r.delegatedPlacement == placement {
				builds = builds.addBuilds(r.delegated)
			}
			r.delegated, r.delegatedPlacement = builds, placement
		})
	}
}

// commitToPlacement makes repair on this node responsible for replica, whatever becomes of its sync,
// if the node is a member of the placement and has pinned the artifact for its group.
func (s *Service) commitToPlacement(replica *pb.ArtifactReplica) {
	view, name := s.remote.getView(), digest(replica.GetArtifact().GetDigest())
	placement := view.selectReplicas(name, getHint(replica.GetArtifact()).group, (*member).acceptsReplicas)
	if commitment := getCommitment(placement, view.membersByName[s.name]); commitment != 0 {
		s.store.visitReplication(replica, func(r *replication, builds buildSet) {
			r.initiated, replica.CommittedPlacement = r.initiated.addBuilds(builds), commitment
		})
	}
}
