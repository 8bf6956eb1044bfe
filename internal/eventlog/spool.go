package eventlog

import "slices"

// spool is a byte stream that grows at its end and is discarded from its start.
type spool struct {
	store *blockStore
	// blocks hold the stream from start to end. All but the last have blockSize bytes.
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
		usedSize := int((s.end - s.start) % blockSize)
		if usedSize == 0 {
			s.blocks = append(s.blocks, &block{})
		}
		size := min(len(data), blockSize-usedSize)
		s.store.appendToBlock(s.blocks[len(s.blocks)-1], data[:size])
		data, s.end = data[size:], s.end+uint64(size)
	}
}

// appendRange appends to buffer the size bytes at offset, or as many of them as the stream has.
func (s *spool) appendRange(buffer []byte, offset, size uint64) ([]byte, error) {
	for end := min(s.end, offset+size); s.start <= offset && offset < end; {
		content, err := s.store.readBlock(s.blocks[(offset-s.start)/blockSize])
		if err != nil {
			return nil, err
		}
		content = content[(offset-s.start)%blockSize:]
		content = content[:min(uint64(len(content)), end-offset)]
		buffer, offset = append(buffer, content...), offset+uint64(len(content))
	}
	return buffer, nil
}

// discardBefore releases the whole blocks before offset. If the stream is shorter, it continues at offset.
func (s *spool) discardBefore(offset uint64) {
	if offset >= s.end {
		s.releaseBlocks()
		s.blocks, s.start, s.end = nil, offset, offset
		return
	}
	count := (max(offset, s.start) - s.start) / blockSize
	s.store.releaseBlocks(s.blocks[:count])
	s.blocks, s.start = slices.Delete(s.blocks, 0, int(count)), s.start+count*blockSize
}

// releaseBlocks makes later reads fail. It does not change s, so it may run beside appendRange.
func (s *spool) releaseBlocks() {
	s.store.releaseBlocks(s.blocks)
}
