package artifact

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"allstop/internal/pb"
)

const (
	// repairConcurrency bounds the nodes that one node sends repair requests to at once.
	repairConcurrency = 16
	// repairBatchSize bounds the replicas in one repair request.
	repairBatchSize = 256
	// repairTimeout, plus ten times the expected duration, bounds one repair request.
	repairTimeout = 10 * time.Second
	// exclusionDuration is how long placement skips a node whose disk refused a replica.
	exclusionDuration = 30 * time.Second
)

// repairer keeps replicaCount copies of every synced artifact that this node holds, and of every
// produced one while the node is draining. Requests are idempotent; replication determines their sender.
// An object is examined when it changes, and all objects when the pool does.
type repairer struct {
	service   *Service
	excluded  expiringSet
	isDrained atomic.Bool

	// fingerprint covers the eligible nodes at the last examination of all objects.
	fingerprint uint64
	wasDraining bool
}

// repairReplicas runs one round. Work that fails is left for the next.
func (r *repairer) repairReplicas(ctx context.Context) {
	store, view := r.service.store, r.service.remote.getView()
	self := view.membersByName[r.service.name]
	if self == nil {
		return
	}
	if self.isDraining && !r.wasDraining {
		store.verifyProducedCopies(ctx)
	}
	r.wasDraining = self.isDraining
	plan := repairPlan{view: view, self: self, requests: map[*member][]*pb.ArtifactReplica{}}
	plan.excluded = slices.DeleteFunc(r.excluded.listMembers(view), func(m *member) bool { return !m.acceptsReplicas() })
	fingerprint := view.fingerprint - computeFingerprint(plan.excluded...)
	names := store.takeChanged()
	if fingerprint != r.fingerprint {
		r.fingerprint = fingerprint
		store.visitObjects(func(name digest, _ *object) { names[name] = struct{}{} })
	}

	pendingCount := 0
	for name := range names {
		store.visitObject(name, func(o *object) {
			if plan.addObject(name, o) {
				pendingCount++
			}
		})
	}
	pendingRepairs.Set(float64(pendingCount))
	r.isDrained.Store(self.isDraining && pendingCount == 0 && len(view.selectReplicas(digest{}, groupByDigest, plan.isEligible)) >= 2)

	var group errgroup.Group
	group.SetLimit(repairConcurrency)
	for target, replicas := range plan.requests {
		group.Go(func() error {
			unconfirmed, err := r.sendRequests(ctx, target, replicas)
			for _, replica := range unconfirmed {
				store.markChanged(digest(replica.GetArtifact().GetDigest()))
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		slog.Debug("artifact repair is incomplete", "error", err)
	}
}

// repairPlan collects the requests of one round.
type repairPlan struct {
	view     *poolView
	self     *member
	excluded []*member
	requests map[*member][]*pb.ArtifactReplica
}

func (plan *repairPlan) isEligible(m *member) bool {
	return m.acceptsReplicas() && !slices.Contains(plan.excluded, m)
}

// addObject reports whether the object needs any request.
func (plan *repairPlan) addObject(name digest, o *object) (isPending bool) {
	type requestKey struct {
		target *member
		group  replicaGroup
	}
	self := plan.self
	replicas, placements := map[requestKey]*pb.ArtifactReplica{}, map[replicaGroup][]*member{}
	for index := range o.pins {
		p := &o.pins[index]
		if p.kind != pinSynced && !p.isInitiator && (p.kind != pinProduced || !self.isDraining) {
			continue
		}
		// Each request for an unsynced artifact without a copy would be a search of all nodes. A batch
		// of those exceeds its timeout, and the drain would never end.
		if self.isDraining && p.kind != pinSynced && o.copy == nil {
			continue
		}
		placement := placements[p.group]
		if placement == nil {
			placement = plan.view.selectReplicas(name, p.group, plan.isEligible)
			placements[p.group] = placement
		}
		targets := p.listMissing(placement, self, plan.isEligible(self))
		// A damaged copy is restored even outside the placement, since a sync may have counted it.
		if plan.isEligible(self) && (o.copy == nil || !o.copy.isDurable || !p.isDurable) {
			targets = append(targets, self)
		}
		for _, target := range targets {
			key := requestKey{target, p.group}
			if replicas[key] == nil {
				ref := locationHint{self.GetName(), p.group}.newRef(contentID{name, o.size})
				replicas[key] = &pb.ArtifactReplica{Artifact: ref, CommittedPlacement: getCommitment(placement, self)}
				plan.requests[target] = append(plan.requests[target], replicas[key])
			}
			replicas[key].Builds = append(replicas[key].Builds, p.build)
			p.isInitiator = true
		}
	}
	return len(replicas) > 0
}

// sendRequests returns the replicas that the next round must examine again. A lost artifact is not
// among them: it waits until the pool changes.
func (r *repairer) sendRequests(ctx context.Context, target *member, replicas []*pb.ArtifactReplica) (unconfirmed []*pb.ArtifactReplica, err error) {
	for batch := range slices.Chunk(replicas, repairBatchSize) {
		callContext, cancel := context.WithTimeout(ctx, repairTimeout+10*estimatePersistTime(batch))
		response, err := r.service.remote.persistOnNode(callContext, target, batch)
		cancel()
		if err != nil {
			return append(unconfirmed, replicas...), err
		}
		replicas = replicas[len(batch):]
		var refusal *pb.PersistFailure
		for _, failure := range response.GetFailures() {
			replica := batch[failure.GetIndex()]
			id := contentID{digest(replica.GetArtifact().GetDigest()), replica.GetArtifact().GetSize()}
			if !failure.GetLost() {
				refusal = failure
			} else if r.service.store.findCopy(id) == nil {
				slog.Error("no live node has a copy of a pinned artifact", "digest", id.digest, "builds", replica.GetBuilds())
				continue
			}
			unconfirmed = append(unconfirmed, replica)
		}
		if refusal != nil {
			slog.Warn("node refused an artifact replica", "node", target.GetName(), "error", refusal.GetMessage())
			r.excluded.addMember(target, exclusionDuration)
			return append(unconfirmed, replicas...), nil
		}
	}
	return unconfirmed, nil
}
