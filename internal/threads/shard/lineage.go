package shard

import (
	"bytes"
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/threads/tieredlog"
)

// FindLineage returns a reference to the lineage record of digest, which is the pb.Request that produced it.
// It returns nil if there is none or the artifact was synced.
func (s *Shard) FindLineage(digest []byte) *pb.LogEntryRef {
	if offset, found := s.state.lineageOffsets[string(digest)]; found {
		return tieredlog.NewEntryRef(s.state.lineage, offset)
	}
	return nil
}

// ListRegenerableDigests returns the digests of those artifacts that have a lineage record.
func (s *Shard) ListRegenerableDigests(artifacts []*pb.ArtifactRef) (digests [][]byte) {
	for _, artifact := range artifacts {
		if _, found := s.state.lineageOffsets[string(artifact.Digest)]; found {
			digests = append(digests, artifact.Digest)
		}
	}
	return digests
}

// addLineage keeps the first lineage record of each artifact. A later one, such as a copy, may need that artifact as an input.
func (s *state) addLineage(artifacts []*pb.ArtifactRef, request *pb.Request) {
	offset, isNeeded := tieredlog.GetSize(s.lineage), false
	for _, artifact := range artifacts {
		isCircular := slices.ContainsFunc(request.GetCommand().GetInputs(), func(input *pb.CommandFile) bool {
			producer := input.Artifact.Producer
			return producer != nil && ids.Shard(producer.Shard) == s.id && bytes.Equal(input.Artifact.Digest, artifact.Digest)
		})
		if _, found := s.lineageOffsets[string(artifact.Digest)]; !found && !isCircular {
			s.lineageOffsets[string(artifact.Digest)], isNeeded = offset, true
		}
	}
	if isNeeded {
		s.appendEntry(s.lineage, request)
	}
}

// deleteLineage forgets how to produce artifacts that have been synced.
func (s *state) deleteLineage(digests ...[]byte) {
	for _, digest := range digests {
		delete(s.lineageOffsets, string(digest))
	}
	if len(digests) > 0 && len(s.lineageOffsets) == 0 {
		s.countLog(s.lineage, -1)
		s.lineage = &pb.TieredLog{}
	}
}
