package shard

import (
	"encoding/binary"
	"slices"

	"allstop/internal/base/pb"
	"allstop/internal/threads/tieredlog"
)

// newOutputKey returns the key of the lineage record of a command's output. It includes the command, because
// another one that produced equal content may not be reproducible.
func newOutputKey(ref *pb.ArtifactRef) []byte {
	return binary.LittleEndian.AppendUint64(slices.Clip(ref.GetDigest()), ref.GetCommandHash())
}

// listLineageKeys returns the keys of the records that can produce ref. That of a write_artifact is first, since it needs no inputs.
func listLineageKeys(ref *pb.ArtifactRef) [][]byte {
	return [][]byte{ref.GetDigest(), newOutputKey(ref)}
}

// FindLineage returns a reference to the lineage record of ref, which is a pb.Request that produced it.
// It returns nil if there is none or the artifact was synced.
func (s *Shard) FindLineage(ref *pb.ArtifactRef) *pb.LogEntryRef {
	for _, key := range listLineageKeys(ref) {
		if offset, found := s.state.lineageOffsets[string(key)]; found {
			return tieredlog.NewEntryRef(s.state.lineage, offset)
		}
	}
	return nil
}

// ListRegenerableDigests returns the keys of the lineage records of artifacts.
func (s *Shard) ListRegenerableDigests(artifacts []*pb.ArtifactRef) (keys [][]byte) {
	for _, artifact := range artifacts {
		for _, key := range listLineageKeys(artifact) {
			if _, found := s.state.lineageOffsets[string(key)]; found {
				keys = append(keys, key)
			}
		}
	}
	return keys
}

// addLineage keeps the first lineage record of each key.
func (s *state) addLineage(artifacts []*pb.ArtifactRef, request *pb.Request) {
	offset, isNeeded := tieredlog.GetSize(s.lineage), false
	for _, artifact := range artifacts {
		key := artifact.Digest
		if request.GetCommand() != nil {
			key = newOutputKey(artifact)
		}
		if _, found := s.lineageOffsets[string(key)]; !found {
			s.lineageOffsets[string(key)], isNeeded = offset, true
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
