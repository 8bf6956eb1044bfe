package node

import (
	"bytes"
	"context"
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/artifact"
	"allstop/internal/identity"
	"allstop/internal/ids"
	"allstop/internal/pb"
	"allstop/internal/transport"
)

const (
	// maxInlineSize is the largest content of write_artifact or read_artifact that goes into the
	// event log. Larger content is replicated instead, so that replay can rely on it either way.
	maxInlineSize = 64 << 10
	// maxWriteCount bounds the concurrent calls of write_artifact in a build. Each holds a thread of the
	// operating system, and a stop waits for it.
	maxWriteCount = 4
)

func (t *threadRun) getProducer() *pb.ThreadRef {
	return &pb.ThreadRef{Id: t.image.Info.Id, Shard: uint32(t.host.id)}
}

// writeArtifact keeps the thread active while it writes, so that no file appears during a stop.
func (t *threadRun) writeArtifact(content []byte) *pb.Outcome {
	b := t.build
	if !t.passGate(pb.Activity_ACTIVITY_ARTIFACT) || !t.acquireWritePermit() {
		return nil
	}
	t.releasePermit()
	b.Unlock()
	ref, err := b.node.artifacts.PutContent(b.id, bytes.NewReader(content), false)
	<-b.writePermits
	b.Lock()
	if !t.passGate(pb.Activity_ACTIVITY_ARTIFACT) {
		return nil
	}
	if err != nil {
		// Like any operation, this one lets the thread move away from a full disk before it fails.
		return t.runOperation(pb.Activity_ACTIVITY_ARTIFACT, func(context.Context) *pb.Outcome { return t.newErrorOutcome(err) })
	}
	ref.Producer = t.getProducer()
	if len(content) > maxInlineSize {
		if outcome := t.syncArtifacts([]*pb.ArtifactRef{ref}); outcome == nil || outcome.Error != "" {
			return outcome
		}
	}
	return &pb.Outcome{Artifact: ref}
}

// acquireWritePermit waits at a safe point. It returns false, without a permit, if the thread is interrupted.
func (t *threadRun) acquireWritePermit() bool {
	permits := t.build.writePermits
	select {
	case permits <- struct{}{}:
		return true
	default:
	}
	hasPermit := false
	outcome := t.runOperation(pb.Activity_ACTIVITY_ARTIFACT, func(ctx context.Context) *pb.Outcome {
		select {
		case permits <- struct{}{}:
			hasPermit = true
		case <-ctx.Done():
		}
		return &pb.Outcome{}
	})
	if outcome == nil && hasPermit {
		<-permits
	}
	return outcome != nil
}

func (t *threadRun) readArtifact(ref *pb.ArtifactRef) *pb.Outcome {
	b := t.build
	if !t.passGate(pb.Activity_ACTIVITY_ARTIFACT) || !t.reserveMemory(pb.Activity_ACTIVITY_ARTIFACT, int(ref.Size)) {
		return nil
	}
	defer func() { t.loadedSize = 0 }()
	return t.runOperation(pb.Activity_ACTIVITY_ARTIFACT, func(ctx context.Context) *pb.Outcome {
		outcome := &pb.Outcome{}
		err := b.executor.UseArtifacts(ctx, func(ctx context.Context, _ uint64, ref *pb.ArtifactRef) (err error) {
			outcome.Content, err = t.loadArtifact(ctx, ref)
			return err
		}, ref)
		if err != nil {
			return t.newErrorOutcome(err)
		}
		return outcome
	})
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
		b.awaitCensus()
		content, err = artifacts.ReadArtifact(ctx, b.id, ref)
		b.runLocked(func() { t.loadedSize = len(content) })
		return err
	})
	return content, err
}

func (t *threadRun) syncArtifacts(refs []*pb.ArtifactRef) *pb.Outcome {
	b := t.build
	if !t.passGate(pb.Activity_ACTIVITY_ARTIFACT) {
		return nil
	}
	if len(refs) == 0 {
		return &pb.Outcome{}
	}
	return t.runOperation(pb.Activity_ACTIVITY_ARTIFACT, func(ctx context.Context) *pb.Outcome {
		if err := b.executor.UseArtifacts(ctx, b.node.artifacts.SyncArtifact, refs...); err != nil {
			return t.newErrorOutcome(err)
		}
		return &pb.Outcome{}
	})
}

func (t *threadRun) newErrorOutcome(err error) *pb.Outcome {
	t.noteLoss(err)
	return &pb.Outcome{Error: err.Error(), Lost: errors.Is(err, artifact.ErrLost)}
}

// Regenerate implements pb.RegenerationServiceServer.
func (n *node) Regenerate(ctx context.Context, request *pb.RegenerateRequest) (*pb.ArtifactRef, error) {
	if _, err := transport.RequireRole(ctx, identity.RoleNode); err != nil {
		return nil, err
	}
	ref, shardID := request.Artifact, ids.Shard(request.Artifact.GetProducer().GetShard())
	var host *shardHost
	var recipe *pb.LogEntryRef
	b := n.findBuild(request.Build)
	if b != nil {
		b.runLocked(func() {
			if host = b.shards.findRunningHost(shardID); host != nil {
				recipe = host.shard.FindRecipe(ref.GetDigest())
			}
		})
	}
	if host == nil {
		return nil, status.Errorf(codes.Unavailable, "shard %d of build %d is not open on this node", shardID, request.Build)
	}
	// The regeneration outlives a caller that cancels. It ends with the shard, because a stop does not reach a node without shards.
	regenerated, err := b.executor.RegenerateArtifact(host.ctx, ref, recipe, b.segments)
	if errors.Is(err, context.Canceled) {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	if err != nil {
		return nil, status.Errorf(codes.DataLoss, "its regeneration failed: %v", err)
	}
	return regenerated, nil
}
