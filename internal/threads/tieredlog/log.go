// Package tieredlog implements append-only logs whose memory does not grow with their length.
//
// The newest entries of a log are its tail, in memory. A spill moves the tails of many logs into one
// segment, which is a synced artifact, and leaves a reference to each chunk. Runs of references are
// spilled too, as index chunks, so a log keeps a logarithmic number of them.
//
// A pb.TieredLog only grows: TruncateLog returns another one. The package has no I/O or lock.
package tieredlog

import (
	"bytes"
	"fmt"
	"slices"
	"sort"

	"google.golang.org/protobuf/encoding/protowire"

	"allstop/internal/base/pb"
)

// Entry is a protocol buffer message.
type Entry interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
	UnmarshalVT(encoded []byte) error
}

// Store holds segments. Its methods may block, and logs may grow or spill meanwhile.
type Store interface {
	// WriteSegment returns once content survives the failure of any one node.
	WriteSegment(content []byte) (*pb.ArtifactRef, error)
	// ReadChunk returns the range of chunk in its segment, verified against its checksum.
	ReadChunk(chunk *pb.LogChunk) ([]byte, error)
}

// GetSize returns the offset of the next entry of log, which may be nil.
func GetSize(log *pb.TieredLog) uint64 { return log.GetTailOffset() + uint64(len(log.GetTail())) }

// AppendEntry encodes entry at the end of log. A tail is one byte slice, so that its entries cost the
// garbage collector nothing.
func AppendEntry(log *pb.TieredLog, entry Entry) {
	size := entry.SizeVT()
	tail := slices.Grow(protowire.AppendVarint(log.Tail, uint64(size)), size)
	end := len(tail) + size
	if _, err := entry.MarshalToSizedBufferVT(tail[len(tail):end]); err != nil {
		panic(fmt.Sprintf("encode log entry of type %T: %v", entry, err))
	}
	log.Tail = tail[:end]
}

// TruncateLog returns the entries of log before the one at offset. log may be nil.
func TruncateLog(log *pb.TieredLog, offset uint64) *pb.TieredLog {
	if offset >= log.GetTailOffset() {
		return &pb.TieredLog{Chunks: log.GetChunks(), TailOffset: log.GetTailOffset(), Tail: bytes.Clone(log.GetTail()[:offset-log.GetTailOffset()])}
	}
	count := sort.Search(len(log.Chunks), func(index int) bool { return log.Chunks[index].Start >= offset })
	return &pb.TieredLog{Chunks: log.Chunks[:count:count], TailOffset: offset}
}

// NewEntryRef refers to the entry at offset. The reference stays valid whatever happens to log.
func NewEntryRef(log *pb.TieredLog, offset uint64) *pb.LogEntryRef {
	if offset >= log.TailOffset {
		rest := log.Tail[offset-log.TailOffset:]
		_, size := protowire.ConsumeBytes(rest)
		return &pb.LogEntryRef{Log: &pb.TieredLog{TailOffset: offset, Tail: bytes.Clone(rest[:size])}, Offset: offset}
	}
	chunk, end := findChunk(log, offset)
	return &pb.LogEntryRef{Log: &pb.TieredLog{Chunks: []*pb.LogChunk{chunk}, TailOffset: end}, Offset: offset}
}

// findChunk returns the chunk of log that has offset, and the offset at which it ends.
func findChunk(log *pb.TieredLog, offset uint64) (chunk *pb.LogChunk, end uint64) {
	next := sort.Search(len(log.Chunks), func(index int) bool { return log.Chunks[index].Start > offset })
	if end = log.TailOffset; next < len(log.Chunks) {
		end = min(end, log.Chunks[next].Start)
	}
	return log.Chunks[next-1], end
}
