package poolexecutor

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"go.starlark.net/starlark"

	"allstop/internal/base/wakeup"
	"allstop/internal/client"
	"allstop/internal/client/clientagent"
	"allstop/internal/exec/command"
)

// errThreadEnded means that the thread of a task has ended without being told to.
var errThreadEnded = errors.New("its thread has failed")

// task is one edge or test, over all the runs of its command.
type task struct {
	*session
	name string
	// listVariables returns the arguments of the entry function but the last, and about how many bytes they have.
	listVariables func() (variables starlark.Tuple, size int)
	// thread belongs to the task's goroutine. It is nil until the first step, and after the end of a thread.
	thread *taskThread
	// straggling tells the task to start a second thread.
	straggling wakeup.Signal

	mutex     sync.Mutex
	downloads []*client.Download
	// urgent closes once a command on the client waits for the outputs.
	urgent chan struct{}
}

func (s *session) newTask(name string, listVariables func() (starlark.Tuple, int)) *task {
	return &task{session: s, name: name, listVariables: listVariables, straggling: wakeup.NewSignal(), urgent: make(chan struct{})}
}

func (t *task) explainRun(ctx context.Context, format string, arguments ...any) {
	if t.config.Explains {
		t.printNotice(ctx, "allstop explain: %s: %s", t.name, fmt.Sprintf(format, arguments...))
	}
}

func (t *task) spawnThread(first stepKind) *taskThread {
	variables, size := t.listVariables()
	return t.dispatcher.spawnThread(formatName(t.name), variables, size, first)
}

func (t *task) releaseThread(mode releaseMode) {
	if t.thread != nil {
		t.dispatcher.releaseThread(t.thread, mode)
		t.thread = nil
	}
}

// closeTask cancels a thread that has not been told to end. After the end of ctx, it first lets the pool take the cut of the build.
func (t *task) closeTask(ctx context.Context) {
	if ctx.Err() != nil {
		t.abortBuild(ctx)
	}
	t.releaseThread(cancelThread)
}

// takeStep makes the task's thread take next, and returns its call after that. For a remote step, it repeats the step on a second
// thread if the task is straggling. The first of the two to call remains. Only a step without fields can be a thread's first.
func (t *task) takeStep(ctx context.Context, next step) (*threadCall, error) {
	if t.thread == nil {
		t.thread = t.spawnThread(next.kind)
	}
	// The channels of the zero value never become ready.
	backup := &taskThread{}
	defer func() {
		if backup.serial != 0 {
			t.dispatcher.releaseThread(backup, cancelThread)
		}
	}()
	for {
		t.thread.answerCall(next)
		backup.answerCall(next)
		select {
		case t.thread.openCall = <-t.thread.calls:
			if next.kind == stepRemote && t.thread.openCall.kind != stepRemote {
				// Nodes may have cached what the user has edited, and a command that hangs would never get that corrected.
				return nil, newFallbackError("its thread was restarted")
			}
		case backup.openCall = <-backup.calls:
			if backup.openCall.kind == next.kind {
				t.thread, backup = backup, t.thread
			}
		case <-t.straggling:
			if next.kind == stepRemote && backup.serial == 0 {
				t.explainRun(ctx, "it is slow, so it also runs on another node")
				backup = t.spawnThread(stepAsk)
			}
		case <-backup.ended:
			t.dispatcher.releaseThread(backup, collectFailure)
			backup = &taskThread{}
		case <-t.thread.ended:
			t.releaseThread(collectFailure)
			return nil, errThreadEnded
		case <-t.agent.Done():
			return nil, t.getAgentError()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if call := t.thread.openCall; call != nil && call.kind == next.kind {
			return call, nil
		}
	}
}

// clientRun is the end of a command on the client.
type clientRun struct {
	clientagent.CommandResult
	duration time.Duration
}

// runOnClient runs process as the command of the task's thread, and again whenever a debugger restarts the thread meanwhile.
// It calls handleStart before each run. A timeout of 0 is none.
func (t *task) runOnClient(ctx context.Context, process command.Process, timeout time.Duration, handleStart func()) (*clientRun, error) {
	for {
		call, err := t.takeStep(ctx, step{kind: stepLocal})
		if errors.Is(err, errThreadEnded) {
			return nil, fmt.Errorf("%s: %w", t.name, err)
		} else if err != nil {
			return nil, err
		}
		handleStart()
		if run, err := t.runCommand(ctx, call, process, timeout); run != nil || err != nil {
			return run, err
		}
	}
}

// runCommand returns no run if the thread has abandoned call.
func (t *task) runCommand(ctx context.Context, call *threadCall, process command.Process, timeout time.Duration) (*clientRun, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { t.abortBuild(ctx) })()
	commandCtx, killCommand := context.WithCancel(context.WithoutCancel(ctx))
	defer killCommand()
	defer context.AfterFunc(call.ctx, func() {
		// At its own end, the agent decides how the command ends.
		if ctx.Err() == nil && t.agent.Err() == nil {
			killCommand()
		}
	})()
	expired := make(chan struct{})
	if timeout > 0 {
		go func() {
			if t.clock.sleepFor(commandCtx, timeout) {
				close(expired)
			}
		}()
	}
	startTime := t.clock.readTime()
	result, err := t.agent.RunCommandUntil(commandCtx, call.Call, process, expired)
	switch {
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case call.ctx.Err() != nil && t.agent.Err() != nil:
		// The command has started, so it must not run again without the pool.
		return nil, t.agent.Err()
	case call.ctx.Err() != nil:
		return nil, nil
	case err != nil:
		return nil, &startError{t.name, err}
	}
	return &clientRun{result, max(t.clock.readTime()-startTime, time.Millisecond)}, nil
}

// startError means that a command on the client has not started.
type startError struct {
	taskName string
	cause    error
}

func (e *startError) Error() string {
	return fmt.Sprintf("start the command of %s: %v", e.taskName, e.cause)
}

// finishThread makes the thread, if there is one, print log unless that is empty, and succeed.
func (t *task) finishThread(log string) {
	if t.thread != nil {
		t.thread.answerCall(newEndStep(log))
	}
	t.releaseThread(leaveThread)
}

// failThread makes the thread take a step from newFailureStep. A debugger may stop it there and restart it, in which case isFinal
// is false, and the thread waits for its next step.
func (t *task) failThread(ctx context.Context, failure step) (isFinal bool, err error) {
	t.thread.answerCall(failure)
	select {
	case t.thread.openCall = <-t.thread.calls:
		return false, nil
	case <-t.thread.ended:
	case <-t.agent.Done():
	case <-ctx.Done():
		return false, ctx.Err()
	}
	t.releaseThread(leaveThread)
	return true, nil
}

// expediteDownloads moves the task's downloads ahead of others, and reports whether this is the first call.
func (t *task) expediteDownloads() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if wakeup.IsClosed(t.urgent) {
		return false
	}
	close(t.urgent)
	for _, download := range t.downloads {
		download.SetPriority(urgentPriority)
	}
	return true
}
