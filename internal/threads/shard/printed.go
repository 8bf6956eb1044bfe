package shard

import (
	"encoding/binary"
	"hash/fnv"
	"slices"

	"allstop/internal/base/pb"
)

// A line or warning repeats one of an earlier attempt if it has the same checkpoint, site and text, and the same
// occurrence among those. ThreadImage.printed is the multiset of those that the present attempt has not repeated.

// HashLine returns the HistoryStep.text_hash of a line or warning.
func HashLine(site uint64, text []byte) uint64 {
	hasher := fnv.New64a()
	hasher.Write(binary.LittleEndian.AppendUint64(nil, site))
	hasher.Write(text)
	return hasher.Sum64()
}

// IsLineRepeated reports whether an earlier attempt of thread has emitted the line or warning with hash.
func IsLineRepeated(thread *pb.ThreadImage, hash uint64) bool {
	return slices.Contains(thread.Printed, hash)
}

// removePrintedHash removes one occurrence of hash from thread.Printed, and reports whether there was one.
func removePrintedHash(thread *pb.ThreadImage, hash uint64) bool {
	index := slices.Index(thread.Printed, hash)
	if index >= 0 {
		// The order of the hashes does not matter, and an attempt usually matches the first.
		thread.Printed[index] = thread.Printed[0]
		thread.Printed = thread.Printed[1:]
	}
	return index >= 0
}
