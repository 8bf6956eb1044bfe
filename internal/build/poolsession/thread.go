package poolsession

import (
	"context"

	"go.starlark.net/starlark"

	"allstop/internal/base/ids"
	"allstop/internal/client/clientagent"
)

// taskThread is the client's end of a thread of run_edge or run_test.
type taskThread struct {
	serial int
	calls  chan *ThreadCall
	// ended closes when the thread has ended, and released when its task no longer receives its calls.
	ended, released chan struct{}
	// lost closes if the pool has lost the thread, which then neither calls nor ends.
	lost chan struct{}

	// dispatcher.mutex guards the next three fields. spawn is the element of a batch, until it is in one.
	spawn     starlark.Value
	spawnSize int
	id        ids.Thread

	// openCall is the last call that the task has received and not answered, or nil. It belongs to the task's goroutine.
	openCall *ThreadCall
}

// ThreadCall is a call that waits for the thread's next step.
type ThreadCall struct {
	*clientagent.Call
	message
	// ctx ends if the thread is restarted or cancelled.
	ctx    context.Context
	answer chan Step
}

func newTaskThread(serial int, spawn starlark.Value, spawnSize int) *taskThread {
	return &taskThread{
		serial: serial, calls: make(chan *ThreadCall), ended: make(chan struct{}), released: make(chan struct{}), spawn: spawn, spawnSize: spawnSize,
		lost: make(chan struct{}),
	}
}

// deliverCall passes a call to the thread's task, and returns the answer.
func (t *taskThread) deliverCall(ctx context.Context, call *clientagent.Call, m message) (Step, error) {
	delivered := &ThreadCall{Call: call, message: m, ctx: ctx, answer: make(chan Step, 1)}
	for calls := t.calls; ; calls = nil {
		select {
		case calls <- delivered:
		case next := <-delivered.answer:
			return next, nil
		case <-t.released:
			// An answer precedes the release.
			if len(delivered.answer) == 0 {
				return newEndStep(""), nil
			}
		case <-ctx.Done():
			return Step{}, ctx.Err()
		}
	}
}

// answerCall does nothing unless a call is open. The answer is lost if the thread has been restarted, which then calls again.
func (t *taskThread) answerCall(next Step) {
	if t.openCall != nil {
		t.openCall.answer <- next
		t.openCall = nil
	}
}
