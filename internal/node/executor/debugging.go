package executor

import (
	"context"
	"fmt"
	"log/slog"
	"weak"

	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/exec/command"
	"allstop/internal/exec/commanddebug"
	"allstop/internal/exec/fileview"
)

// The command of a job that has failed outlives RunJob, so that a stop at the failure finds its files, and after a timeout
// its frozen processes. The job's thread ends that with ReleaseJob.

// exposeCommand lets debuggers find the command of job, unless it has no thread.
func (e *Executor) exposeCommand(job *Job, process *command.Command, session *fileview.Session) {
	if job.regeneratedArtifact != nil {
		return
	}
	// A subject may outlive the build, so it refers to neither the host nor the job.
	exporter := exporter{&Executor{Config: Config{Build: e.Build, Artifacts: e.Artifacts}}, job.Request, process, session}
	job.subject = &commanddebug.Subject{Build: e.Build, Thread: job.Producer.GetId(), Command: process, WriteExport: exporter.writeExport}
	if job.userRun != nil {
		job.subject.ReadSource, job.subject.MatchesModule = job.userRun.files.ReadSource, job.userRun.files.MatchesModule
	} else {
		job.subject.HasTree = job.Request.View != nil
		job.subject.TraceSource = sourceTracer{weak.Make(e), job.Request.Inputs}.traceSource
	}
	e.Shared.Debugger.AddSubject(job.subject)
}

// getTimeoutAction returns what ends the run of process at its timeout, and a channel that may close instead of Done.
func (j *Job) getTimeoutAction(process *command.Command) (expire func(), held <-chan struct{}) {
	if j.subject == nil {
		return process.KillProcesses, nil
	}
	return j.subject.Command.HoldProcesses, j.subject.Command.GetHeldChannel()
}

// describeFailure returns "" if the command has succeeded, or result is nil.
func describeFailure(request *pb.CommandRequest, result *pb.CommandResult) string {
	switch {
	case result.GetTimedOut():
		return "timed out"
	case result.GetOutOfMemory():
		return "ran out of memory"
	case result.GetExitCode() != 0:
		return fmt.Sprint("failed with exit code ", result.ExitCode)
	case result != nil && len(result.Outputs) < len(request.Outputs):
		return "left a declared output missing"
	}
	return ""
}

// finishCommand closes process, unless it has failed with result and the node can keep it.
func (e *Executor) finishCommand(job *Job, process *command.Command, result *pb.CommandResult) {
	if job.subject != nil {
		if failure := describeFailure(job.Request, result); failure != "" && !e.Shared.Debugger.IsDiskFull() {
			job.subject.SetFailure(failure)
			return
		}
		e.Shared.Debugger.RemoveSubject(job.subject)
		job.subject = nil
	}
	closeCommand(process)
}

// NeedsRelease reports, after RunJob, whether ReleaseJob must follow.
func (j *Job) NeedsRelease() bool { return j.subject != nil }

// HasProcesses reports whether ReleaseJob has processes to kill, and so may block.
func (j *Job) HasProcesses() bool { return !wakeup.IsClosed(j.subject.Command.Done()) }

// ReleaseJob returns once the processes of job are dead. If its thread has failed, the node keeps the command for debuggers.
func (e *Executor) ReleaseJob(ctx context.Context, job *Job, hasThreadFailed bool) {
	subject := job.subject
	defer closeCommand(subject.Command)
	if !hasThreadFailed {
		e.Shared.Debugger.RemoveSubject(subject)
		return
	}
	e.SaveProcesses(ctx, job)
	e.Shared.Debugger.RetainSubject(subject)
}

// HideJob makes debuggers ignore the command of a released job until RestoreJob.
func (e *Executor) HideJob(job *Job) { e.Shared.Debugger.RemoveSubject(job.subject) }

// RestoreJob does nothing if the node has dropped the command.
func (e *Executor) RestoreJob(job *Job) { e.Shared.Debugger.RestoreSubject(job.subject) }

// HasCrashed is valid if NeedsRelease is true.
func (j *Job) HasCrashed() bool { return j.subject.Command.HasCrashed() }

// ExpectsCrash reports whether the command may fail without failing its thread or its test.
func (j *Job) ExpectsCrash() bool {
	if j.userRun == nil {
		return !j.Request.ReportsStderr
	}
	return j.userRun.files != nil && j.userRun.files.Hints.TestOptions.GetExpectsCrash()
}

// KillProcesses returns once the processes of j are dead or ctx has ended. ReleaseJob must still follow.
func (j *Job) KillProcesses(ctx context.Context) {
	j.subject.Command.KillProcesses()
	select {
	case <-j.subject.Command.Done():
	case <-ctx.Done():
	}
}

// SaveProcesses saves the frozen processes of job for debuggers. It must precede KillProcesses.
func (e *Executor) SaveProcesses(ctx context.Context, job *Job) {
	subject := job.subject
	if err := subject.Command.SaveProcesses(ctx); err != nil && ctx.Err() == nil {
		slog.Warn("cannot save the processes of a command that has timed out", "build", e.Build, "thread", subject.Thread, "error", err)
	}
}

// HasFailed reports whether result has a non-zero exit code or lacks a declared output of j.
func (j *Job) HasFailed(result *pb.CommandResult) bool {
	return describeFailure(j.Request, result) != ""
}
