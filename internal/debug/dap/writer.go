package dap

import (
	"bytes"
	"encoding/json"
	"io"
	"log/slog"
	"strconv"
	"sync"
	"time"
)

// backlogLimit is the size of unsent output at which the adapter stops reading requests and events.
const backlogLimit = 32 << 20

// maxSpareCapacity keeps the writer from retaining the buffer of a large response.
const maxSpareCapacity = 4 * responseBatchSize

// messageWriter numbers, encodes and sends messages in the order of their write calls. Writing
// only appends to a buffer. Whichever goroutine flushes first sends for all the others.
type messageWriter struct {
	output io.Writer

	mutex sync.Mutex
	// progress signals that a write to output has returned.
	progress sync.Cond
	lastSeq  int
	content  bytes.Buffer
	encoder  *json.Encoder
	backlog  []byte
	// spareBuffer is the empty buffer of the last write, or nil.
	spareBuffer []byte
	isFlushing  bool
	// isUnbounded lifts backlogLimit.
	isUnbounded bool
	// isClosed discards all further output, also after a failed write.
	isClosed bool
}

type responseMessage struct {
	Seq        int    `json:"seq"`
	Type       string `json:"type"`
	RequestSeq int    `json:"request_seq"`
	Success    bool   `json:"success"`
	Command    string `json:"command"`
	Message    string `json:"message,omitempty"`
	Body       any    `json:"body,omitempty"`
}

type eventMessage struct {
	Seq   int    `json:"seq"`
	Type  string `json:"type"`
	Event string `json:"event"`
	Body  any    `json:"body,omitempty"`
}

func newMessageWriter(output io.Writer) *messageWriter {
	writer := &messageWriter{output: output}
	writer.progress.L = &writer.mutex
	writer.encoder = json.NewEncoder(&writer.content)
	writer.encoder.SetEscapeHTML(false)
	return writer
}

// writeResponse reports a failure if message is not empty.
func (w *messageWriter) writeResponse(request *request, message string, body any) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.appendLocked(responseMessage{w.lastSeq + 1, "response", request.Seq, message == "", request.Command, message, body})
}

func (w *messageWriter) writeEvent(name string, body any) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.appendLocked(eventMessage{w.lastSeq + 1, "event", name, body})
}

func (w *messageWriter) appendLocked(message any) {
	if w.isClosed {
		return
	}
	w.content.Reset()
	if err := w.encoder.Encode(message); err != nil {
		slog.Error("encode DAP message", "error", err)
		return
	}
	w.lastSeq++
	content := bytes.TrimSuffix(w.content.Bytes(), []byte("\n"))
	w.backlog = strconv.AppendInt(append(w.backlog, lengthHeader+" "...), int64(len(content)), 10)
	w.backlog = append(append(w.backlog, "\r\n\r\n"...), content...)
}

// flushMessages sends the backlog, or returns at once if another goroutine is doing so.
func (w *messageWriter) flushMessages() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isFlushing {
		return
	}
	w.isFlushing = true
	for len(w.backlog) > 0 && !w.isClosed {
		batch := w.backlog
		w.backlog, w.spareBuffer = w.spareBuffer, nil
		w.mutex.Unlock()
		_, err := w.output.Write(batch)
		w.mutex.Lock()
		if cap(batch) <= maxSpareCapacity {
			w.spareBuffer = batch[:0]
		}
		w.isClosed = w.isClosed || err != nil
		w.progress.Broadcast()
	}
	w.isFlushing = false
}

func (w *messageWriter) getBacklogSize() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return len(w.backlog)
}

// waitForCapacity returns once the backlog is within backlogLimit.
func (w *messageWriter) waitForCapacity() {
	w.waitForBacklog(func() bool { return len(w.backlog) <= backlogLimit || w.isUnbounded })
}

// removeLimit releases the callers of waitForCapacity, so that a client that does not read cannot delay the shutdown.
func (w *messageWriter) removeLimit() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isUnbounded = true
	w.progress.Broadcast()
}

// waitForBacklog evaluates isSatisfied under the mutex after each write to the output.
func (w *messageWriter) waitForBacklog(isSatisfied func() bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for !w.isClosed && !isSatisfied() {
		go w.flushMessages()
		w.progress.Wait()
	}
}

// close sends the backlog, unless the client takes longer than timeout to read it.
func (w *messageWriter) close(timeout time.Duration) {
	discard := func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.isClosed = true
		w.progress.Broadcast()
	}
	defer discard()
	defer time.AfterFunc(timeout, discard).Stop()
	w.waitForBacklog(func() bool { return len(w.backlog) == 0 && !w.isFlushing })
}
