package shard

import (
	"encoding/binary"
	"hash/fnv"
	"slices"

	"allstop/internal/base/pb"
)

// A line or warning repeats one of an earlier attempt if it has the same text and the same call stack.

// stackHashMask selects the bits of an element of ThreadImage.printed that identify the call stack. Zero matches any stack.
const stackHashMask = 1<<16 - 1

func hashText(text []byte) uint64 {
	hasher := fnv.New64a()
	hasher.Write(text)
	return hasher.Sum64()
}

// HashStack returns the CallRecord.stack_hash of frames.
func HashStack(frames []uint32) uint64 {
	encoded := make([]byte, 0, 4*len(frames))
	for _, number := range frames {
		encoded = binary.LittleEndian.AppendUint32(encoded, number)
	}
	return hashText(encoded)
}

// combineHashes returns an element of ThreadImage.printed. It keeps the low bits of textHash, which depend on the last bytes of the text.
func combineHashes(textHash, stackHash uint64) uint64 {
	return textHash*(stackHashMask+1) + stackHash%stackHashMask + 1
}

// HashWarning returns the CallRecord.warning_hash of text, which differs from the hash of a line with that text.
// isRepeated is set if thread has shown the warning in steps that it now repeats.
func HashWarning(thread *pb.ThreadImage, text []byte, stackHash uint64) (hash uint64, isRepeated bool) {
	hash = combineHashes(^hashText(text), stackHash)
	return hash, findPrintedHash(thread, hash) >= 0
}

// findPrintedHash returns the index of an element of thread.Printed that matches hash, or -1.
func findPrintedHash(thread *pb.ThreadImage, hash uint64) int {
	return slices.IndexFunc(thread.Printed, func(printed uint64) bool { return printed == hash || printed == hash&^stackHashMask })
}

// removePrintedHash removes one match of hash from thread.Printed, and reports whether there was one.
func removePrintedHash(thread *pb.ThreadImage, hash uint64) bool {
	index := findPrintedHash(thread, hash)
	if index >= 0 {
		// The order of the hashes does not matter, and an attempt usually matches the first.
		thread.Printed[index] = thread.Printed[0]
		thread.Printed = thread.Printed[1:]
	}
	return index >= 0
}

// clearPrintedStacks follows a continue_as, after which thread reaches the lines of earlier attempts from another entry function.
func clearPrintedStacks(thread *pb.ThreadImage) {
	for index := range thread.Printed {
		thread.Printed[index] &^= stackHashMask
	}
}
