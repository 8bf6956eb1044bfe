package node

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/identity"
	"allstop/internal/net/transport"
	"allstop/internal/node/executor"
)

const (
	// maxInlineSize is the largest content of write_artifact or read_artifact that goes into the
	// event log. Larger content is replicated instead, so that replay can rely on it either way.
	maxInlineSize = 64 << 10
	// maxWriteCount bounds the concurrent calls of write_artifact in a build. Each holds a thread of the
	// operating system.
	maxWriteCount = 4
)

func (t *threadRun) getProducer() *pb.ThreadRef {
	return &pb.ThreadRef{Id: t.image.Info.Id, Shard: uint32(t.host.id)}
}

// writeArtifact writes at a safe point, so that a slow disk cannot make a stop partial. The thread gets the handle only behind the gate.
func (t *threadRun) writeArtifact(content []byte) (*pb.ArtifactRef, error) {
	b := t.build
	var ref *pb.ArtifactRef
	var err error
	interruption := t.waitWithinTurn(func() error {
		if err := t.acquireWritePermit(); err != nil {
			return err
		}
		return t.runIndependentOperation(pb.Activity_ACTIVITY_ARTIFACT, func(context.Context) error {
			defer b.writePermits.Release(1)
			ref, err = b.node.artifacts.PutContent(b.id, bytes.NewReader(content), false)
			return nil
		})
	})
	if interruption != nil {
		return nil, interruption
	}
	if err != nil {
		// Like any operation, this one lets the thread move away from a full disk before it fails.
		return nil, t.runOperation(pb.Activity_ACTIVITY_ARTIFACT, func(context.Context) error { return err })
	}
	if ref.Producer = t.getProducer(); len(content) > maxInlineSize {
		return ref, t.replicateArtifacts(b.node.artifacts.SyncUntilBuildEnd, ref)
	}
	return ref, nil
}

// acquireWritePermit waits at a safe point, and passes the gate.
func (t *threadRun) acquireWritePermit() error {
	permits, hasPermit := t.build.writePermits, false
	if err := t.passGate(pb.Activity_ACTIVITY_ARTIFACT); err != nil || permits.TryAcquire(1) {
		return err
	}
	err := t.runOperation(pb.Activity_ACTIVITY_ARTIFACT, func(ctx context.Context) error {
		hasPermit = permits.Acquire(ctx, 1) == nil
		return nil
	})
	if err != nil && hasPermit {
		permits.Release(1)
	}
	return err
}

// useArtifacts is executor.UseArtifacts as an operation of the thread.
func (t *threadRun) useArtifacts(use executor.ArtifactOperation, refs ...*pb.ArtifactRef) error {
	return t.runOperation(pb.Activity_ACTIVITY_ARTIFACT, func(ctx context.Context) error { return t.build.executor.UseArtifacts(ctx, use, refs...) })
}

func (t *threadRun) readArtifact(ref *pb.ArtifactRef) (*pb.Outcome, error) {
	if t.passGate(pb.Activity_ACTIVITY_ARTIFACT) != nil || t.reserveMemory(pb.Activity_ACTIVITY_ARTIFACT, int(ref.Size)) != nil {
		return nil, errInterrupted
	}
	defer func() { t.loadedSize = 0 }()
	outcome := &pb.Outcome{}
	readContent := func() error {
		return t.useArtifacts(func(ctx context.Context, _ ids.Build, ref *pb.ArtifactRef) (err error) {
			outcome.Content, err = t.loadArtifact(ctx, ref)
			return err
		}, ref)
	}
	if t.turn.readCount++; ref.Size <= maxInlineSize && t.task.IsFresh() && t.turn.readCount <= maxTurnReadCount {
		return outcome, t.waitWithinTurn(readContent)
	}
	return outcome, readContent()
}

// loadArtifact is called without the lock. For large content it first does all that may wait for other nodes.
func (t *threadRun) loadArtifact(ctx context.Context, ref *pb.ArtifactRef) (content []byte, err error) {
	b, artifacts := t.build, t.build.node.artifacts
	if ref.Size <= maxInlineSize {
		return artifacts.ReadArtifact(ctx, b.id, ref)
	}
	if err := artifacts.PrefetchArtifact(ctx, b.id, ref); err != nil {
		return nil, err
	}
	if err := artifacts.RetainArtifact(ctx, b.id, ref); err != nil {
		return nil, err
	}
	err = b.node.memory.runLoad(ctx, int(ref.Size), func() (err error) {
		b.awaitHeapScan()
		content, err = artifacts.ReadArtifact(ctx, b.id, ref)
		b.runLocked(func() { t.loadedSize = len(content) })
		return err
	})
	return content, err
}

