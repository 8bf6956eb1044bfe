package tieredlog

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/encoding/protowire"

	"allstop/internal/base/pb"
)

const (
	// leafSize bounds the entries of a chunk, apart from its last, and so the memory of a Reader.
	leafSize = 128 << 10
	// minIndexLength is the number of consecutive chunks of one level that an index chunk replaces.
	minIndexLength = 8
)

// CopyHeader returns the present state of log, which another goroutine may read while log changes.
func CopyHeader(log *pb.TieredLog) *pb.TieredLog {
	return &pb.TieredLog{Chunks: log.Chunks, TailOffset: log.TailOffset, Tail: log.Tail}
}

// CopyPrefixHeader is CopyHeader for the entries that begin in the first tailSize bytes of the tail, and those before.
func CopyPrefixHeader(log *pb.TieredLog, tailSize int) *pb.TieredLog {
	header := CopyHeader(log)
	if len(log.Tail) > tailSize {
		header.Tail = log.Tail[:findEntryEnd(log.Tail, tailSize)]
	}
	return header
}

// findEntryEnd returns the end of the first entry of entries that reaches minSize, or of the last one.
func findEntryEnd(entries []byte, minSize int) (end int) {
	for end < len(entries) && end < minSize {
		_, size := protowire.ConsumeBytes(entries[end:])
		end += size
	}
	return end
}

// SpillTails writes the tails of logs to one segment. It returns the argument of ApplySpill for each log.
func SpillTails(logs []*pb.TieredLog, store Store) ([]*pb.TieredLog, error) {
	segment := &segmentBuilder{}
	stored := make([]*pb.TieredLog, len(logs))
	for index, log := range logs {
		stored[index] = &pb.TieredLog{Chunks: segment.addLeaves(segment.addIndexes(log.Chunks), log), TailOffset: GetSize(log)}
	}
	ref, err := store.WriteSegment(segment.content)
	if err != nil {
		return nil, err
	}
	for _, chunk := range segment.chunks {
		chunk.Segment = ref
	}
	return stored, nil
}

// ApplySpill frees the part of the tail of log that is in stored.
func ApplySpill(log, stored *pb.TieredLog) {
	log.Tail = bytes.Clone(log.Tail[stored.TailOffset-log.TailOffset:])
	log.Chunks, log.TailOffset = stored.Chunks, stored.TailOffset
}

type segmentBuilder struct {
	content []byte
	chunks  []*pb.LogChunk
	scratch []byte
}

func (s *segmentBuilder) addChunk(start uint64, level uint32, content []byte) *pb.LogChunk {
	s.scratch = s2.Encode(s.scratch, content)
	chunk := &pb.LogChunk{
		Start: start, Level: level,
		Offset: uint32(len(s.content)), Size: uint32(len(s.scratch)), Checksum: crc32.ChecksumIEEE(s.scratch),
	}
	s.content, s.chunks = append(s.content, s.scratch...), append(s.chunks, chunk)
	return chunk
}

// addIndexes returns a copy of chunks in which an index chunk replaces each long run of one level.
func (s *segmentBuilder) addIndexes(chunks []*pb.LogChunk) (result []*pb.LogChunk) {
	for len(chunks) > 0 {
		first := chunks[0]
		length := slices.IndexFunc(chunks, func(chunk *pb.LogChunk) bool { return chunk.Level != first.Level })
		if length < 0 {
			length = len(chunks)
		}
		run := chunks[:length]
		if chunks = chunks[length:]; length < minIndexLength {
			result = append(result, run...)
			continue
		}
		content, err := (&pb.TieredLog{Chunks: run}).MarshalVT()
		if err != nil {
			panic(fmt.Sprintf("encode an index of %d chunks: %v", length, err))
		}
		result = append(result, s.addChunk(first.Start, first.Level+1, content))
	}
	return result
}

// addLeaves appends the chunks of the tail of log to chunks.
func (s *segmentBuilder) addLeaves(chunks []*pb.LogChunk, log *pb.TieredLog) []*pb.LogChunk {
	for start, end := 0, 0; start < len(log.Tail); start = end {
		end += findEntryEnd(log.Tail[start:], leafSize)
		chunks = append(chunks, s.addChunk(log.TailOffset+uint64(start), 0, log.Tail[start:end]))
	}
	return chunks
}
