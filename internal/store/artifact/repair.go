package artifact

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/membership"
)

const (
	// repairConcurrency bounds the nodes that one node sends repair requests to at once.
	repairConcurrency = 16
	// repairBatchSize bounds the replicas in one repair request, and repairBatchContentSize the sum of their sizes if there are several.
	repairBatchSize        = 256
	repairBatchContentSize = 64 << 20
	// repairTimeout, plus ten times the expected duration, bounds one repair request.
	repairTimeout = 10 * time.Second
	// exclusionDuration is how long placement skips a node whose disk refused a replica.
	exclusionDuration = 30 * time.Second
	// maxDecliningCount bounds the rounds in which a large pool of nearly full nodes is searched for free space.
	maxDecliningCount = 32
)

// expiringSet holds the names of nodes for exclusionDuration. The zero value is empty.
type expiringSet struct {
	deadlines sync.Map // ids.Node -> time.Time
}

func (s *expiringSet) addKey(name ids.Node) {
	s.deadlines.Store(name, time.Now().Add(exclusionDuration))
}

func (s *expiringSet) containsKey(name ids.Node) bool {
	deadline, found := s.deadlines.Load(name)
	return found && time.Now().Before(deadline.(time.Time))
}

// repairer keeps replicaCount copies of every synced artifact that this node holds, and hands over
// the unsynced ones while the node is draining. Requests are idempotent; replication determines their sender.
// An object is examined when it changes, and all objects when the pool does.
type repairer struct {
	service   *Service
	excluded  expiringSet
	declining expiringSet // nodes that have refused an optional request for lack of space

	// fingerprint covers the eligible nodes at the last examination of all objects.
	fingerprint uint64
	// protectionLimit is the intersection of those of all plans since then.
	protectionLimit *pb.CopyProtection
	// isSuspended is set while a Departure has the network to itself.
	isSuspended atomic.Bool
	// isSendingEvictable is set while evictable copies are handed over, which no round waits for.
	isSendingEvictable atomic.Bool
}

