package poolsession

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.starlark.net/starlark"

	"allstop/internal/base/ids"
	"allstop/internal/base/wakeup"
	"allstop/internal/build/outputdownload"
	"allstop/internal/client/clientagent"
	"allstop/internal/client/exclusion"
	"allstop/internal/exec/command"
)

// errThreadEnded means that the thread of a task has ended without being told to.
var errThreadEnded = errors.New("its thread has failed")

// ErrThreadRestarted is the fallback after a debugger has restarted a thread during its run on a node.
var ErrThreadRestarted = NewFallbackError("its thread was restarted")

// Task is one edge or test, over all the runs of its command.
type Task struct {
	*Session
	name string
	// listVariables returns the arguments of the entry function but is_repetition and start, and about how many bytes they have.
	listVariables func() (variables starlark.Tuple, size int)
	// thread belongs to the task's goroutine. It is nil until the first step, and after the end of a thread.
	thread *taskThread
	// hasThreadCalled is set once a thread of the task has called the client, and so has passed the breakpoints of its target.
	hasThreadCalled bool
	// withheldResult is the last run on the client whose output must stay there, or nil. A run on a node resets it.
	withheldResult *clientagent.CommandResult
	// HasInterruptedCommand is set if the last process that RunOnClient has started was ended by a restart or by the end of the build.
	HasInterruptedCommand bool
	// DeclaredPaths is empty for a test.
	DeclaredPaths exclusion.Command
	// HasPrivateDirectory is set if its command opens no file that another task writes.
	HasPrivateDirectory bool
	// IsRepetition makes the thread pass the breakpoints of its target.
	IsRepetition bool
	// Straggling tells the task to start a second thread.
	Straggling wakeup.Signal
	Downloads  *outputdownload.Group
}

// NewTask returns a task without a thread. listVariables returns the arguments of the thread's entry function, and their size.
func (s *Session) NewTask(name string, listVariables func() (starlark.Tuple, int)) *Task {
	return &Task{Session: s, name: name, listVariables: listVariables, Straggling: wakeup.NewSignal(), Downloads: outputdownload.NewGroup()}
}

// ExplainRun prints a notice about the task if Config.Explains is set.
func (t *Task) ExplainRun(ctx context.Context, format string, arguments ...any) {
	if t.Config.Explains {
		t.PrintNotice(ctx, "allstop explain: %s: %s", t.name, fmt.Sprintf(format, arguments...))
	}
}

func (t *Task) spawnThread(first stepKind, isRepetition bool) *taskThread {
	variables, size := t.listVariables()
	variables = slices.Insert(variables, 1, starlark.Value(starlark.Bool(isRepetition)))
	return t.dispatcher.spawnThread(FormatName(t.name), variables, size, first)
}

func (t *Task) releaseThread(mode releaseMode) {
	if t.thread != nil {
		t.dispatcher.releaseThread(t.thread, mode)
		t.thread = nil
	}
}

// CloseTask cancels a thread that has not been told to end. After the end of ctx, it first lets the pool take the cut of the build.
func (t *Task) CloseTask(ctx context.Context) {
	if ctx.Err() != nil {
		t.abortBuild(ctx)
	}
	t.releaseThread(cancelThread)
}

