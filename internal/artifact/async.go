package artifact

import (
	"cmp"
	"io"
	"runtime"
	"slices"
)

const (
	// serialSize is how much a writer handles on the caller's processor. For less content, waking other
	// processors and filling their caches takes longer than it saves.
	serialSize = 1 << 20
	// maxQueuedChunkCount bounds the chunks that one asyncWriter holds.
	maxQueuedChunkCount = 4
)

// isWorthParallelism reports whether a writer that has received size bytes should use goroutines.
func isWorthParallelism(size int64) bool {
	return size > serialSize && runtime.NumCPU() > 1
}

// newParallelWriter is io.MultiWriter, except that large content goes to both destinations at once.
func newParallelWriter(first, second io.Writer) io.Writer {
	if second == io.Discard {
		return first
	}
	var size int64
	result := make(chan error, 1)
	return writerFunc(func(content []byte) error {
		writeSecond := func() {
			_, err := second.Write(content)
			result <- err
		}
		if size += int64(len(content)); isWorthParallelism(size) {
			go writeSecond()
		} else {
			writeSecond()
		}
		_, err := first.Write(content)
		return cmp.Or(err, <-result)
	})
}

// asyncWriter passes large content to destination on another processor, in order, while the caller
// goes on. A later Write or flushChunks reports their errors. It needs no closing.
type asyncWriter struct {
	destination io.Writer
	size        int64
	queue       []*queuedChunk // oldest first
	err         error
}

type queuedChunk struct {
	done chan struct{}
	err  error // of this chunk or an earlier one; valid once done is closed
}

func (w *asyncWriter) Write(content []byte) (int, error) {
	if w.err != nil {
		return 0, w.err
	}
	if w.size += int64(len(content)); !isWorthParallelism(w.size) {
		return w.destination.Write(content)
	}
	for chunk := range slices.Chunk(content, chunkSize) {
		if err := w.waitForQueue(maxQueuedChunkCount - 1); err != nil {
			return 0, err
		}
		w.queueChunk(chunk)
	}
	return len(content), nil
}

func (w *asyncWriter) queueChunk(chunk []byte) {
	var previous *queuedChunk
	if len(w.queue) > 0 {
		previous = w.queue[len(w.queue)-1]
	}
	queued, buffer := &queuedChunk{done: make(chan struct{})}, bufferPool.Get().(*[chunkSize]byte)
	size := copy(buffer[:], chunk)
	w.queue = append(w.queue, queued)
	go func() {
		defer close(queued.done)
		defer bufferPool.Put(buffer)
		if previous != nil {
			<-previous.done
			queued.err = previous.err
		}
		if queued.err == nil {
			_, queued.err = w.destination.Write(buffer[:size])
		}
	}()
}

func (w *asyncWriter) waitForQueue(maxCount int) error {
	for ; len(w.queue) > maxCount; w.queue = w.queue[1:] {
		<-w.queue[0].done
		w.err = w.queue[0].err
	}
	return w.err
}

// flushChunks returns once destination is no longer in use.
func (w *asyncWriter) flushChunks() error {
	return w.waitForQueue(0)
}
