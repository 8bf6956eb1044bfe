package eventlog

import (
	"fmt"

	"github.com/klauspost/compress/zstd"

	"allstop/internal/base/pb"
)

// After the loss of a zone all its logs pass the routers at once, and most other logs send their images to new backups. Records
// repeat each other, so both are compressed. journal/zone-at-peak-load.md has the figures.

const (
	minCompressedSize = 1 << 10
	// maxCompressedSize bounds the time for which the caller of CompactLog holds its lock for compression.
	maxCompressedSize = 4 << 20
)

// The options are valid, so neither constructor fails.
var (
	compressor, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(chunkSize),
		zstd.WithEncoderConcurrency(4), zstd.WithLowerEncoderMem(true), zstd.WithEncoderCRC(false))
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(4), zstd.WithDecoderMaxMemory(maxCompressedSize))
)

// compressContent returns content itself, and a decodedSize of 0, unless compression saves an eighth of it.
func compressContent(content []byte) (encoded []byte, decodedSize uint64) {
	if size := len(content); size >= minCompressedSize && size <= maxCompressedSize {
		if encoded = compressor.EncodeAll(content, make([]byte, 0, size/4)); len(encoded) <= size-size/8 {
			return encoded, uint64(size)
		}
	}
	return content, 0
}

// decompressContent reverses compressContent.
func decompressContent(encoded []byte, decodedSize uint64) ([]byte, error) {
	if decodedSize == 0 {
		return encoded, nil
	}
	content, err := decompressor.DecodeAll(encoded, make([]byte, 0, min(decodedSize, maxCompressedSize)))
	if err != nil {
		return nil, fmt.Errorf("decompress %d bytes of an event log: %w", len(encoded), err)
	}
	return content, nil
}

// splitContent decodes the whole content of a copy. header is nil if that has no image, and image is then nil too.
func splitContent(header *pb.EventLogImage, content []byte) (image []byte, entries [][]byte, err error) {
	if header != nil {
		if image, err = decompressContent(content[:header.Size:header.Size], header.DecodedSize); err != nil {
			return nil, nil, err
		}
	}
	return image, splitEntries(content[header.GetSize():]), nil
}
