package artifact

import (
	"context"
	"sync"

	"allstop/internal/pb"
)

const (
	// maxActiveBatchCount is the number of syncs of small artifacts that run at once. Further ones wait, and then
	// share their Persist calls, and the fsync of their pins and directory.
	maxActiveBatchCount = 2
	// maxBatchedSize bounds the artifacts that are synced or downloaded in batches, and maxBatchSize their sum.
	maxBatchedSize = 256 << 10
	maxBatchSize   = 2 << 20
	maxBatchCount  = 256
)

// syncBatch is one call of syncReplicas, which the caller with the first replica makes.
type syncBatch struct {
	replicas []*pb.ArtifactReplica
	size     int
	// done closes once the rest is set. isAbandoned means that the context of the first caller has ended.
	done        chan struct{}
	isAbandoned bool
	err         error
}

// syncBatcher merges concurrent syncs. Its zero value is ready for concurrent use.
type syncBatcher struct {
	mutex   sync.Mutex
	permits chan struct{}
	// open accepts replicas until it has a permit. It may be nil.
	open *syncBatch
}

func (b *syncBatcher) joinBatch(replica *pb.ArtifactReplica) (_ *syncBatch, isFirst bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.permits == nil {
		b.permits = make(chan struct{}, maxActiveBatchCount)
	}
	if b.open == nil || b.open.size+len(replica.Content) > maxBatchSize || len(b.open.replicas) == maxBatchCount {
		b.open = &syncBatch{done: make(chan struct{})}
	}
	b.open.replicas, b.open.size = append(b.open.replicas, replica), b.open.size+len(replica.Content)
	return b.open, len(b.open.replicas) == 1
}

func (b *syncBatcher) runBatch(ctx context.Context, batch *syncBatch, syncReplicas func(context.Context, ...*pb.ArtifactReplica) error) error {
	defer close(batch.done)
	select {
	case b.permits <- struct{}{}:
		defer func() { <-b.permits }()
	case <-ctx.Done():
	}
	b.mutex.Lock()
	if b.open == batch {
		b.open = nil
	}
	b.mutex.Unlock()
	if batch.err = ctx.Err(); batch.err == nil {
		batch.err = syncReplicas(ctx, batch.replicas...)
	}
	batch.isAbandoned = batch.err != nil && ctx.Err() != nil
	return batch.err
}

// syncReplica has replica passed to syncReplicas. Only one with inline content joins a batch, because it cannot be lost.
func (b *syncBatcher) syncReplica(ctx context.Context, replica *pb.ArtifactReplica, syncReplicas func(context.Context, ...*pb.ArtifactReplica) error) error {
	if replica.Content == nil || len(replica.Content) > maxBatchedSize {
		return syncReplicas(ctx, replica)
	}
	for {
		batch, isFirst := b.joinBatch(replica)
		if isFirst {
			return b.runBatch(ctx, batch, syncReplicas)
		}
		select {
		case <-batch.done:
			if !batch.isAbandoned {
				return batch.err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
