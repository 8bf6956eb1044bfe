package replay

import (
	"context"
	"errors"
	"fmt"

	"allstop/internal/base/pb"
	"allstop/internal/threads/tieredlog"
)

// NewSegmentStore returns a read-only store. It reads a whole segment for each chunk, so readArtifact should have a cache.
func NewSegmentStore(ctx context.Context, readArtifact ArtifactReader) tieredlog.Store {
	return segmentStore{ctx, readArtifact}
}

type segmentStore struct {
	ctx          context.Context
	readArtifact ArtifactReader
}

func (segmentStore) WriteSegment([]byte) (*pb.ArtifactRef, error) { return nil, errors.ErrUnsupported }

func (s segmentStore) ReadChunk(chunk *pb.LogChunk) ([]byte, error) {
	segment, err := s.readArtifact(s.ctx, chunk.Segment)
	if err != nil {
		return nil, err
	}
	end := uint64(chunk.Offset) + uint64(chunk.Size)
	if end > uint64(len(segment)) {
		return nil, fmt.Errorf("a chunk ends at offset %d, but segment %x has %d bytes", end, chunk.Segment.GetDigest(), len(segment))
	}
	return segment[chunk.Offset:end], nil
}
