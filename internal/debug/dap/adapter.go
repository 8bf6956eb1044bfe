// Package dap presents package debugger through the Debug Adapter Protocol.
//
// One adapter serves one client connection and at most one build. A single mutex guards its state
// and orders its output, so the client sees every state change in the order in which it happened.
// No I/O to the client or the pool happens under that mutex.
//
// Requests that the current stop can answer, such as threads and stackTrace, run on the goroutine
// that read them. Requests that change the build run one at a time in their order of arrival.
// Requests that read from a node run concurrently, and a resume waits briefly for earlier ones.
// Every request gets exactly one response, and a refused request changes nothing.
package dap

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/debug/debugger"
)

const (
	// takeoverDelay is how long the reading goroutine may be blocked in a write before another one reads on.
	takeoverDelay = 20 * time.Millisecond
	// responseBatchSize is a quarter of a pipe's capacity, so the client reads one batch while the next is encoded.
	responseBatchSize = 16 << 10
	// drainTimeout bounds the wait for a client to read the last messages.
	drainTimeout = time.Second
	// pendingTaskLimit bounds the requests of each kind that wait for the pool.
	pendingTaskLimit = 8192
	// inspectionConcurrency is half of the coordinator's bound on the queries of one user.
	inspectionConcurrency = 8
)

// Options configures an adapter.
type Options struct {
	// ConfigPath is the client configuration for a launch or attach request that names none. If it
	// is empty too, a launch starts a temporary cluster.
	ConfigPath string
}

type adapter struct {
	options Options
	reader  *requestReader
	writer  *messageWriter
	// ctx ends at the disconnect, and with it every task.
	ctx         context.Context
	cancelTasks context.CancelFunc
	commands    chan task
	inspections chan task
	workers     sync.WaitGroup
	// commandMutex is held by the command that runs. It is taken before mutex.
	commandMutex sync.Mutex
	// closing receives the reason why the connection ends, once.
	closing chan closeRequest

	mutex sync.Mutex
	// editor is nil until the initialize request.
	editor *editor
	lifecycle
	breakpoints breakpointTable
	// stop is nil while the build runs.
	stop *debugger.Stop
	// stopChanged is nil unless an inspection waits for the next event, which closes it.
	stopChanged chan struct{}
	// firstEpoch is the epoch of the stopped event. That of stop is higher after a renumbering.
	firstEpoch ids.Epoch
	// noStopErr replaces errRunning as the reason why stop is nil.
	noStopErr error
	// pendingInspections were requested since the last resume request. It may be nil.
	pendingInspections *inspectionGroup
	// deferredRequests wait for the threads of stop.
	deferredRequests []deferredRequest
	presentation
	frames           handleTable[frameKey]
	variables        handleTable[variableKey]
	lastStackRequest lastStackRequest
}

// ServeClient runs one debug session on input and output. It returns after the client has disconnected,
// input has ended or ctx has ended; the last two count as a disconnect request without arguments.
// A read of input may still be pending when it returns.
func ServeClient(ctx context.Context, input io.Reader, output io.Writer, options Options) error {
	a := &adapter{
		options: options, reader: newRequestReader(input), writer: newMessageWriter(output),
		commands: make(chan task, pendingTaskLimit), inspections: make(chan task, pendingTaskLimit),
		closing: make(chan closeRequest, 1), breakpoints: newBreakpointTable(),
	}
	// A write to the stdout of a crashed editor must fail rather than end the process, which has yet to detach.
	brokenPipes := make(chan os.Signal, 1)
	signal.Notify(brokenPipes, syscall.SIGPIPE)
	defer signal.Stop(brokenPipes)

	a.ctx, a.cancelTasks = context.WithCancel(ctx)
	a.workers.Go(a.runCommands)
	for range inspectionConcurrency {
		a.workers.Go(a.runInspections)
	}
	go a.readRequests()

	var reason closeRequest
	select {
	case reason = <-a.closing:
	case <-ctx.Done():
	}
	err := a.shutDown(reason)
	a.writer.close(drainTimeout)
	return errors.Join(reason.err, err)
}

// readRequests answers requests and writes the responses itself, which saves two goroutine switches
// for each. A client that sends many requests before it reads would block that write and then
// itself, so a new goroutine takes over the reading if the write is slow.
func (a *adapter) readRequests() {
	takeover := time.AfterFunc(time.Hour, a.readRequests)
	takeover.Stop()
	for a.readRequest() {
		a.writer.waitForCapacity()
		// The responses to pipelined requests share a write. None waits for a read that may block.
		if a.reader.hasBufferedRequest() && a.writer.getBacklogSize() < responseBatchSize {
			continue
		}
		takeover.Reset(takeoverDelay)
		a.writer.flushMessages()
		if !takeover.Stop() {
			return
		}
	}
}

// readRequest handles one request, and reports whether another may follow.
func (a *adapter) readRequest() bool {
	request, err := a.reader.readRequest(func(warning error) {
		a.updateState(func() { a.writeConsole(warning.Error()) })
	})
	a.mutex.Lock()
	defer a.mutex.Unlock()
	switch {
	case a.isClosing:
	case request == nil && (errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)):
		a.requestClose(closeRequest{})
	case request == nil:
		a.requestClose(closeRequest{err: fmt.Errorf("read DAP request: %w", err)})
	case err != nil:
		a.sendResponse(request, nil, err)
	default:
		body, err := a.dispatchRequest(request)
		a.sendResponse(request, body, err)
	}
	return !a.isClosing
}

// updateState runs change under the mutex, and has another goroutine send what it wrote. It waits for the
// client only while the backlog is full and the adapter is not shutting down.
func (a *adapter) updateState(change func()) {
	a.mutex.Lock()
	change()
	a.mutex.Unlock()
	go a.writer.flushMessages()
	a.writer.waitForCapacity()
}

// task is the part of a request that waits for the pool. run does not hold the mutex.
type task struct {
	request *request
	run     func(ctx context.Context) (body any, err error)
}

// errDeferred is the result of a handler or task whose response is written later.
var errDeferred = errors.New("the response is deferred")

// enqueueTask defers the response to request until run has returned.
func enqueueTask(queue chan<- task, request *request, run func(ctx context.Context) (any, error)) (any, error) {
	select {
	case queue <- task{request, run}:
		return nil, errDeferred
	default:
		return nil, fmt.Errorf("too many requests are pending; the limit is %d", pendingTaskLimit)
	}
}

// runCommands returns once shutDown has closed the queue.
func (a *adapter) runCommands() {
	for task := range a.commands {
		a.commandMutex.Lock()
		a.runTask(task)
		a.commandMutex.Unlock()
	}
}

// runInspections returns once shutDown has closed the queue.
func (a *adapter) runInspections() {
	for task := range a.inspections {
		a.runTask(task)
	}
}

func (a *adapter) runTask(task task) {
	var body any
	err := errDisconnected
	if a.ctx.Err() == nil {
		body, err = task.run(a.ctx)
	}
	a.updateState(func() { a.sendResponse(task.request, body, err) })
}
