package artifact

import (
	"cmp"
	"io"
	"runtime"
	"slices"

	"allstop/internal/base/limits"
)

const (
	// serialSize is how much a writer handles on the caller's processor. For less content, waking other
	// processors and filling their caches takes longer than it saves.
	serialSize = 1 << 20
	// maxQueuedChunkCount bounds the chunks that one asyncWriter holds.
	maxQueuedChunkCount = 4
)

// asyncWriter is io.MultiWriter, except that each destination receives large content on a processor of its own,
// in order, while the caller goes on. A later Write or flushChunks reports their errors.
type asyncWriter struct {
	destinations []io.Writer
	size         int64
	queue        []queuedChunk // oldest first
	err          error
}

type queuedChunk struct {
	buffer *[chunkSize]byte
	writes []queuedWrite // by the index of the destination
}

type queuedWrite struct {
	done chan struct{}
	err  error // of this write or an earlier one to its destination; valid once done is closed
}

func (w *asyncWriter) Write(content []byte) (int, error) {
	for chunk := range slices.Chunk(content, chunkSize) {
		if !w.writeSerially(chunk) {
			buffer := bufferPool.Get().(*[chunkSize]byte)
			w.queueChunk(buffer, copy(buffer[:], chunk))
		}
		if w.err != nil {
			return 0, w.err
		}
	}
	return len(content), nil
}

// copyContent writes all of source as bulk work, and saves the copy that Write makes of each queued chunk.
func (w *asyncWriter) copyContent(source io.Reader) (err error) {
	for err == nil && w.err == nil {
		var size int
		buffer := bufferPool.Get().(*[chunkSize]byte)
		size, err = source.Read(buffer[:])
		if yieldBeforeChunk(size); size == 0 || w.writeSerially(buffer[:size]) {
			bufferPool.Put(buffer)
		} else {
			w.queueChunk(buffer, size)
		}
	}
	if w.err != nil || err == io.EOF { // A wrapped io.EOF reports truncation.
		return w.err
	}
	return err
}

// writeSerially counts chunk, and returns false if the caller must queue it.
func (w *asyncWriter) writeSerially(chunk []byte) bool {
	w.size += int64(len(chunk))
	if w.err = cmp.Or(w.err, checkSize(w.size, limits.ArtifactSize)); w.err == nil && w.size > serialSize && runtime.NumCPU() > 1 {
		return false
	}
	for _, destination := range w.destinations {
		if w.err == nil {
			_, w.err = destination.Write(chunk)
		}
	}
	return true
}

// queueChunk takes ownership of buffer.
func (w *asyncWriter) queueChunk(buffer *[chunkSize]byte, size int) {
	var previous []queuedWrite
	if len(w.queue) > 0 {
		previous = w.queue[len(w.queue)-1].writes
	}
	queued := queuedChunk{buffer, make([]queuedWrite, len(w.destinations))}
	w.queue = append(w.queue, queued)
	for index, destination := range w.destinations {
		write := &queued.writes[index]
		write.done = make(chan struct{})
		go func() {
			defer close(write.done)
			if previous != nil {
				<-previous[index].done
				write.err = previous[index].err
			}
			if write.err == nil {
				_, write.err = destination.Write(buffer[:size])
			}
		}()
	}
	w.waitForQueue(maxQueuedChunkCount - 1)
}

func (w *asyncWriter) waitForQueue(maxCount int) {
	for ; len(w.queue) > maxCount; w.queue = w.queue[1:] {
		oldest := w.queue[0]
		for index := range oldest.writes {
			<-oldest.writes[index].done
			w.err = cmp.Or(w.err, oldest.writes[index].err)
		}
		bufferPool.Put(oldest.buffer)
	}
}

// flushChunks returns once the destinations are no longer in use.
func (w *asyncWriter) flushChunks() error {
	w.waitForQueue(0)
	return w.err
}
