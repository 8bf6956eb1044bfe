package eventlog

import (
	"slices"
	"sort"
)

// spool is a byte stream that grows at its end and is discarded from its start.
type spool struct {
	store *blockStore
	// blocks hold the stream from start to end.
	blocks     []*block
	start, end uint64
}

// getSuffix returns the part of data, which starts at offset, that continues a stream of size end.
// It is empty for a duplicate and after a gap.
func getSuffix(offset uint64, data []byte, end uint64) []byte {
	if offset > end || end-offset > uint64(len(data)) {
		return nil
	}
	return data[end-offset:]
}

// writeAt appends the part of data that continues the stream.
func (s *spool) writeAt(offset uint64, data []byte) {
	for data = getSuffix(offset, data, s.end); len(data) > 0; {
		size := 0
		if len(s.blocks) > 0 {
			size = s.store.appendToBlock(s.blocks[len(s.blocks)-1], data)
		}
		if size == 0 {
			s.blocks = append(s.blocks, &block{start: s.end})
		}
		data, s.end = data[size:], s.end+uint64(size)
	}
}

// appendRange appends to buffer the size bytes at offset, or as many of them as the stream has.
func (s *spool) appendRange(buffer []byte, offset, size uint64) ([]byte, error) {
	for end := min(s.end, offset+size); s.start <= offset && offset < end; {
		b := s.blocks[s.findBlock(offset)]
		content, err := s.store.readBlock(b)
		if err != nil {
			return nil, err
		}
		content = content[offset-b.start:]
		content = content[:min(uint64(len(content)), end-offset)]
		buffer, offset = append(buffer, content...), offset+uint64(len(content))
	}
	return buffer, nil
}

// findBlock returns the index of the block that has offset.
func (s *spool) findBlock(offset uint64) int {
	return sort.Search(len(s.blocks), func(index int) bool { return s.blocks[index].start > offset }) - 1
}

// discardBefore releases the whole blocks before offset. If the stream is shorter, it continues at offset.
func (s *spool) discardBefore(offset uint64) {
	if offset >= s.end {
		s.releaseBlocks()
		s.blocks, s.start, s.end = nil, offset, offset
		return
	}
	count := s.findBlock(max(offset, s.start))
	s.store.releaseBlocks(s.blocks[:count])
	s.blocks = slices.Delete(s.blocks, 0, count)
	s.start = s.blocks[0].start
}

// releaseBlocks makes later reads fail. It does not change s, so it may run beside appendRange.
func (s *spool) releaseBlocks() {
	s.store.releaseBlocks(s.blocks)
}
