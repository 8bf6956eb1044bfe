package node

import (
	"context"
	"errors"
	"fmt"

	"allstop/internal/artifact"
	"allstop/internal/pb"
	"allstop/internal/tieredlog"
)

// This file moves the histories, results and recipes of shards to the artifact store, and reads them back.
// It never holds the build's lock while it waits for a disk or another node.

// maxChunkReadCount bounds the concurrent reads of a build, each of which may hold a whole segment.
const maxChunkReadCount = 4

// errInterrupted ends a read or write of a thread that has been interrupted.
var errInterrupted = errors.New("the thread was interrupted")

// segmentStore is the tieredlog.Store of a goroutine that does not hold the build's lock.
type segmentStore struct {
	ctx       context.Context
	build     uint64
	artifacts *artifact.Service
	// readPermits is a semaphore for ReadChunk.
	readPermits chan struct{}
}

func (s segmentStore) WriteSegment(content []byte) (*pb.ArtifactRef, error) {
	spilledByteCount.Add(float64(len(content)))
	return s.artifacts.WriteSegment(s.ctx, s.build, content)
}

func (s segmentStore) ReadChunk(chunk *pb.LogChunk) ([]byte, error) {
	select {
	case s.readPermits <- struct{}{}:
		defer func() { <-s.readPermits }()
	case <-s.ctx.Done():
		return nil, s.ctx.Err()
	}
	return s.artifacts.ReadChunk(s.ctx, s.build, chunk)
}

// threadStore is the tieredlog.Store of a thread's goroutine, which holds the build's lock before and after each call.
type threadStore struct{ thread *thread }

func (s threadStore) WriteSegment(content []byte) (ref *pb.ArtifactRef, err error) {
	err = s.thread.useSegments(func(store segmentStore) (err error) {
		ref, err = store.WriteSegment(content)
		return err
	})
	return ref, err
}

func (s threadStore) ReadChunk(chunk *pb.LogChunk) (content []byte, err error) {
	if !s.thread.reserveMemory(pb.Activity_ACTIVITY_ARTIFACT, int(chunk.Size)) {
		return nil, errInterrupted
	}
	err = s.thread.useSegments(func(store segmentStore) (err error) {
		content, err = store.ReadChunk(chunk)
		return err
	})
	if err == nil && !s.thread.reserveMemory(pb.Activity_ACTIVITY_ARTIFACT, tieredlog.GetDecodedSize(content)) {
		return nil, errInterrupted
	}
	return content, err
}

// useSegments calls use at a safe point, and passes the gate afterwards.
func (t *thread) useSegments(use func(segmentStore) error) (err error) {
	b := t.build
	if t.isReplayingPast() {
		t.releasePermit()
		b.Unlock()
		defer b.Lock()
		return use(b.segments)
	}
	outcome := t.runOperation(pb.Activity_ACTIVITY_ARTIFACT, func(ctx context.Context) *pb.Outcome {
		store := b.segments
		store.ctx = ctx
		err = use(store)
		return &pb.Outcome{}
	})
	if outcome == nil {
		return errInterrupted
	}
	return err
}

// checkStoreError returns true if err is nil. Otherwise it returns false once the thread is interrupted.
// A thread cannot go on without its history, so any other error fails the build.
func (t *thread) checkStoreError(err error) bool {
	if err != nil && !errors.Is(err, errInterrupted) {
		if t.build.ctx.Err() == nil {
			t.build.link.failBuild(fmt.Errorf("use the stored history of thread %d: %w", t.id, err))
		}
		t.waitUntil(pb.Activity_ACTIVITY_ARTIFACT, condition{isMet: func() bool { return false }})
	}
	return err == nil
}
