package artifact

import (
	"slices"

	"allstop/internal/pb"
)

// replication is what this process knows about the other replicas of one pin.
//
// Every holder of a synced pin restores its replicas when the placement changes. While it does not,
// one holder is enough. A member of the placement therefore names that placement in its requests, as
// a commitment to complete it. The receivers then send nothing. If that member dies, restarts or
// drains, the placement is another one, and the commitment no longer applies.
type replication struct {
	// confirmations holds the fingerprints of the nodes that have confirmed the pin.
	confirmations []uint64
	// delegatedPlacement is the fingerprint of the placement that another holder completes.
	delegatedPlacement uint64
	// isInitiator is set before this process first asks for replicas. It then ignores
	// delegatedPlacement, so two holders never wait for each other.
	isInitiator bool
}

// listMissing returns the members of placement, other than self, that this node must ask for a replica.
func (r *replication) listMissing(placement []*member, self *member, isSelfEligible bool) []*member {
	if !self.isDraining && !r.isInitiator && r.delegatedPlacement == computeFingerprint(placement...) {
		return nil
	}
	missing := slices.DeleteFunc(slices.Clone(placement), func(m *member) bool {
		return m == self || slices.Contains(r.confirmations, computeFingerprint(m))
	})
	// A holder outside the placement needs one member, which completes it. A retry asks all of them.
	switch {
	case !isSelfEligible || slices.Contains(placement, self):
		return missing
	case len(missing) < len(placement):
		return nil
	case !r.isInitiator:
		return missing[:1]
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

// visitReplication calls visit for each local pin that replica names.
func (s *store) visitReplication(replica *pb.ArtifactReplica, visit func(*replication)) {
	ref := replica.GetArtifact()
	s.visitObject(digest(ref.GetDigest()), func(o *object) {
		for _, build := range replica.GetBuilds() {
			if found := o.findPin(pinKey{build, getHint(ref).group}); found != nil {
				visit(&found.replication)
			}
		}
	})
}

// recordConfirmation notes that holder has replica durably.
func (s *store) recordConfirmation(replica *pb.ArtifactReplica, holder *member) {
	fingerprint := computeFingerprint(holder)
	s.visitReplication(replica, func(r *replication) {
		if !slices.Contains(r.confirmations, fingerprint) {
			r.confirmations = append(r.confirmations, fingerprint)
		}
	})
}

// recordDelegation accepts the commitment of the sender of replica, if it made one.
func (s *store) recordDelegation(replica *pb.ArtifactReplica) {
	if placement := replica.GetCommittedPlacement(); placement != 0 {
		s.visitReplication(replica, func(r *replication) { r.delegatedPlacement = placement })
	}
}

// commitToPlacement makes repair on this node responsible for replica, whatever becomes of its sync,
// if the node is a member of the placement and has pinned the artifact for its group.
func (s *Service) commitToPlacement(replica *pb.ArtifactReplica) {
	view, name := s.remote.getView(), digest(replica.GetArtifact().GetDigest())
	placement := view.selectReplicas(name, getHint(replica.GetArtifact()).group, (*member).acceptsReplicas)
	if commitment := getCommitment(placement, view.membersByName[s.name]); commitment != 0 {
		s.store.visitReplication(replica, func(r *replication) {
			r.isInitiator, replica.CommittedPlacement = true, commitment
		})
	}
}
