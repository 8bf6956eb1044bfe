package artifact

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/transport"
)

const (
	// smallReadSize is the largest read that waits behind no larger one.
	smallReadSize = 64 << 10
	// transferPermitCount bounds the larger reads that a node serves at once. The others wait in order of arrival.
	transferPermitCount = 8
	// transferLease is how long a transfer keeps its permit, so that a huge artifact or a stalled reader blocks no other.
	transferLease = time.Second
	// queueNoticeInterval is how often a waiting reader is told that it still waits.
	queueNoticeInterval = 2 * time.Second
	// maxQueueDepth exceeds the height of any distribution tree. A greater depth stems from a cycle of readers.
	maxQueueDepth = 16

	// poolReadCount is about the number of reads of each size class that the pool may have open at one node.
	// Each reader gets an equal share of it, from minReadCount to maxReadCount.
	poolReadCount = 256
	minReadCount  = 2
	maxReadCount  = 32
)

var errSourceFailed = errors.New("source failed while the read waited for it")

// acquireTransferPermit returns once the caller may send, which it may until release, or for transferLease.
func (s *readServer) acquireTransferPermit(stream *transport.Stream) (release func(), err error) {
	if !s.transferPermits.TryAcquire(1) {
		if err := s.waitForTransferPermit(stream); err != nil {
			return nil, err
		}
	}
	free := sync.OnceFunc(func() { s.transferPermits.Release(1) })
	lease := time.AfterFunc(transferLease, free)
	return func() { lease.Stop(); free() }, nil
}

func (s *readServer) waitForTransferPermit(stream *transport.Stream) error {
	queuedReads.Inc()
	defer queuedReads.Dec()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- s.transferPermits.Acquire(ctx, 1) }()
	for delay := keepaliveInterval; ; delay = queueNoticeInterval {
		select {
		case err := <-result:
			return err
		case <-time.After(delay):
		}
		if err := stream.SendMessage(&pb.ReadArtifactResponse{QueueDepth: 1}, nil); err != nil {
			if cancel(); <-result == nil {
				s.transferPermits.Release(1)
			}
			return err
		}
	}
}

// readClass names the reads that share permits.
type readClass struct {
	source  ids.Node
	isSmall bool
}

type readPermits struct {
	permits      chan struct{}
	failureCount atomic.Uint64
}

// acquireReadPermit bounds this node's reads, and so its streams, at source: a slow source must not attract
// more connections. A redirected read may wait for another fetch, and a controller's for a user, so they take no permit.
func (r *Remote) acquireReadPermit(ctx context.Context, source *member, request *pb.ReadArtifactRequest) (release func(hasFailed bool), err error) {
	if r.local == nil || request.GetIsRedirected() {
		return func(bool) {}, nil
	}
	class := readClass{source.GetName(), request.GetSize() <= smallReadSize}
	found, isKnown := r.readPermits.Load(class)
	if !isKnown {
		count := min(max(poolReadCount/max(len(r.getView().members), 1), minReadCount), maxReadCount)
		found, _ = r.readPermits.LoadOrStore(class, &readPermits{permits: make(chan struct{}, count)})
	}
	state := found.(*readPermits)
	failureCount := state.failureCount.Load()
	select {
	case state.permits <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	// One timeout stands for all the reads that waited behind it.
	if state.failureCount.Load() != failureCount {
		<-state.permits
		return nil, errSourceFailed
	}
	return func(hasFailed bool) {
		if hasFailed {
			state.failureCount.Add(1)
		}
		<-state.permits
	}, nil
}

// yieldBeforeChunk ranks the hashing or transfer of size bytes below control frames and messages. For a
// small chunk, the switch of goroutines would cost more than the work.
func yieldBeforeChunk(size int) {
	if size > smallReadSize {
		transport.YieldToControl()
	}
}
