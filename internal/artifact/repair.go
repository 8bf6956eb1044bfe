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
// produced one while the node is draining. Each holder acts alone, and requests are idempotent.
// An object is examined when it changes, and all objects when the pool does.
type repairer struct {
	service   *Service
	excluded  expiringSet
	isDrained atomic.Bool

	// fingerprint covers the eligible nodes at the last examination of all objects.
	fingerprint uint64
}

// repairTask asks targets to hold replica.
type repairTask struct {
	id      contentID
	replica *pb.ArtifactReplica
	targets []*member
	// placement is the fingerprint of the nodes where the artifact belongs.
	placement uint64

	confirmationCount atomic.Int32
	isLost            atomic.Bool
}

// repairReplicas runs one round. Work that fails is left for the next.
func (r *repairer) repairReplicas(ctx context.Context) {
	store, view := r.service.store, r.service.remote.getView()
	self := view.membersByName[r.service.name]
	if self == nil {
		return
	}
	eligible := map[*member]bool{}
	var fingerprint uint64
	for _, m := range view.members {
		if m.acceptsReplicas() && !r.excluded.containsMember(m) {
			eligible[m] = true
			fingerprint += computeFingerprint(m)
		}
	}
	names := store.takeChanged()
	if fingerprint != r.fingerprint {
		r.fingerprint = fingerprint
		store.visitObjects(func(name digest, _ *object) { names[name] = struct{}{} })
	}

	var tasks []*repairTask
	tasksByTarget := map[*member][]*repairTask{}
	for name := range names {
		store.visitObject(name, func(o *object) {
			if task := planRepair(name, o, view, self, eligible); task != nil {
				tasks = append(tasks, task)
				for _, target := range task.targets {
					tasksByTarget[target] = append(tasksByTarget[target], task)
				}
			}
		})
	}
	pendingRepairs.Set(float64(len(tasks)))
	r.isDrained.Store(self.isDraining && len(tasks) == 0 && len(eligible) >= 2)

	var group errgroup.Group
	group.SetLimit(repairConcurrency)
	for target, targetTasks := range tasksByTarget {
		group.Go(func() error { return r.sendTasks(ctx, target, targetTasks) })
	}
	if err := group.Wait(); err != nil {
		slog.Debug("artifact repair is incomplete", "error", err)
	}
	for _, task := range tasks {
		r.recordResult(task)
	}
}

// planRepair returns nil if the object needs no replicas, or all are confirmed.
func planRepair(name digest, o *object, view *poolView, self *member, eligible map[*member]bool) *repairTask {
	needsReplicas := func(p pin) bool { return p.kind == pinSynced || p.kind == pinProduced && self.isDraining }
	if !slices.ContainsFunc(o.pins, needsReplicas) {
		return nil
	}
	targets := view.selectReplicas(name, func(m *member) bool { return eligible[m] })
	placement := computeFingerprint(targets...)
	// A damaged copy is restored even outside the placement, since a sync may have counted it.
	needsRestoration := eligible[self] && (o.copy == nil || !o.copy.isDurable)
	if needsRestoration && !slices.Contains(targets, self) {
		targets = append(targets, self)
	}
	id := contentID{name, o.size}
	replica := &pb.ArtifactReplica{Artifact: id.newRef(self.GetName())}
	for index, p := range o.pins {
		if o.placement != placement {
			o.pins[index].isReplicated = false
		}
		if needsReplicas(p) && (needsRestoration || !o.pins[index].isReplicated) {
			replica.Builds = append(replica.Builds, p.build)
		}
	}
	if len(replica.Builds) == 0 {
		return nil
	}
	return &repairTask{id: id, replica: replica, targets: targets, placement: placement}
}

func (r *repairer) sendTasks(ctx context.Context, target *member, tasks []*repairTask) error {
	for batch := range slices.Chunk(tasks, repairBatchSize) {
		replicas := make([]*pb.ArtifactReplica, len(batch))
		for index, task := range batch {
			replicas[index] = task.replica
		}
		callContext, cancel := context.WithTimeout(ctx, repairTimeout+10*estimatePersistTime(replicas))
		response, err := r.service.remote.persistOnNode(callContext, target, replicas)
		cancel()
		if err != nil {
			return err
		}
		failures := make([]*pb.PersistFailure, len(batch))
		for _, failure := range response.GetFailures() {
			failures[failure.GetIndex()] = failure
		}
		var refusal *pb.PersistFailure
		for index, task := range batch {
			switch failure := failures[index]; {
			case failure == nil:
				task.confirmationCount.Add(1)
			case failure.GetLost():
				task.isLost.Store(true)
			default:
				refusal = failure
			}
		}
		if refusal != nil {
			slog.Warn("node refused an artifact replica", "node", target.GetName(), "error", refusal.GetMessage())
			r.excluded.addMember(target, exclusionDuration)
			return nil
		}
	}
	return nil
}

// recordResult marks the pins of a completed task as replicated, and schedules another task again.
// A lost artifact waits until the pool changes.
func (r *repairer) recordResult(task *repairTask) {
	store := r.service.store
	switch {
	case int(task.confirmationCount.Load()) == len(task.targets):
		store.visitObject(task.id.digest, func(o *object) {
			o.placement = task.placement
			for _, build := range task.replica.GetBuilds() {
				if found := o.findPin(build); found != nil {
					found.isReplicated = true
				}
			}
		})
	case task.isLost.Load() && store.findCopy(task.id) == nil:
		slog.Error("no live node has a copy of a pinned artifact", "digest", task.id.digest, "builds", task.replica.GetBuilds())
	default:
		store.markChanged(task.id.digest)
	}
}
