package artifact

import (
	"crypto/sha256"
	"hash"
	"io"
	"runtime"
	"slices"

	"allstop/internal/limits"
)

const (
	// backgroundHashSize is the smallest write whose hashing takes longer than waking another processor.
	backgroundHashSize = 64 << 10
	// maxQueuedChunkCount bounds the chunks of one hashingWriter that wait to be hashed.
	maxQueuedChunkCount = 4
)

// hashingWriter computes the contentID of what passes through it. Large writes are hashed on another
// processor while the caller goes on. It is unusable after an error, and needs no closing.
type hashingWriter struct {
	destination io.Writer
	hash        hash.Hash
	size        int64
	// queued has a channel for each of the latest chunks, oldest first, which closes once it is hashed.
	queued []chan struct{}
}

func newHashingWriter(destination io.Writer) *hashingWriter {
	return &hashingWriter{destination: destination, hash: sha256.New()}
}

func (w *hashingWriter) Write(content []byte) (int, error) {
	w.size += int64(len(content))
	if err := checkSize(w.size, limits.ArtifactSize); err != nil {
		return 0, err
	}
	if runtime.NumCPU() == 1 || len(content) < backgroundHashSize && len(w.queued) == 0 {
		w.hash.Write(content)
	} else {
		for chunk := range slices.Chunk(content, chunkSize) {
			w.queueChunk(chunk)
		}
	}
	return w.destination.Write(content)
}

func (w *hashingWriter) queueChunk(chunk []byte) {
	w.waitForQueue(maxQueuedChunkCount - 1)
	var previous chan struct{}
	if len(w.queued) > 0 {
		previous = w.queued[len(w.queued)-1]
	}
	buffer, done := bufferPool.Get().(*[chunkSize]byte), make(chan struct{})
	size := copy(buffer[:], chunk)
	w.queued = append(w.queued, done)
	go func() {
		if previous != nil {
			<-previous
		}
		w.hash.Write(buffer[:size])
		bufferPool.Put(buffer)
		close(done)
	}()
}

// waitForQueue returns once at most maxCount chunks remain to be hashed.
func (w *hashingWriter) waitForQueue(maxCount int) {
	for ; len(w.queued) > maxCount; w.queued = w.queued[1:] {
		<-w.queued[0]
	}
}

func (w *hashingWriter) getID() contentID {
	w.waitForQueue(0)
	return contentID{digest(w.hash.Sum(nil)), w.size}
}
