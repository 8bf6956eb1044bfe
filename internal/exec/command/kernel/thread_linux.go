package kernel

import (
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// DisposableThread is an operating system thread that exits after Close. No other goroutine
// therefore ever inherits its namespaces, its priority or its role as a tracer.
type DisposableThread struct {
	TID        int
	operations chan func()
}

// StartDisposableThread returns once the thread exists. The caller must close it.
func StartDisposableThread() *DisposableThread {
	thread := &DisposableThread{operations: make(chan func(), 1)}
	ready := make(chan struct{})
	go thread.runOperations(ready)
	<-ready
	return thread
}

func (t *DisposableThread) runOperations(ready chan struct{}) {
	runtime.LockOSThread()
	if unix.Gettid() == os.Getpid() {
		// The Go runtime never terminates the main thread. While this goroutine is locked to it, the new goroutine gets another thread.
		defer runtime.UnlockOSThread()
		go t.runOperations(ready)
		<-ready
		return
	}
	t.TID = unix.Gettid()
	close(ready)
	for operation := range t.operations {
		operation()
	}
}

// SubmitOperation returns a channel that delivers the result. It blocks while two earlier operations are unfinished.
func (t *DisposableThread) SubmitOperation(operation func() error) <-chan error {
	result := make(chan error, 1)
	t.operations <- func() { result <- operation() }
	return result
}

// Close does not wait for the thread to exit.
func (t *DisposableThread) Close() {
	close(t.operations)
}
