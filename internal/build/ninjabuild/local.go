package ninjabuild

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"

	"allstop/internal/base/processgroup"
	"allstop/internal/exec/command"
	"allstop/internal/exec/intercept"
)

// SignalError is the cause of a context that a signal has ended. Local commands get the same signal, as under Ninja.
type SignalError struct {
	Signal syscall.Signal
	// ReachesConsole is as in command.EndCause.
	ReachesConsole bool
}

func (e *SignalError) Error() string { return e.Signal.String() }

// GetInterruptSignal returns the signal for the commands of a plan whose context has ended.
func GetInterruptSignal(ctx context.Context) syscall.Signal {
	if cause, found := errors.AsType[*SignalError](context.Cause(ctx)); found {
		return cause.Signal
	}
	return syscall.SIGTERM
}

// startTicket is a position in the order in which processes start. A nil one waits for nothing.
type startTicket struct {
	// previousReleased is nil for the first.
	previousReleased, released chan struct{}
}

func (t *startTicket) newSuccessor() *startTicket {
	successor := &startTicket{released: make(chan struct{})}
	if t != nil {
		successor.previousReleased = t.released
	}
	return successor
}

// waitForPredecessor returns once the previous ticket is released. The function that it returns releases t, and may be called repeatedly.
func (t *startTicket) waitForPredecessor() (releaseTicket func()) {
	if t == nil {
		return func() {}
	}
	if t.previousReleased != nil {
		<-t.previousReleased
	}
	return sync.OnceFunc(func() { close(t.released) })
}

// JobTracker learns of the plans of a LocalExecutor, and of the start and end of each command. Its errors end the build.
type JobTracker interface {
	BeginPlan(plan *Plan) error
	// BeginJob returns the observer that replaces job.Observer.
	BeginJob(job *Job) (observer intercept.Handler, endJob func(), err error)
	// HandleDiscoveredInputs takes the paths in the depfile of a job that has ended, before its dependents learn of that.
	HandleDiscoveredInputs(paths []string)
}

// LocalExecutor runs every job as a plain child process, as Ninja does.
type LocalExecutor struct {
	// The streams of console jobs. Each may be nil.
	Stdin          io.Reader
	Stdout, Stderr io.Writer
	// Tracker may be nil.
	Tracker JobTracker

	plan *Plan
	// null is the input of other jobs.
	null *os.File
	// runner keeps its supervisors for the observed commands of the plan. It is nil after runnerErr.
	runner    *command.Runner
	runnerErr error
}

// BeginPlan implements Executor.
func (e *LocalExecutor) BeginPlan(_ context.Context, plan *Plan) (err error) {
	if e.plan = plan; e.Tracker != nil {
		if err := e.Tracker.BeginPlan(plan); err != nil {
			return err
		}
	}
	e.runner, e.runnerErr = command.NewInPlaceRunner(command.FreezerSignal)
	e.null, err = os.Open(os.DevNull)
	return err
}

// ChooseQueue implements Executor.
func (e *LocalExecutor) ChooseQueue(*Job) Queue { return LocalQueue }

// GetRemoteCapacity implements Executor.
func (e *LocalExecutor) GetRemoteCapacity() int { return 1 }

// ExpediteJobs implements Executor.
func (e *LocalExecutor) ExpediteJobs([]*Job) {}

// RunEffect implements Executor.
func (e *LocalExecutor) RunEffect(_ context.Context, effect func()) error {
	effect()
	return nil
}

// EndPlan implements Executor.
func (e *LocalExecutor) EndPlan(context.Context, error) error {
	if e.runnerErr == nil {
		e.runner.Close()
	}
	return e.null.Close()
}

