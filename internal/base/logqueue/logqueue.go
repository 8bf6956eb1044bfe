// Package logqueue decouples a daemon from the reader of its log.
package logqueue

import (
	"context"
	"io"
	"log/slog"
	"sync"
	"time"

	"allstop/internal/base/wakeup"
)

// maxQueuedSize bounds the bytes that wait behind the write in progress.
const maxQueuedSize = 4 << 20

// Writer passes JSON log lines to an output in their order, and never blocks. While its queue is full it drops lines,
// and then logs their number at their position.
type Writer struct {
	output          io.Writer
	changed         wakeup.Signal
	closed, drained chan struct{}

	mu               sync.Mutex
	lines            []string
	queuedSize       int
	droppedLineCount int
}

// NewWriter starts a goroutine, which Close ends.
func NewWriter(output io.Writer) *Writer {
	w := &Writer{output: output, changed: wakeup.NewSignal(), closed: make(chan struct{}), drained: make(chan struct{})}
	go w.writeLines()
	return w
}

// Write queues or drops line, and cannot fail.
func (w *Writer) Write(line []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.queuedSize < maxQueuedSize {
		w.lines, w.queuedSize = append(w.lines, string(line)), w.queuedSize+len(line)
	} else {
		w.droppedLineCount++
	}
	w.changed.NotifyReceiver()
	return len(line), nil
}

// Close returns once the queued lines are written, or after timeout.
func (w *Writer) Close(timeout time.Duration) {
	close(w.closed)
	select {
	case <-w.drained:
	case <-time.After(timeout):
	}
}

func (w *Writer) writeLines() {
	defer close(w.drained)
	for isClosed := false; !isClosed; {
		select {
		case <-w.changed:
		case <-w.closed:
			isClosed = true
		}
		w.mu.Lock()
		lines, droppedLineCount := w.lines, w.droppedLineCount
		w.lines, w.queuedSize, w.droppedLineCount = nil, 0, 0
		w.mu.Unlock()
		for _, line := range lines {
			_, _ = io.WriteString(w.output, line) // There is no other output for the error.
		}
		if droppedLineCount > 0 {
			slog.New(slog.NewJSONHandler(w.output, nil)).WarnContext(context.Background(), "dropped log lines", "line_count", droppedLineCount)
		}
	}
}
