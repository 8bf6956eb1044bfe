package membership

import (
	"crypto/sha256"
	"encoding/binary"
)

// The replicas of artifacts and the backups of event logs are both placed by failure domain, and then by
// rendezvous hashing. Stored artifacts are found through these hashes, so their results must not change.

// ZoneLabel is the label that names a node's failure domain.
const ZoneLabel = "zone"

// HashName returns the nameHash of the node name.
func HashName[Name ~string](name Name) uint64 {
	sum := sha256.Sum256([]byte(name))
	return binary.LittleEndian.Uint64(sum[:])
}

// Candidate is a node's part of its rendezvous scores, which is the same for every key.
type Candidate uint64

// NewCandidate returns the Candidate of the node with nameHash.
func NewCandidate(nameHash uint64) Candidate { return Candidate(MixBits(nameHash)) }

// ComputeScore returns the rendezvous score for key. The candidate with the highest ranks first.
func (c Candidate) ComputeScore(key uint64) uint64 { return MixBits(key ^ uint64(c)) }

// MixBits is the SplitMix64 finalizer.
func MixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}
