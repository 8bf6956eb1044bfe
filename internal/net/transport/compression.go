package transport

import (
	"encoding/binary"
	"fmt"

	"github.com/klauspost/compress/zstd"
)

const (
	// compressedFlag is set in the size of a frame whose content is compressed.
	compressedFlag = 1 << 31
	// A frame that fits in one packet is not compressed. These bound that size, and packetOverhead covers TLS and the frame's header.
	minPacketSize, maxPacketSize = 1 << 10, 8 << 10
	packetOverhead               = 64
	// Larger frames would delay the frames behind them.
	maxCompressedSize = 4 << 20
)

// The options are valid, so neither constructor fails.
var (
	compressor, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(64<<10),
		zstd.WithEncoderConcurrency(4), zstd.WithLowerEncoderMem(true), zstd.WithEncoderCRC(false))
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(4), zstd.WithDecoderMaxMemory(maxCompressedSize))
)

// appendCompressed appends frames to buffer, those above packetSize compressed. A controller's network interface
// limits how fast builds start and reports arrive. Each frame is compressed alone, so its size reveals nothing about another build.
func appendCompressed(buffer, frames []byte, packetSize int) []byte {
	for len(frames) > 0 {
		size := int(binary.BigEndian.Uint32(frames))
		frame, start := frames[:frameHeaderSize+size], len(buffer)
		frames = frames[len(frame):]
		if size > packetSize && size <= maxCompressedSize {
			buffer = compressor.EncodeAll(frame[frameHeaderSize:], binary.BigEndian.AppendUint32(buffer, 0))
			binary.BigEndian.PutUint32(buffer[start:], uint32(len(buffer)-start-frameHeaderSize)|compressedFlag)
		} else {
			buffer = append(buffer, frame...)
		}
	}
	return buffer
}

// decompressFrame replaces the decoder's frame by its content.
func (d *frameDecoder) decompressFrame() (content []byte, err error) {
	compressed := d.frame
	defer releaseBuffer(compressed)
	d.frame = acquireBuffer()
	if *d.frame, err = decompressor.DecodeAll(*compressed, *d.frame); err != nil {
		return nil, fmt.Errorf("decompress frame of %d bytes: %w", len(*compressed), err)
	}
	return *d.frame, nil
}
