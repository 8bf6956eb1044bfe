package shard

import (
	"encoding/binary"
	"hash/fnv"
	"slices"

	"allstop/internal/base/pb"
)

// A line or warning repeats one of an earlier attempt in two cases:
//
//   - It has the same checkpoint, site and text, and the same occurrence among those. ThreadImage.printed is the
//     multiset of those that the present attempt has not repeated.
//   - The attempt has printed nothing new so far, and the same text from the same expression follows in the earlier lines, which
//     ThreadImage.printed_sequence has. Its callers may differ. A later checkpoint keeps only the earlier lines of the
//     sites from which the attempt has already repeated one, as in a loop. Any other equal line may be news, and is printed.

// HashLine returns the HistoryStep.text_hash of a line or warning. expression identifies the call of print or run_command in its function.
func HashLine(expression uint64, text []byte) uint64 {
	hasher := fnv.New64a()
	hasher.Write(binary.LittleEndian.AppendUint64(nil, expression))
	hasher.Write(text)
	return hasher.Sum64()
}

// IsLineRepeated reports whether an earlier attempt of thread has emitted the line or warning with hash at site.
func IsLineRepeated(thread *pb.ThreadImage, site, hash uint64) bool {
	return slices.Contains(thread.Printed[site].GetHashes(), hash) || findInSequence(thread, site, hash) >= 0
}

// findInSequence returns the index in the thread's printed_sequence of the line that a line with hash at site repeats, or -1.
func findInSequence(thread *pb.ThreadImage, site, hash uint64) int {
	sequence := thread.PrintedSequence
	isOfCheckpoint := func(site uint64) bool { return slices.Contains(thread.Printed[site].GetHashes(), hash) }
	hasSiteMatch := isOfCheckpoint(site)
	for index, earlierHash := range sequence.GetHashes() {
		switch earlierSite := sequence.Sites[index]; {
		case earlierHash != hash, hasSiteMatch && earlierSite != site:
		case isOfCheckpoint(earlierSite), sequence.RepeatedSites[earlierSite]:
			return index
		}
	}
	return -1
}

// addPrintedLines makes the lines of the steps that a new attempt truncates the first of those that it may repeat.
func addPrintedLines(thread *pb.ThreadImage, truncated *pb.PrintedSequence) {
	for index, site := range truncated.GetSites() {
		if thread.Printed == nil {
			thread.Printed = map[uint64]*pb.PrintedLines{}
		}
		thread.Printed[site] = &pb.PrintedLines{Hashes: append(thread.Printed[site].GetHashes(), truncated.Hashes[index])}
	}
	remaining := thread.PrintedSequence
	thread.PrintedSequence = &pb.PrintedSequence{
		Sites: slices.Concat(truncated.GetSites(), remaining.GetSites()), Hashes: slices.Concat(truncated.GetHashes(), remaining.GetHashes()),
	}
}

// removePrintedHash takes the line or warning of call from those that thread may repeat, and reports whether it was among them.
func removePrintedHash(thread *pb.ThreadImage, call *pb.CallRecord) bool {
	site, sequenceIndex := call.Site, findInSequence(thread, call.Site, call.TextHash)
	if sequence := thread.PrintedSequence; sequenceIndex >= 0 {
		site = sequence.Sites[sequenceIndex]
		sequence.Sites, sequence.Hashes = sequence.Sites[sequenceIndex+1:], sequence.Hashes[sequenceIndex+1:]
		if sequence.RepeatedSites == nil {
			sequence.RepeatedSites = map[uint64]bool{}
		}
		sequence.RepeatedSites[site] = true
	}
	lines := thread.Printed[site]
	index := slices.Index(lines.GetHashes(), call.TextHash)
	if index >= 0 {
		// The order of the hashes does not matter, and an attempt usually matches the first.
		lines.Hashes[index] = lines.Hashes[0]
		lines.Hashes = lines.Hashes[1:]
	} else if sequenceIndex < 0 {
		thread.PrintedSequence = nil
	}
	return index >= 0 || sequenceIndex >= 0
}
