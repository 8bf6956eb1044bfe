package node

import (
	"bytes"
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"allstop/internal/artifact"
	"allstop/internal/pb"
)

const (
	// maxInlineSize is the largest content of write_artifact or read_artifact that goes into the
	// event log. Larger content is replicated instead, so that replay can rely on it either way.
	maxInlineSize = 64 << 10
	// maxTransferCount bounds the concurrent transfers of one builtin.
	maxTransferCount = 32
	// maxWriteCount bounds the concurrent calls of write_artifact in a build. Each holds a thread of the
	// operating system, and a stop waits for it.
	maxWriteCount = 4
)

func (t *thread) getProducer() *pb.ThreadRef {
	return &pb.ThreadRef{Id: t.getID(), Shard: t.host.id}
}

// writeArtifact keeps the thread active while it writes, so that no file appears during a stop.
func (t *thread) writeArtifact(content []byte) *pb.Outcome {
	b := t.build
	if !t.waitUntil(pb.Activity_ACTIVITY_ARTIFACT, condition{}) || !t.acquireWriteSlot() {
		return nil
	}
	t.releaseSlot()
	b.unlock()
	ref, err := b.node.artifacts.PutContent(b.id, bytes.NewReader(content), false)
	<-b.writeSlots
	b.mu.Lock()
	if !t.waitUntil(pb.Activity_ACTIVITY_ARTIFACT, condition{}) {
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

// acquireWriteSlot waits at a safe point. It returns false, without a slot, if the thread is interrupted.
func (t *thread) acquireWriteSlot() bool {
	slots := t.build.writeSlots
	select {
	case slots <- struct{}{}:
		return true
	default:
	}
	hasSlot := false
	outcome := t.runOperation(pb.Activity_ACTIVITY_ARTIFACT, func(ctx context.Context) *pb.Outcome {
		select {
		case slots <- struct{}{}:
			hasSlot = true
		case <-ctx.Done():
		}
		return &pb.Outcome{}
	})
	if outcome == nil && hasSlot {
		<-slots
	}
	return outcome != nil
}

func (t *thread) readArtifact(ref *pb.ArtifactRef) *pb.Outcome {
	b := t.build
	if !t.waitUntil(pb.Activity_ACTIVITY_ARTIFACT, condition{}) {
		return nil
	}
	return t.runOperation(pb.Activity_ACTIVITY_ARTIFACT, func(ctx context.Context) *pb.Outcome {
		outcome := &pb.Outcome{}
		err := b.useArtifact(ctx, ref, func(ref *pb.ArtifactRef) (err error) {
			if outcome.Content, err = b.node.artifacts.ReadArtifact(ctx, b.id, ref); err == nil && ref.Size > maxInlineSize {
				err = b.node.artifacts.RetainArtifact(ctx, b.id, ref)
			}
			return err
		})
		if err != nil {
			return t.newErrorOutcome(err)
		}
		return outcome
	})
}

func (t *thread) syncArtifacts(refs []*pb.ArtifactRef) *pb.Outcome {
	b := t.build
	if !t.waitUntil(pb.Activity_ACTIVITY_ARTIFACT, condition{}) {
		return nil
	}
	if len(refs) == 0 {
		return &pb.Outcome{}
	}
	return t.runOperation(pb.Activity_ACTIVITY_ARTIFACT, func(ctx context.Context) *pb.Outcome {
		err := forEachInParallel(ctx, refs, func(ctx context.Context, ref *pb.ArtifactRef) error {
			return b.useArtifact(ctx, ref, func(ref *pb.ArtifactRef) error { return b.node.artifacts.SyncArtifact(ctx, b.id, ref) })
		})
		if err != nil {
			return t.newErrorOutcome(err)
		}
		return &pb.Outcome{}
	})
}

func (t *thread) newErrorOutcome(err error) *pb.Outcome {
	t.outputs.noteLoss(err)
	return &pb.Outcome{Error: err.Error(), Lost: errors.Is(err, artifact.ErrLost)}
}

func forEachInParallel[T any](ctx context.Context, items []T, process func(context.Context, T) error) error {
	if len(items) == 1 {
		return process(ctx, items[0])
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxTransferCount)
	for _, item := range items {
		group.Go(func() error { return process(ctx, item) })
	}
	return group.Wait()
}
