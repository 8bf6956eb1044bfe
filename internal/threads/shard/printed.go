package shard

import (
	"encoding/binary"
	"hash/fnv"
	"maps"
	"slices"

	"allstop/internal/base/pb"
)

// A line or warning repeats one of an earlier attempt if it has the same checkpoint, site and text, and the same
// occurrence among those. ThreadImage.printed is the multiset of those that the present attempt has not repeated.
// An attempt may save a checkpoint between two lines of one site that an earlier one printed without it.
// That checkpoint then divides the earlier lines too, so the rest of them belong to it.

// HashLine returns the HistoryStep.text_hash of a line or warning.
func HashLine(site uint64, text []byte) uint64 {
	hasher := fnv.New64a()
	hasher.Write(binary.LittleEndian.AppendUint64(nil, site))
	hasher.Write(text)
	return hasher.Sum64()
}

// IsLineRepeated reports whether an earlier attempt of thread has emitted the line or warning with hash at site.
func IsLineRepeated(thread *pb.ThreadImage, site, hash uint64) bool {
	return slices.Contains(thread.Printed[site].GetHashes(), hash)
}

// addPrintedHashes returns printed, which may be nil, with hashes added to site.
func addPrintedHashes(printed map[uint64]*pb.PrintedLines, site uint64, hashes ...uint64) map[uint64]*pb.PrintedLines {
	if printed == nil {
		printed = map[uint64]*pb.PrintedLines{}
	}
	printed[site] = &pb.PrintedLines{Hashes: append(printed[site].GetHashes(), hashes...)}
	return printed
}

// removePrintedHash removes one occurrence of the line or warning of call from thread.Printed, and reports whether there was one.
func removePrintedHash(thread *pb.ThreadImage, call *pb.CallRecord) bool {
	lines := thread.Printed[call.Site]
	index := slices.Index(lines.GetHashes(), call.TextHash)
	if index >= 0 {
		// The order of the hashes does not matter, and an attempt usually matches the first.
		lines.Hashes[index] = lines.Hashes[0]
		lines.Hashes, lines.IsRepeating = lines.Hashes[1:], true
	}
	return index >= 0
}

// discardPrintedHashes drops the lines that do not belong to the checkpoint that thread has just saved.
func discardPrintedHashes(thread *pb.ThreadImage) {
	maps.DeleteFunc(thread.Printed, func(_ uint64, lines *pb.PrintedLines) bool { return !lines.IsRepeating })
	for _, lines := range thread.Printed {
		lines.IsRepeating = false
	}
}