// repairReplicas runs one round. Work that fails is left for the next.
func (r *repairer) repairReplicas(ctx context.Context) {
	store, view := r.service.store, r.service.remote.getView()
	self := view.membersByName[r.service.name]
	if self == nil || r.isSuspended.Load() {
		return
	}
	plan, purpose := r.preparePlan(view, self)
	fingerprint := view.fingerprint + membership.MixBits(computeFingerprint(plan.excluded...))
	names := store.takeChanged()
	if fingerprint != r.fingerprint {
		r.fingerprint, r.protectionLimit = fingerprint, nil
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
	r.protectionLimit = intersectProtections(r.protectionLimit, plan.protectionLimit)
	r.service.protection.limitProtection(r.protectionLimit)

	if len(plan.evictableRequests) > 0 && len(plan.requests) == 0 && r.isSendingEvictable.CompareAndSwap(false, true) {
		go func() {
			defer r.isSendingEvictable.Store(false)
			r.markChanged(r.sendAllRequests(ctx, plan.evictableRequests, purpose, nil))
		}()
		return
	}
	for _, replicas := range plan.evictableRequests {
		r.markChanged(replicas)
	}
	unconfirmed := r.sendAllRequests(ctx, plan.requests, purpose, nil)
	if r.markChanged(unconfirmed); len(unconfirmed) == 0 {
		r.service.recordCompleteRepair(view, r.protectionLimit)
	}
}

func (r *repairer) markChanged(replicas []*pb.ArtifactReplica) {
	for _, replica := range replicas {
		r.service.store.markChanged(getContentID(replica).digest)
	}
}

// sendAllRequests is sendRequests for each node. It adds those that have not answered to failed, unless that is nil.
func (r *repairer) sendAllRequests(ctx context.Context, requests replicaRequests, purpose pb.PersistPurpose, failed map[ids.Node]bool) (unconfirmed []*pb.ArtifactReplica) {
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(repairConcurrency)
	for target, replicas := range requests {
		group.Go(func() error {
			remaining, err := r.sendRequests(ctx, target, replicas, purpose)
			mutex.Lock()
			defer mutex.Unlock()
			if unconfirmed = append(unconfirmed, remaining...); err != nil && failed != nil {
				failed[target.GetName()] = true
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		slog.Debug("artifact repair is incomplete", "error", err)
	}
	return unconfirmed
}

// preparePlan returns a plan without requests, and the purpose of those that it will have.
func (r *repairer) preparePlan(view *poolView, self *member) (*repairPlan, pb.PersistPurpose) {
	plan := newRepairPlan(view, self)
	for _, m := range view.members {
		if r.excluded.containsKey(m.GetName()) {
			plan.excluded = append(plan.excluded, m)
		}
	}
	plan.ended = r.service.store.selectBuilds(r.service.pool.HasBuildEnded)
	// Where the other nodes do not suffice, one that is nearly full is asked until it refuses.
	plan.excludeIfUnneeded(view.fullMembers)
	return plan, r.excludeDecliningNodes(plan)
}

// excludeDecliningNodes returns the purpose of the requests of plan. They are optional until so many
// nodes have declined that the replicas need their reserves.
func (r *repairer) excludeDecliningNodes(plan *repairPlan) pb.PersistPurpose {
	var declining []*member
	for _, m := range plan.view.members {
		if r.declining.containsKey(m.GetName()) {
			declining = append(declining, m)
		}
	}
	if len(declining) <= maxDecliningCount && plan.excludeIfUnneeded(declining) {
		return pb.PersistPurpose_PERSIST_PURPOSE_OPTIONAL_REPAIR
	}
	return pb.PersistPurpose_PERSIST_PURPOSE_REQUIRED_REPAIR
}

// replicaRequests lists the replicas to send to each node.
type replicaRequests map[*member][]*pb.ArtifactReplica

// repairPlan collects the requests of one round.
type repairPlan struct {
	view *poolView
	self *member
	// excluded lists nodes that keep the replicas that they have, and get no further ones.
	excluded []*member
	requests replicaRequests
	// evictableRequests has the handovers that only ended builds pin, on which no guarantee depends.
	evictableRequests replicaRequests
	// lacksPlacement is set if the eligible nodes do not suffice for some artifact that is not evictable.
	lacksPlacement bool
	// protectionLimit is what all insufficient placements of synced artifacts still provide, or nil without any.
	protectionLimit *pb.CopyProtection
	// ended holds the ended builds.
	ended buildSet
	// encodeBuilds lets the requests share the encodings of equal sets.
	encodeBuilds func(buildSet) []byte
}

func newRepairPlan(view *poolView, self *member) *repairPlan {
	return &repairPlan{
		view: view, self: self, requests: replicaRequests{}, evictableRequests: replicaRequests{},
		encodeBuilds: memoizeSets(func(builds buildSet) []byte { return []byte(builds.getEncoding()) }),
	}
}

func (plan *repairPlan) isEligible(m *member) bool {
	return m.acceptsReplicas() && !slices.Contains(plan.excluded, m)
}

// excludeIfUnneeded excludes members and returns true if the other eligible nodes suffice for a placement.
func (plan *repairPlan) excludeIfUnneeded(members []*member) bool {
	placement := plan.view.selectReplicas(digest{}, 1, func(m *member) bool { return plan.isEligible(m) && !slices.Contains(members, m) })
	if len(placement) < replicaCount || !isSufficient(plan.view.census, placement) {
		return false
	}
	plan.excluded = append(plan.excluded, members...)
	return true
}

// addObject reports whether the object needs any request.
func (plan *repairPlan) addObject(name digest, o *object) (isPending bool) {
	self := plan.self
	isPending = plan.addHandovers(name, o)
	for index := range o.pins {
		p := &o.pins[index]
		builds := p.getBuilds(pinSynced)
		// Each request for an unsynced artifact without a copy would be a search of all nodes.
		if !self.isDraining || o.copy != nil {
			builds = builds.addBuilds(p.initiated)
		}
		if builds = p.removeReleasedBuilds(builds, plan.ended); builds.isEmpty() {
			continue
		}
		placement, missing := plan.findMissing(name, o, p, builds, (*member).acceptsReplicas)
		if slices.ContainsFunc(plan.excluded, func(m *member) bool { return !missing[m].isEmpty() }) {
			placement, missing = plan.findMissing(name, o, p, builds, plan.isEligible)
		}
		if !isSufficient(plan.view.census, placement) {
			plan.lacksPlacement, plan.protectionLimit = true, intersectProtections(plan.protectionLimit, computeProtection(placement))
		}
		for target, unconfirmed := range missing {
			plan.requests[target] = append(plan.requests[target], &pb.ArtifactReplica{
				Artifact: locationHint{self.GetName(), p.group}.newRef(contentID{name, o.size}),
				BuildSet: plan.encodeBuilds(unconfirmed), CommittedPlacement: getCommitment(placement, self),
			})
			p.initiated, isPending = p.initiated.addBuilds(unconfirmed), true
		}
	}
	return isPending
}

// findMissing returns the placement among the eligible nodes, and those of builds for which each node must be asked.
func (plan *repairPlan) findMissing(name digest, o *object, p *groupPins, builds buildSet, isEligible func(*member) bool) ([]*member, map[*member]buildSet) {
	self, placement := plan.self, plan.view.selectReplicas(name, p.group, isEligible)
	missing := p.findMissing(builds, placement, self, isEligible(self))
	// A damaged copy is restored even outside the placement, since a sync may have counted it.
	if o.copy != nil && o.copy.isDurable {
		builds = builds.removeBuilds(p.durable)
	}
	if isEligible(self) && !builds.isEmpty() {
		missing[self] = builds
	}
	return placement, missing
}

// sendRequests returns the replicas that the next round must examine again. A lost artifact is not
// among them: it waits until the pool changes. Synced artifacts go before handovers, and small ones first.
func (r *repairer) sendRequests(ctx context.Context, target *member, replicas []*pb.ArtifactReplica, purpose pb.PersistPurpose) (unconfirmed []*pb.ArtifactReplica, err error) {
	slices.SortFunc(replicas, func(a, b *pb.ArtifactReplica) int {
		return cmp.Or(cmp.Compare(getRank(a), getRank(b)), cmp.Compare(a.GetArtifact().GetSize(), b.GetArtifact().GetSize()))
	})
	for len(replicas) > 0 {
		batch := replicas[:countBatchReplicas(replicas)]
		replicas = replicas[len(batch):]
		if batch = r.dropDamagedHandovers(ctx, batch); len(batch) == 0 {
			continue
		}
		callContext, cancel := context.WithTimeout(ctx, repairTimeout+10*estimatePersistTime(batch))
		response, err := r.service.remote.persistOnNode(callContext, target, &pb.PersistRequest{Replicas: batch, Purpose: purpose})
		hasTimedOut := callContext.Err() != nil || status.Code(err) == codes.DeadlineExceeded
		cancel()
		if err != nil {
			// A hung disk or a link that carries no content never refuses. For another node, a timeout may mean a slow transfer.
			if hasTimedOut && (target.impairment == pb.ImpairmentKind_IMPAIRMENT_KIND_DISK || target.impairment == pb.ImpairmentKind_IMPAIRMENT_KIND_NETWORK) {
				r.excluded.addKey(target.GetName())
			}
			return slices.Concat(unconfirmed, batch, replicas), err
		}
		var refusal *pb.PersistFailure
		for _, failure := range response.GetFailures() {
			replica := batch[failure.GetIndex()]
			id := getContentID(replica)
			switch {
			case failure.GetIsAbsent():
			case !failure.GetLost():
				refusal = failure
			case r.service.store.findCopy(id) == nil:
				slog.Error("no live node has a copy of a pinned artifact", "digest", id.digest, "newest_build", internWords(replica.GetBuildSet()).getNewestBuild())
				continue
			}
			unconfirmed = append(unconfirmed, replica)
		}
		if purpose == pb.PersistPurpose_PERSIST_PURPOSE_OPTIONAL_REPAIR && refusal.GetLacksSpace() {
			r.declining.addKey(target.GetName())
			return append(unconfirmed, replicas...), nil
		}
		if refusal != nil {
			slog.Warn("node refused an artifact replica", "node", target.GetName(), "error", refusal.GetMessage())
			r.excluded.addKey(target.GetName())
			return append(unconfirmed, replicas...), nil
		}
	}
	return unconfirmed, nil
}

func getRank(replica *pb.ArtifactReplica) int {
	if replica.GetIsHandover() {
		return 1
	}
	return 0
}

// getContentID requires a replica that this node has created or parsed.
func getContentID(replica *pb.ArtifactReplica) contentID {
	return contentID{digest(replica.GetArtifact().GetDigest()), replica.GetArtifact().GetSize()}
}

// countBatchReplicas returns how many of the first replicas fit into one request, which is at least 1.
func countBatchReplicas(replicas []*pb.ArtifactReplica) int {
	var size int64
	for index, replica := range replicas {
		if size += replica.GetArtifact().GetSize(); index == repairBatchSize || index > 0 && size > repairBatchContentSize {
			return index
		}
	}
	return len(replicas)
}
