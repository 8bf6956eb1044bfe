package artifact

import (
	"crypto/sha256"
	"hash"
	"io"
	"slices"
	"sync"
)

var bufferPool = sync.Pool{New: func() any { return new([chunkSize]byte) }}

// copyChunks copies source to destination in writes of up to chunkSize bytes.
func copyChunks(destination io.Writer, source io.Reader) error {
	buffer := bufferPool.Get().(*[chunkSize]byte)
	defer bufferPool.Put(buffer)
	// The wrappers hide WriteTo and ReadFrom, which would use their own, smaller buffers.
	_, err := io.CopyBuffer(struct{ io.Writer }{destination}, struct{ io.Reader }{source}, buffer[:])
	return err
}

// readerFunc adapts a function to io.Reader.
type readerFunc func(buffer []byte) (int, error)

func (read readerFunc) Read(buffer []byte) (int, error) { return read(buffer) }

// writerFunc adapts a function to io.Writer.
type writerFunc func(content []byte) error

func (write writerFunc) Write(content []byte) (int, error) {
	if err := write(content); err != nil {
		return 0, err
	}
	return len(content), nil
}

// hashingWriter computes the contentID of what passes through it. It is unusable after an error.
type hashingWriter struct {
	asyncWriter
	hash hash.Hash
}

// newHashingWriter returns a writer that uses destinations until finishContent, also after an error.
func newHashingWriter(destinations ...io.Writer) *hashingWriter {
	w := &hashingWriter{hash: sha256.New()}
	w.destinations = slices.DeleteFunc(append(destinations, w.hash), func(destination io.Writer) bool { return destination == io.Discard })
	return w
}

// finishContent returns once the destinations have all that was written.
func (w *hashingWriter) finishContent() (contentID, error) {
	err := w.flushChunks()
	return contentID{digest(w.hash.Sum(nil)), w.size}, err
}
