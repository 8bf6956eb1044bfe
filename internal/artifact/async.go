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
	if w.size += int64(len(content)); w.size <= serialSize || runtime.NumCPU() == 1 {
		for _, destination := range w.destinations {
			if w.err == nil {
				_, w.err = destination.Write(content)
			}
		}
	} else {
		for chunk := range slices.Chunk(content, chunkSize) {
			if w.waitForQueue(maxQueuedChunkCount-1) == nil {
				w.queueChunk(chunk)
			}
		}
	}
	if w.err != nil {
		return 0, w.err
	}
	return len(content), nil
}

func (w *asyncWriter) queueChunk(chunk []byte) {
	var previous []queuedWrite
	if len(w.queue) > 0 {
		previous = w.queue[len(w.queue)-1].writes
	}
	queued := queuedChunk{bufferPool.Get().(*[chunkSize]byte), make([]queuedWrite, len(w.destinations))}
	content := append(queued.buffer[:0], chunk...)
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
				_, write.err = destination.Write(content)
			}
		}()
	}
}

func (w *asyncWriter) waitForQueue(maxCount int) error {
	for ; len(w.queue) > maxCount; w.queue = w.queue[1:] {
		oldest := w.queue[0]
		for index := range oldest.writes {
			<-oldest.writes[index].done
			w.err = cmp.Or(w.err, oldest.writes[index].err)
		}
		bufferPool.Put(oldest.buffer)
	}
	return w.err
}

// flushChunks returns once the destinations are no longer in use.
func (w *asyncWriter) flushChunks() error {
	return w.waitForQueue(0)
}
