package node

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/semaphore"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/store/artifact"
	"allstop/internal/threads/tieredlog"
)

// This file moves the histories, results and lineage records of shards to the artifact store, and reads them back.
// It never holds the build's lock while it waits for a disk or another node.

// maxChunkReadCount bounds the concurrent reads of a build, each of which may hold a whole segment.
const maxChunkReadCount = 4

// segmentStore is the tieredlog.Store of a goroutine that does not hold the build's lock.
type segmentStore struct {
	ctx         context.Context
	build       ids.Build
	artifacts   *artifact.Service
	readPermits *semaphore.Weighted
}

func (s segmentStore) WriteSegment(content []byte) (*pb.ArtifactRef, error) {
	spilledByteCount.Add(float64(len(content)))
	return s.artifacts.WriteSegment(s.ctx, s.build, content)
}

func (s segmentStore) ReadChunk(chunk *pb.LogChunk) ([]byte, error) {
	if err := s.readPermits.Acquire(s.ctx, 1); err != nil {
		return nil, err
	}
	defer s.readPermits.Release(1)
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
	if err := s.thread.reserveMemory(pb.Activity_ACTIVITY_ARTIFACT, int(chunk.Size)); err != nil {
		return nil, err
	}
	err = s.thread.useSegments(func(store segmentStore) (err error) {
		content, err = store.ReadChunk(chunk)
		return err
	})
	if err != nil {
		return nil, err
	}
	return content, s.thread.reserveMemory(pb.Activity_ACTIVITY_ARTIFACT, tieredlog.GetDecodedSize(content))
}

// useSegments calls use at a safe point, and passes the gate afterwards.
func (t *thread) useSegments(use func(segmentStore) error) error {
	b := t.build
	return t.runIndependentOperation(pb.Activity_ACTIVITY_ARTIFACT, func(ctx context.Context) error {
		store := b.segments
		store.ctx = ctx
		return use(store)
	})
}

// checkStoreError returns nil or errInterrupted. A thread cannot go on without its history, so any other err
// fails the build, and the thread waits for that.
func (t *thread) checkStoreError(err error) error {
	if err == nil || errors.Is(err, errInterrupted) {
		return err
	}
	if t.build.ctx.Err() == nil {
		t.build.link.failBuild(fmt.Errorf("use the stored history of thread %d: %w", t.id, err))
	}
	return t.waitUntil(pb.Activity_ACTIVITY_ARTIFACT, condition{isMet: func() bool { return false }})
}