// RunJob implements Executor.
func (e *LocalExecutor) RunJob(ctx context.Context, job *Job) (*Result, error) {
	run, result := e.runInBackground, &Result{}
	if job.UsesConsole {
		run = e.runOnConsole
	}
	releaseTicket := job.ticket.waitForPredecessor()
	defer releaseTicket()
	observer := job.Observer
	if e.Tracker != nil {
		trackedObserver, endJob, err := e.Tracker.BeginJob(job)
		if observer = trackedObserver; err != nil {
			return nil, err
		}
		defer endJob()
	}
	if observer != nil && e.runnerErr == nil {
		return e.runObserved(ctx, job, observer, releaseTicket)
	} else if observer != nil {
		_ = observer.HandleUnobservable(e.runnerErr) // The command runs nevertheless.
	}
	state, err := run(ctx, job.Argv, releaseTicket, result)
	switch {
	case ctx.Err() != nil && state != nil:
		// A command may answer the signal with the exit code 0.
		return nil, &InterruptedCommandError{ErrInterrupted}
	case ctx.Err() != nil:
		return nil, ErrInterrupted
	case state == nil:
		return nil, &InputError{error: fmt.Errorf("the command of %s: %w", job.Edge.GetName(), err), IsDuringPlan: true}
	}
	result.ExitCode = GetExitCode(command.Exit{Code: state.ExitCode(), Signal: max(state.Sys().(syscall.WaitStatus).Signal(), 0)})
	return result, nil
}

// runObserved is RunJob for a job with an Observer.
func (e *LocalExecutor) runObserved(ctx context.Context, job *Job, observer intercept.Handler, onStart func()) (*Result, error) {
	group := e.runner.NewGroup("ninja")
	defer group.Close()
	process, err := group.NewCommand()
	if err != nil {
		return nil, err
	}
	defer process.Close()
	err = process.StartProcess(ctx, command.Process{Argv: job.Argv, Env: e.plan.Environment, WorkPath: e.plan.Directory, Observer: observer})
	if onStart(); err != nil {
		return nil, &InputError{error: fmt.Errorf("the command of %s: %w", job.Edge.GetName(), err), IsDuringPlan: true}
	}
	defer context.AfterFunc(ctx, func() { process.EndProcesses(GetEndCause(ctx)) })()
	if <-process.Done(); ctx.Err() != nil {
		return nil, &InterruptedCommandError{ErrInterrupted}
	}
	output, _ := process.ReadOutput()
	return &Result{ExitCode: GetExitCode(process.GetExit()), Output: output}, nil
}

// runInBackground returns once the shell has exited and no process holds its output open.
func (e *LocalExecutor) runInBackground(ctx context.Context, argv []string, onStart func(), result *Result) (*os.ProcessState, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	process, err := os.StartProcess(argv[0], argv, &os.ProcAttr{
		Dir: e.plan.Directory, Env: e.plan.Environment, Files: []*os.File{e.null, writer, writer}, Sys: processgroup.NewAttributes(),
	})
	onStart()
	if _ = writer.Close(); err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() {
		_ = processgroup.SendSignal(process.Pid, GetInterruptSignal(ctx)) // The processes may have ended.
		_ = reader.SetReadDeadline(time.Now())
	})()
	if result.Output, err = io.ReadAll(reader); err != nil {
		// After an interrupt only the shell is awaited. It may still write while it cleans up.
		_ = reader.SetReadDeadline(time.Time{})
		go func() { _, _ = io.Copy(io.Discard, reader) }()
	}
	return process.Wait()
}

// runOnConsole waits for the command after an interrupt too, as Ninja does. The command is in the process group of this process, so it
// gets the signals of the terminal. A signal to its shell alone would leave the children of that shell running.
func (e *LocalExecutor) runOnConsole(ctx context.Context, argv []string, onStart func(), _ *Result) (*os.ProcessState, error) {
	command := exec.CommandContext(ctx, argv[0], argv[1:]...)
	command.Dir, command.Env, command.Stdin, command.Stdout, command.Stderr = e.plan.Directory, e.plan.Environment, e.Stdin, e.Stdout, e.Stderr
	command.Cancel = nil
	defer processgroup.CatchInterrupts()()
	err := command.Start()
	if onStart(); err == nil {
		err = command.Wait()
	}
	return command.ProcessState, err
}

// dryRunExecutor pretends that every job succeeds.
type dryRunExecutor struct{ LocalExecutor }

func (*dryRunExecutor) RunJob(context.Context, *Job) (*Result, error) { return &Result{}, nil }
