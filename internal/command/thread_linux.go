package command

import (
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// disposableThread is a thread of the operating system that exits after close. Its namespaces, its priority
// and its role as a tracer therefore never pass to another goroutine.
type disposableThread struct {
	tid        int
	operations chan func()
}

func startDisposableThread() *disposableThread {
	thread := &disposableThread{operations: make(chan func(), 1)}
	ready := make(chan struct{})
	go thread.runOperations(ready)
	<-ready
	return thread
}

func (t *disposableThread) runOperations(ready chan struct{}) {
	runtime.LockOSThread()
	if unix.Gettid() == os.Getpid() {
		// The runtime never ends the main thread. While this goroutine holds it, the next one gets another.
		defer runtime.UnlockOSThread()
		go t.runOperations(ready)
		<-ready
		return
	}
	t.tid = unix.Gettid()
	close(ready)
	for operation := range t.operations {
		operation()
	}
}

// submitOperation returns a channel that delivers the result. It blocks while two earlier operations are unfinished.
func (t *disposableThread) submitOperation(operation func() error) <-chan error {
	result := make(chan error, 1)
	t.operations <- func() { result <- operation() }
	return result
}

// close does not wait for the exit.
func (t *disposableThread) close() {
	close(t.operations)
}