// takeStep makes the task's thread take next, and returns its call after that. For a remote step, it repeats the step on a second
// thread if the task is straggling. The first of the two to call remains. Only a step without fields can be a thread's first.
func (t *Task) takeStep(ctx context.Context, next Step) (*ThreadCall, error) {
	if t.thread == nil {
		t.thread = t.spawnThread(next.kind, t.IsRepetition)
	}
	if next.kind == stepRemote {
		t.withheldResult = nil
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
		if backup.openCall != nil {
			// The first thread has missed the cache, or must bypass it after a breakpoint.
			backup.answerCall(next.bypassCache("its first run was slow"))
		}
		select {
		case t.thread.openCall = <-t.thread.calls:
			if t.hasThreadCalled = true; next.kind == stepRemote && t.thread.openCall.kind != stepRemote {
				// Nodes may have cached what the user has edited, and a command that hangs would never get that corrected.
				return nil, ErrThreadRestarted
			}
		case backup.openCall = <-backup.calls:
			if backup.openCall.kind == next.kind {
				t.thread, backup = backup, t.thread
			}
		case <-t.Straggling:
			if next.kind == stepRemote && backup.serial == 0 {
				t.ExplainRun(ctx, "it is slow, so it also runs on another node")
				backup = t.spawnThread(stepAsk, true)
			}
		case <-backup.ended:
			t.dispatcher.releaseThread(backup, collectFailure)
			backup = &taskThread{}
		case <-t.thread.lost:
			if next.kind == stepRemote {
				t.replaceLostThread(stepAsk)
				return nil, &repetitionError{"its thread was lost"}
			}
			t.replaceLostThread(next.kind)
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

// EnsureThread gives the task a thread that waits for its next step, unless it has one.
func (t *Task) EnsureThread(ctx context.Context) (err error) {
	if t.thread == nil || t.thread.openCall == nil || t.thread.isLost() {
		_, err = t.takeStep(ctx, Step{kind: stepAsk})
	}
	return err
}

// ClientRun is the end of a command on the client.
type ClientRun struct {
	clientagent.CommandResult
	Duration time.Duration
}

// RunOnClient runs process as the command of the task's thread, and again whenever a debugger restarts the thread meanwhile.
// It calls handleStart before each run. A timeout of 0 is none.
func (t *Task) RunOnClient(ctx context.Context, process command.Process, timeout time.Duration, handleStart func()) (*ClientRun, error) {
	for {
		call, err := t.takeStep(ctx, Step{kind: stepLocal})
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
func (t *Task) runCommand(ctx context.Context, call *ThreadCall, process command.Process, timeout time.Duration) (*ClientRun, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	t.DeclaredPaths.Observer = process.Observer
	observer, endCommand, err := t.exclusions.BeginCommand(t.DeclaredPaths)
	if err != nil {
		return nil, err
	}
	process.Observer = observer
	defer func() { endCommand() }()
	defer context.AfterFunc(ctx, func() { t.abortBuild(ctx) })()
	commandCtx, killCommand := context.WithCancel(context.WithoutCancel(ctx))
	defer killCommand()
	expired := make(chan struct{})
	if timeout > 0 {
		go func() {
			if t.Clock.SleepFor(commandCtx, timeout) {
				close(expired)
			}
		}()
	}
	if !t.HasPrivateDirectory {
		t.Writes.AddLocalCommands(1)
		defer t.Writes.AddLocalCommands(-1)
	}
	startTime := t.Clock.ReadTime()
	var result clientagent.CommandResult
	var endTime time.Duration
	done, signalEnd := context.WithCancel(context.Background())
	go func() {
		defer signalEnd()
		result, err = t.agent.RunCommandUntil(commandCtx, call.Call, process, expired)
		endTime = t.Clock.ReadTime()
	}()
	isAbandoned := t.superviseCommand(ctx, done, call, killCommand)
	t.HasInterruptedCommand = t.HasInterruptedCommand || result.HasStarted
	if result.HasLeftProcesses {
		endCommand = t.deferUntilEnd(endCommand)
	}
	switch {
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case isAbandoned && t.agent.Err() != nil:
		// The command has started, so it must not run again without the pool.
		return nil, t.agent.Err()
	case isAbandoned:
		return nil, nil
	case err != nil:
		return nil, &StartError{t.name, err}
	}
	if t.HasInterruptedCommand = false; result.IsOutputWithheld {
		t.withheldResult = &result
	}
	return &ClientRun{result, max(endTime-startTime, time.Millisecond)}, nil
}

// deferUntilEnd returns a function that makes EndBuild call action.
func (s *Session) deferUntilEnd(action func()) func() {
	return func() {
		s.Goroutines.Go(func() {
			<-s.Background.Done()
			action()
		})
	}
}

// StartError means that a command on the client has not started.
type StartError struct {
	taskName string
	Cause    error
}

func (e *StartError) Error() string {
	return fmt.Sprintf("start the command of %s: %v", e.taskName, e.Cause)
}

// FinishThread makes the thread, if there is one, print log unless that is empty, and succeed.
func (t *Task) FinishThread(log string) {
	if log != "" && t.withheldResult != nil {
		log = t.withholdMessage(t.name, log)
	}
	if t.thread != nil {
		t.thread.answerCall(newEndStep(log))
	}
	t.releaseThread(leaveThread)
}

// FailThread makes the thread take a step from NewFailureStep. A debugger may stop it there and restart it, in which case isFinal
// is false, and the thread waits for its next step.
func (t *Task) FailThread(ctx context.Context, failure Step) (isFinal bool, err error) {
	if result := t.withheldResult; result != nil {
		// The heading of failure may quote the output too.
		heading := fmt.Sprint("the command has failed, with exit code ", result.Code)
		if result.TimedOut {
			heading = "the command has timed out"
		}
		message, _ := starlark.AsString(failure.fields["failure"])
		failure = NewFailureStep(heading, "", result.Code, result.TimedOut, []byte(t.withholdMessage(t.name, message)))
	}
	for isLost := true; isLost; {
		if err := t.EnsureThread(ctx); ctx.Err() != nil {
			return false, ctx.Err()
		} else if err != nil {
			break // The failure stands, although no debugger has seen it.
		}
		t.thread.answerCall(failure)
		select {
		case t.thread.openCall = <-t.thread.calls:
			return false, nil
		case <-t.thread.lost:
		case <-t.thread.ended:
			isLost = false
		case <-t.agent.Done():
			isLost = false
		case <-ctx.Done():
			return false, ctx.Err()
		}
	}
	message, _ := starlark.AsString(failure.fields["failure"])
	t.dispatcher.recordFailure(t.name + ": " + message)
	t.releaseThread(keepFailure)
	return true, nil
}

// GetThreadID returns the id of the task's thread if that is waiting for its next step, and otherwise 0.
func (t *Task) GetThreadID() ids.Thread {
	if t.thread == nil || t.thread.openCall == nil {
		return 0
	}
	return t.thread.openCall.Thread
}
