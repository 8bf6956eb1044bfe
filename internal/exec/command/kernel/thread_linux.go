package kernel

import (
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// DisposableThread is a thread of the operating system that exits after close. Its namespaces, its priority
// and its role as a tracer therefore never pass to another goroutine.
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
		// The runtime never ends the main thread. While this goroutine holds it, the next one gets another.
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

// Close does not wait for the exit.
func (t *DisposableThread) Close() {
	close(t.operations)
}
