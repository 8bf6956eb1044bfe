package tieredlog

import (
	"fmt"

	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/encoding/protowire"

	"allstop/internal/base/pb"
)

// Reader reads the entries of one log at any offsets. It keeps one chunk of each level, so reading in
// order loads each chunk once.
type Reader struct {
	log   *pb.TieredLog
	store Store
	// indexes leads from the log to leaf, whose entries are its tail.
	indexes []*pb.TieredLog
	leaf    *pb.TieredLog
}

// NewReader returns a reader that also sees what is later appended to log.
func NewReader(log *pb.TieredLog, store Store) *Reader { return &Reader{log: log, store: store} }

// ReadReferencedEntry decodes the entry of ref into entry.
func ReadReferencedEntry(ref *pb.LogEntryRef, store Store, entry Entry) error {
	_, err := NewReader(ref.Log, store).ReadEntry(ref.Offset, entry)
	return err
}

// ReadEntry decodes the entry at offset into entry, and returns the offset of the next one.
func (r *Reader) ReadEntry(offset uint64, entry Entry) (nextOffset uint64, err error) {
	part := r.log
	if offset < part.TailOffset {
		if offset < r.leaf.GetTailOffset() || offset >= GetSize(r.leaf) {
			if err := r.loadLeaf(offset); err != nil {
				return 0, err
			}
		}
		part = r.leaf
	}
	encoded, size := protowire.ConsumeBytes(part.Tail[offset-part.TailOffset:])
	if err = protowire.ParseError(size); err == nil {
		err = entry.UnmarshalVT(encoded)
	}
	if err != nil {
		return 0, fmt.Errorf("decode the log entry at offset %d: %w", offset, err)
	}
	return offset + uint64(size), nil
}

func (r *Reader) loadLeaf(offset uint64) error {
	parent := r.log
	for len(r.indexes) > 0 {
		last := r.indexes[len(r.indexes)-1]
		if last.Chunks[0].Start <= offset && offset < last.TailOffset {
			parent = last
			break
		}
		r.indexes = r.indexes[:len(r.indexes)-1]
	}
	for {
		chunk, end := findChunk(parent, offset)
		compressed, err := r.store.ReadChunk(chunk)
		if err != nil {
			return err
		}
		content, err := s2.Decode(nil, compressed)
		if err == nil && chunk.Level == 0 {
			// A chunk has more than its part of the log if that was truncated.
			r.leaf = &pb.TieredLog{TailOffset: chunk.Start, Tail: content[:end-chunk.Start]}
			return nil
		}
		if parent = (&pb.TieredLog{TailOffset: end}); err == nil {
			err = parent.UnmarshalVT(content)
		}
		if err != nil {
			return fmt.Errorf("decode the chunk at offset %d of segment %x: %w", chunk.Offset, chunk.Segment.Digest, err)
		}
		r.indexes = append(r.indexes, parent)
	}
}

// GetDecodedSize returns the memory that a Reader needs for a result of ReadChunk, or 0 if that is damaged.
func GetDecodedSize(compressed []byte) int {
	size, _ := s2.DecodedLen(compressed)
	return size
}