// runAsOwner runs an operation that replicates artifacts, once a backup has committed a new record. The old copy of a
// thread that has been recovered elsewhere therefore begins none, even if its node has not heard of that.
func (t *threadRun) runAsOwner(operation func(ctx context.Context) error) error {
	h, committed := t.host, make(chan struct{})
	index, effects := h.shard.RecordBarrier()
	h.commitWaiters = append(h.commitWaiters, commitWaiter{index, func() { close(committed) }})
	h.applyEffects(effects)
	return t.runOperation(pb.Activity_ACTIVITY_ARTIFACT, func(ctx context.Context) error {
		select {
		case <-committed:
			return operation(ctx)
		case <-ctx.Done():
			return ctx.Err()
		}
	})
}

func (t *threadRun) syncArtifacts(refs ...*pb.ArtifactRef) error {
	if err := t.replicateArtifacts(t.build.node.artifacts.SyncArtifact, refs...); err != nil {
		return err
	}
	t.host.applyEffects(t.host.shard.RecordPublication(refs))
	return nil
}

func (t *threadRun) replicateArtifacts(syncArtifact executor.ArtifactOperation, refs ...*pb.ArtifactRef) error {
	if err := t.passGate(pb.Activity_ACTIVITY_ARTIFACT); err != nil || len(refs) == 0 {
		return err
	}
	return t.runAsOwner(func(ctx context.Context) error {
		return t.build.executor.UseArtifacts(ctx, syncArtifact, refs...)
	})
}

// syncTreeMembers syncs the parent and files of a new tree to the nodes that their digests select. The manifest names
// neither their locations nor their producers, so readers look there, and nothing could regenerate them.
func (t *threadRun) syncTreeMembers(members []*pb.ArtifactRef) error {
	refs := make([]*pb.ArtifactRef, len(members))
	for index, member := range members {
		refs[index] = member.CloneVT()
		refs[index].ReplicaGroup = 0
	}
	return t.syncArtifacts(refs...)
}

// syncCheckpointArtifacts returns those of refs that it has synced. It skips one that is lost beyond regeneration:
// the thread may have handled that loss or never use the artifact, and no retry could restore it.
func (t *threadRun) syncCheckpointArtifacts(refs []*pb.ArtifactRef) ([]*pb.ArtifactRef, error) {
	if err := t.passGate(pb.Activity_ACTIVITY_ARTIFACT); err != nil || len(refs) == 0 {
		return nil, err
	}
	var losses map[*pb.ArtifactRef]error
	err := t.runAsOwner(func(ctx context.Context) (err error) {
		losses, err = t.build.executor.UseAvailableArtifacts(ctx, t.build.node.artifacts.SyncArtifact, refs)
		return err
	})
	if err != nil {
		return nil, err
	}
	refs = slices.DeleteFunc(refs, func(ref *pb.ArtifactRef) bool { return losses[ref] != nil })
	t.host.applyEffects(t.host.shard.RecordPublication(refs))
	return refs, nil
}

// Regenerate implements pb.RegenerationServiceServer.
func (n *node) Regenerate(ctx context.Context, request *pb.RegenerateRequest) (*pb.ArtifactRef, error) {
	if _, err := transport.RequireRole(ctx, identity.RoleNode); err != nil {
		return nil, err
	}
	ref, shardID := request.Artifact, ids.Shard(request.Artifact.GetProducer().GetShard())
	var host *shardHost
	var lineageRef *pb.LogEntryRef
	b := n.findBuild(request.Build)
	if b != nil {
		b.runLocked(func() {
			if host = b.shards.findRunningHost(shardID); host != nil {
				lineageRef = host.shard.FindLineage(ref)
			}
		})
	}
	if host == nil {
		return nil, status.Errorf(codes.Unavailable, "shard %d of build %d is not open on this node", shardID, request.Build)
	}
	// The regeneration outlives a caller that cancels. It ends with the shard, because a stop does not reach a node without shards.
	regenerated, err := b.executor.RegenerateArtifact(host.ctx, ref, lineageRef, b.segments, func(command *pb.CommandRequest) (isAdmitted bool) {
		host.runLocked(func() { isAdmitted = b.admitOnHost(host, command) })
		return isAdmitted
	}, func(err error) { b.handleOperationFailure(host.ctx, ids.Thread(ref.GetProducer().GetId()), err) })
	if errors.Is(err, context.Canceled) || errors.Is(err, executor.ErrNotAdmitted) {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	if err != nil {
		return nil, executor.NewRegenerationStatus(err)
	}
	return regenerated, nil
}
