package artifact

import (
	"context"
	"errors"
	"sync"

	"allstop/internal/base/pb"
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

type syncFunc = func(context.Context, ...*pb.ArtifactReplica) error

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

func (b *syncBatcher) runBatch(ctx context.Context, batch *syncBatch, syncReplicas syncFunc) error {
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

// syncReplica has replica passed to syncReplicas, in a batch if it is small.
func (b *syncBatcher) syncReplica(ctx context.Context, replica *pb.ArtifactReplica, syncReplicas syncFunc) error {
	if replica.GetArtifact().GetSize() <= maxBatchedSize {
		// The lost artifact may be another one of the batch.
		if err := b.syncInBatch(ctx, replica, syncReplicas); !errors.Is(err, ErrLost) {
			return err
		}
	}
	return syncReplicas(ctx, replica)
}

func (b *syncBatcher) syncInBatch(ctx context.Context, replica *pb.ArtifactReplica, syncReplicas syncFunc) error {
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

// offerReplica is offerLocalCopy without the content, for an artifact that has been synced before. Its other holders have that too.
func (s *Service) offerReplica(id contentID, replica *pb.ArtifactReplica) bool {
	if !s.store.isIntactReplica(id) {
		return false
	}
	replica.Artifact.Node = s.name
	return true
}
