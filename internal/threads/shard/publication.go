package shard

import (
	"encoding/binary"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// A sync stores its copies whenever the disks get to them: during a stop, and even after its shard has been recovered
// elsewhere. It publishes its artifacts only with a record, which a thread appends behind the gate and a sealed log never commits.

// getPublicationKey returns the first 64 bits of a SHA-256 digest, which distinguish the artifacts that one build pins.
func getPublicationKey(digest []byte) uint64 { return binary.LittleEndian.Uint64(digest) }

// RecordPublication notes that the sync of refs has returned to its thread.
func (s *Shard) RecordPublication(refs []*pb.ArtifactRef) Effects {
	var keys []uint64
	for _, ref := range refs {
		if key := getPublicationKey(ref.Digest); !s.state.publishedKeys[key] {
			keys = append(keys, key)
		}
	}
	if len(keys) == 0 {
		return Effects{}
	}
	effects := s.executeRecord(&pb.Record{Kind: &pb.Record_Publication{Publication: &pb.PublicationRecord{Keys: keys}}})
	s.lastPublicationIndex = s.lastIndex
	return effects
}

func (s *state) addPublications(keys []uint64) {
	for _, key := range keys {
		s.publishedKeys[key] = true
	}
}

// FindPublication reports whether a record publishes digest, and whether that record is known to be committed.
func (s *Shard) FindPublication(digest []byte) (isRecorded, isCommitted bool) {
	return s.state.publishedKeys[getPublicationKey(digest)], s.IsCommitted(s.lastPublicationIndex)
}

// DecodePublication reports whether an event log of the shard id publishes digest.
func DecodePublication(id ids.Shard, image []byte, entries [][]byte, digest []byte) (bool, error) {
	decoded, err := decodeState(id, image, entries)
	return err == nil && decoded.publishedKeys[getPublicationKey(digest)], err
}
