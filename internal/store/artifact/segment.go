package artifact

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// A segment is an artifact that the runtime writes for itself, and later reads in small ranges.
// Both also work on a node whose disk is full.

// WriteSegment stores content and syncs it.
func (s *Service) WriteSegment(ctx context.Context, build ids.Build, content []byte) (*pb.ArtifactRef, error) {
	ref, err := s.PutContent(build, bytes.NewReader(content), false)
	if err == nil {
		err = s.SyncArtifact(ctx, build, ref)
	}
	if err != nil && ctx.Err() == nil {
		return s.remote.WriteArtifact(ctx, build, content)
	}
	return ref, err
}

// ReadChunk returns the range of chunk in its segment. The checksum of the range spares it from
// hashing a local copy of the whole segment.
func (s *Service) ReadChunk(ctx context.Context, build ids.Build, chunk *pb.LogChunk) ([]byte, error) {
	id, err := parseRef(chunk.Segment)
	if err != nil {
		return nil, err
	}
	end := int64(chunk.Offset) + int64(chunk.Size)
	if end > id.size {
		return nil, fmt.Errorf("chunk ends at offset %d, but segment %s has %d bytes", end, id.digest, id.size)
	}
	if opened, err := s.store.openCopy(id); err == nil {
		defer opened.Close()
		content := make([]byte, chunk.Size)
		if _, err := opened.ReadAt(content, int64(chunk.Offset)); err == nil && crc32.ChecksumIEEE(content) == chunk.Checksum {
			return content, nil
		}
	}
	// This replaces a damaged copy, and keeps one for the next chunk.
	content, err := s.ReadArtifact(ctx, build, chunk.Segment)
	if errors.Is(err, ErrUnreachable) {
		content, err = s.remote.ReadArtifact(ctx, build, chunk.Segment)
	}
	if err != nil {
		return nil, err
	}
	return content[chunk.Offset:end], nil
}
