package artifact

import (
	"bytes"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"allstop/internal/base/pb"
	"allstop/internal/base/sparse"
)

const (
	nodeCodec   = pb.ChunkCodec_CHUNK_CODEC_UNSPECIFIED
	clientCodec = pb.ChunkCodec_CHUNK_CODEC_ZSTANDARD
	// minCompressedSize is the smallest chunk whose compression can save a packet.
	minCompressedSize = 1 << 10
	// chunkCacheSize and chunkCacheLifetime cover the readers of a popular artifact, who arrive together.
	chunkCacheSize     = 32 << 20
	chunkCacheLifetime = readerLifetime
)

// The options are valid, so neither constructor fails. The digest makes a checksum redundant.
var (
	compressor, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(4*chunkSize),
		zstd.WithEncoderConcurrency(4), zstd.WithEncoderCRC(false))
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(8), zstd.WithDecoderMaxMemory(chunkSize))
)

var encodingBuffers = sync.Pool{New: func() any { return new(make([]byte, s2.MaxEncodedLen(chunkSize))) }}

// chunkHandler receives successive chunks of content. A chunk is valid only during the call.
type chunkHandler = func(*pb.ArtifactChunk) error

// encodeChunk returns the chunk for up to chunkSize bytes. It shares the memory of content unless it is compressed.
func encodeChunk(content []byte, codec pb.ChunkCodec) *pb.ArtifactChunk {
	chunk := &pb.ArtifactChunk{Size: uint32(len(content)), Content: content, Codec: codec}
	if sparse.IsZero(content) {
		chunk.Content = nil
	} else if len(content) >= minCompressedSize {
		buffer := encodingBuffers.Get().(*[]byte)
		defer encodingBuffers.Put(buffer)
		var compressed []byte
		if codec == clientCodec {
			compressed = compressor.EncodeAll(content, (*buffer)[:0])
		} else {
			compressed = s2.Encode(*buffer, content)
		}
		// A smaller gain does not pay for the decompression.
		if len(compressed) < len(content)-len(content)/16 {
			chunk.Content = bytes.Clone(compressed)
		}
	}
	return chunk
}

func isCompressed(chunk *pb.ArtifactChunk) bool {
	return len(chunk.GetContent()) > 0 && len(chunk.GetContent()) != int(chunk.GetSize())
}

// decodeChunk returns the content of chunk, which may be in buffer.
func decodeChunk(chunk *pb.ArtifactChunk, buffer *[chunkSize]byte) ([]byte, error) {
	switch size := int(chunk.GetSize()); {
	case size > chunkSize:
		return nil, fmt.Errorf("%w: chunk has %d bytes, the limit is %d", errInvalid, size, chunkSize)
	case isCompressed(chunk):
		content, err := decompressChunk(chunk, buffer)
		if err != nil {
			return nil, fmt.Errorf("%w: decompress a chunk: %w", ErrCorrupt, err)
		}
		if len(content) != size {
			return nil, fmt.Errorf("%w: chunk has %d bytes, expected %d", ErrCorrupt, len(content), size)
		}
		return content, nil
	case len(chunk.GetContent()) == 0:
		clear(buffer[:size])
		return buffer[:size], nil
	}
	return chunk.Content, nil
}

func decompressChunk(chunk *pb.ArtifactChunk, buffer *[chunkSize]byte) ([]byte, error) {
	if chunk.Codec == clientCodec {
		return decompressor.DecodeAll(chunk.Content, buffer[:0])
	}
	if size, err := s2.DecodedLen(chunk.Content); err != nil || size > chunkSize {
		return nil, s2.ErrCorrupt
	}
	return s2.Decode(buffer[:], chunk.Content)
}

// newChunkDecoder returns a handler that writes the content of each chunk to destination.
func newChunkDecoder(destination io.Writer) chunkHandler {
	return func(chunk *pb.ArtifactChunk) error {
		buffer := bufferPool.Get().(*[chunkSize]byte)
		defer bufferPool.Put(buffer)
		content, err := decodeChunk(chunk, buffer)
		if err == nil {
			_, err = destination.Write(content)
		}
		return err
	}
}

func handleChunks(chunks []*pb.ArtifactChunk, handle chunkHandler) (err error) {
	for index := 0; index < len(chunks) && err == nil; index++ {
		err = handle(chunks[index])
	}
	return err
}

// appendChunk appends a copy of chunk that shares no memory with the content that it was made from.
func appendChunk(chunks []*pb.ArtifactChunk, chunk *pb.ArtifactChunk) []*pb.ArtifactChunk {
	if !isCompressed(chunk) {
		chunk = chunk.CloneVT()
	}
	return append(chunks, chunk)
}

// chunkKey names a chunk of one file, so that nothing from a corrupt file is served for its replacement.
type chunkKey struct {
	stored *storedCopy
	offset int64
	size   int
}

// chunkCache holds the chunks that a node has recently compressed or received. A popular artifact is therefore
// compressed once, and its readers forward those bytes. The zero value is empty.
type chunkCache struct {
	mutex  sync.Mutex
	chunks map[chunkKey]*pb.ArtifactChunk
	keys   []chunkKey // oldest first
	size   int
}

// encodeChunk is the function encodeChunk for the content at offset in stored. A chunk for a client is read once, and is not kept.
func (c *chunkCache) encodeChunk(stored *storedCopy, offset int64, content []byte, codec pb.ChunkCodec) *pb.ArtifactChunk {
	servedBytes.Add(float64(len(content)))
	if codec == clientCodec {
		return encodeChunk(content, codec)
	}
	c.mutex.Lock()
	chunk := c.chunks[chunkKey{stored, offset, len(content)}]
	c.mutex.Unlock()
	if chunk == nil {
		chunk = encodeChunk(content, nodeCodec)
		c.addChunk(stored, offset, chunk)
	}
	return chunk
}

// addChunk keeps a copy of chunk if it is compressed.
func (c *chunkCache) addChunk(stored *storedCopy, offset int64, chunk *pb.ArtifactChunk) {
	key := chunkKey{stored, offset, int(chunk.GetSize())}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !isCompressed(chunk) || c.chunks[key] != nil {
		return
	}
	if c.chunks == nil {
		c.chunks = map[chunkKey]*pb.ArtifactChunk{}
		time.AfterFunc(chunkCacheLifetime, func() {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.chunks, c.keys, c.size = nil, nil, 0
		})
	}
	c.chunks[key], c.keys = chunk.CloneVT(), append(c.keys, key)
	for c.size += len(chunk.Content); c.size > chunkCacheSize; c.keys = c.keys[1:] {
		c.size -= len(c.chunks[c.keys[0]].Content)
		delete(c.chunks, c.keys[0])
	}
}
