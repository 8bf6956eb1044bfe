package shard

import (
	"hash/fnv"
	"slices"

	"allstop/internal/base/pb"
)

// A line or warning repeats one of an earlier attempt if it has the same text.

func hashText(text []byte) uint64 {
	hasher := fnv.New64a()
	hasher.Write(text)
	return hasher.Sum64()
}

// HashWarning returns the CallRecord.warning_hash of text, which differs from the hash of a line with that text.
// isRepeated is set if thread has shown the warning in steps that it now repeats.
func HashWarning(thread *pb.ThreadImage, text []byte) (hash uint64, isRepeated bool) {
	hash = ^hashText(text)
	return hash, slices.Contains(thread.Printed, hash)
}

// IsLineRepeated reports whether an earlier run of thread has printed text, so that the log would not get it again.
func IsLineRepeated(thread *pb.ThreadImage, text []byte) bool {
	return slices.Contains(thread.Printed, hashText(text))
}

// recordPrintedHash notes that thread prints the line or warning with hash, and reports whether an earlier run has emitted it.
func recordPrintedHash(thread *pb.ThreadImage, hash uint64) (isRepeated bool) {
	if isRepeated = removePrintedHash(thread, hash); !isRepeated && CanUndoRewind(thread) {
		// The text stays in the log after an undo.
		thread.Redo.Undo.Printed = append(thread.Redo.Undo.Printed, hash)
	}
	return isRepeated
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
