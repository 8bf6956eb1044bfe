package poolexecutor

import (
	"context"
	"fmt"
	"strings"
	"syscall"
	"time"

	"allstop/internal/command"
	"allstop/internal/ids"
	"allstop/internal/interpreter"
	"allstop/internal/limits"
	"allstop/internal/ninjabuild"
)

// runInLocalSlot calls run once the job may use the client's disk and CPUs.
func (r *jobRun) runInLocalSlot(ctx context.Context, run func() (*ninjabuild.Result, error)) (*ninjabuild.Result, error) {
	if r.queue == ninjabuild.RemoteQueue {
		r.queue = ninjabuild.LocalQueue
		r.expeditePrerequisites()
		if err := r.job.SwitchToLocal(ctx); err != nil {
			return nil, err
		}
		if err := r.failures.admitCommand(ctx); err != nil {
			return nil, err
		}
	}
	r.explainRun(ctx, "it runs on this machine, because %s", r.localReason)
	result, err := run()
	r.node, r.endTime = ids.ClientNode, r.stragglers.getClock()
	for _, output := range r.job.Outputs {
		r.files.MarkInstalled(r.resolvePath(output))
	}
	if r.isReleased {
		r.outputTime.Store(r.writes.advanceClock())
	}
	return result, err
}

// runLocally runs the command on the client, and again whenever a debugger restarts its thread.
func (r *jobRun) runLocally(ctx context.Context) (*ninjabuild.Result, error) {
	call, err := r.takeStep(ctx, step{kind: stepLocal})
	for inputTime := (time.Time{}); err == nil; inputTime = r.plan.ReadFileClock() {
		var result *ninjabuild.Result
		if result, err = r.runCommand(ctx, call); err != nil {
			return nil, err
		}
		if result != nil {
			if result.InputTime = inputTime; result.ExitCode == 0 {
				return result, nil
			}
			if isFinal, err := r.failThread(ctx, result); isFinal || err != nil {
				return result, err
			}
		}
		if call = r.thread.openCall; call == nil || call.kind != stepLocal {
			call, err = r.takeStep(ctx, step{kind: stepLocal})
		}
	}
	return nil, fmt.Errorf("%s: %w", r.job.Edge.GetName(), err)
}

// runCommand returns no result if the thread has abandoned call.
func (r *jobRun) runCommand(ctx context.Context, call *threadCall) (*ninjabuild.Result, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { r.abortBuild(ctx) })()
	commandCtx, killCommand := context.WithCancel(context.WithoutCancel(ctx))
	defer killCommand()
	defer context.AfterFunc(call.ctx, func() {
		// After an interrupt, the agent gives the command time to exit.
		if ctx.Err() == nil {
			killCommand()
		}
	})()
	startTime := r.stragglers.getClock()
	exit, err := r.agent.RunCommand(commandCtx, call.Call, command.Process{
		Argv: []string{"/bin/sh", "-c", r.job.Command}, Env: r.plan.Environment, WorkPath: r.plan.Directory,
		IsConsole: r.job.UsesConsole && !r.config.CapturesConsole,
	})
	switch {
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case call.ctx.Err() != nil:
		r.thread.openCall = nil
		return nil, nil
	case err != nil:
		return nil, fmt.Errorf("start the command of %s: %w", r.job.Edge.GetName(), err)
	}
	status := syscall.WaitStatus(exit.Code << 8)
	if exit.Signal != 0 {
		status = syscall.WaitStatus(exit.Signal)
	}
	return &ninjabuild.Result{ExitCode: ninjabuild.GetExitCode(status), Output: exit.Output, Duration: max(r.stragglers.getClock()-startTime, time.Millisecond)}, nil
}

// failThread makes the thread fail with result. A debugger may stop it there and restart it, in which case isFinal is false.
func (r *jobRun) failThread(ctx context.Context, result *ninjabuild.Result) (isFinal bool, err error) {
	output := interpreter.ShortenText(strings.TrimRight(string(result.Output), "\n"), limits.DiagnosticSize/2)
	command := interpreter.ShortenText(r.job.Command, limits.DiagnosticSize/4)
	text := strings.TrimSpace(fmt.Sprintf("the command exited with code %d\n%s\n%s", result.ExitCode, command, output))
	r.failures.addPendingFailure()
	defer func() { r.failures.resolveFailure(isFinal) }()
	r.thread.answerCall(newFailureStep(text+formatChain(r.planned), result.ExitCode, output))
	select {
	case r.thread.openCall = <-r.thread.calls:
		return false, nil
	case <-r.thread.ended:
	case <-r.agent.Done():
	case <-ctx.Done():
		return false, ctx.Err()
	}
	r.releaseThread(leaveThread)
	return true, nil
}
