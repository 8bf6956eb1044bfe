package executor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/exec/actioncache"
	"allstop/internal/exec/command"
	"allstop/internal/exec/fileview"
	"allstop/internal/exec/intercept"
	"allstop/internal/exec/userfilecache"
	"allstop/internal/store/artifact"
)

// userRun is the state of a call of run_on_user_files.
type userRun struct {
	files  *fileview.UserFiles
	action *actioncache.SharedAction
	// unconfirmedResult, unless nil, is a cached result that needs confirmation. The job then runs the preprocessor instead of its command.
	unconfirmedResult *pb.CommandResult
	// The next five fields describe the job's last process. outputs is nil if its changes are to be discarded.
	isSignaled, hasLeftProcesses, hasYielded bool
	session                                  *fileview.Session
	outputs                                  *actioncache.Outputs
}

func (r *userRun) reportsChangesOfFailure() bool {
	return r.files.Hints.IsTest || r.files.Hints.IsAction
}

// runOnUserFiles runs job on the files of its client. If the command cannot run on this node, the reason
// goes into pb.FileReport.FallbackReason, so that the client can run the command itself.
func (e *Executor) runOnUserFiles(ctx context.Context, job *Job) (*pb.CommandResult, error) {
	run := &userRun{}
	job.userRun = run
	result, err := e.stageJob(ctx, job)
	if result != nil {
		return result, nil
	}
	if err == nil && run.unconfirmedResult != nil {
		if result, err = e.confirmResult(ctx, job); result != nil {
			return result, nil
		}
	}
	if err == nil {
		result, err = e.executeWithRetries(ctx, job)
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	report := &pb.FileReport{}
	if run.session != nil {
		report = run.session.ListUses()
	}
	if err != nil {
		result = &pb.CommandResult{ExitCode: 1, Node: e.Node.Peer.Name, TimedOut: errors.Is(err, fileview.ErrTimedOut)}
		if input, isInput := errors.AsType[*fileview.InputError](err); isInput && (errors.Is(err, userfilecache.ErrNoContent) || errors.Is(err, artifact.ErrLost)) {
			report.LostPath = input.Path
		}
		report.FallbackReason = err.Error()
	} else if report.IsSignaled = run.isSignaled; run.outputs != nil && (result.ExitCode == 0 || run.reportsChangesOfFailure()) {
		report.Changes, report.NeedsPrefixMap = run.outputs.Changes, run.outputs.NeedsPrefixMap
	}
	report.HasLeftProcesses, report.StdoutSize = run.hasLeftProcesses, uint32(len(result.Stdout))
	report.HasYielded = run.hasYielded && result.ExitCode == 0
	report.HasDiscardedFailure, report.StartError = job.keepsSlots, []byte(job.startError)
	result.Stdout, result.Stderr, result.Report = append(result.Stdout, result.Stderr...), nil, userfilecache.EncodeMessage(report)
	return result, nil
}

// prepareUserRun returns the cached result of job, if one needs no confirmation.
// Otherwise it fetches the declared inputs, and returns nil.
func (e *Executor) prepareUserRun(ctx context.Context, job *Job) (result *pb.CommandResult, err error) {
	run := job.userRun
	if run.files, err = e.views.OpenUserFiles(job.Request.View.Hints); err != nil {
		return nil, err
	}
	run.files.NodeName = e.Node.Peer.Name
	if run.files.Hints.TestOptions.GetKeepsSlots() {
		job.beginRunAfterYield()
	}
	run.action = e.Shared.Cache.NewSharedAction(e.Build, job.Request, run.files)
	if result, job.runReason = run.action.FindResult(ctx, job.ForceReason); result != nil && !run.action.NeedsConfirmation() {
		return result, nil
	}
	if run.files.Hints.IsLookupOnly {
		return nil, errors.New("the cache lacks its result")
	}
	run.unconfirmedResult = result
	run.files.FetchInputs(ctx)
	return nil, nil
}

// confirmResult runs the preprocessor. It returns the job's cached result if
// that is valid for this user's roots, and otherwise nil.
func (e *Executor) confirmResult(ctx context.Context, job *Job) (*pb.CommandResult, error) {
	run := job.userRun
	_, err := e.executeInSlot(ctx, job)
	if job.NeedsRelease() {
		e.ReleaseJob(ctx, job, false)
		job.subject = nil
	}
	result := run.unconfirmedResult
	if run.unconfirmedResult = nil; err != nil || run.outputs == nil {
		job.runReason = "its cached result may depend on its directory"
		return nil, ctx.Err()
	}
	return result, nil
}

func (r *userRun) startSession(ctx context.Context, process *command.Command, description *command.Process) (_ *fileview.Session, err error) {
	if description.MergesOutput, r.outputs = true, nil; r.unconfirmedResult != nil {
		description.Argv = r.files.Hints.PreprocessorArgv
	}
	if len(r.files.Hints.PreprocessorArgv) > 0 {
		description.Argv = actioncache.RemoveShell(description.Argv)
	}
	options := r.files.Hints.TestOptions
	description.SplitsOutput, description.ProcessIDSeed, description.StackLimit = options.GetSplitsOutput() || r.files.Hints.IsAction, options.GetProcessIdSeed(), options.GetStackLimit()
	description.OpenFileLimit, description.OpenFileHardLimit = options.GetOpenFileLimit(), options.GetOpenFileHardLimit()
	description.Convention, description.GetWaitDuration = options.GetConvention(), r.files.GetWaitDuration
	description.HostName = string(options.GetHostName())
	if action := r.files.Hints.ActionOptions; action != nil {
		description.Convention, description.HostName = command.ConventionBazel, string(action.HostName)
	}
	if hints := r.files.Hints; !hints.IsRelocatable && !hints.IsTest {
		description.Identity = &intercept.Identity{UserID: hints.UserId, GroupID: hints.GroupId}
	}
	r.session, err = r.files.StartSession(ctx, description, process.KillProcesses)
	return r.session, err
}

// storeUserChanges must follow the end of process. It sets job.userRun.outputs,
// and adds the result of a successful command to the cache.
func (e *Executor) storeUserChanges(ctx context.Context, job *Job, process *command.Command, result *pb.CommandResult) (err error) {
	run := job.userRun
	result.DurationMs, run.isSignaled = uint32(max(time.Since(job.startTime)-process.GetYieldDuration(), 0).Milliseconds()), process.GetExit().Signal != 0
	if job.lostCrash != nil {
		run.isSignaled = job.lostCrash.IsSignal
	}
	run.hasLeftProcesses, run.hasYielded = process.GetExit().HasLeftProcesses, process.HasYielded() && !job.IsCrashShown
	switch {
	case process.GetExit().IsOutputTruncated && !run.files.Hints.ActionOptions.GetHasNoFallback():
		return fmt.Errorf("its output exceeds the limit of %d bytes", limits.CommandOutputSize)
	case result.ExitCode != 0 && (run.unconfirmedResult != nil || !run.reportsChangesOfFailure()):
		return nil
	case run.unconfirmedResult != nil:
		if run.action.ConfirmResult(ctx, run.session) {
			run.outputs = &actioncache.Outputs{}
		}
		return nil
	}
	if err := cmp.Or(run.session.CheckOutputs(), run.session.CheckActionOutputs()); err != nil {
		return err
	}
	if result.TimedOut {
		if err := run.session.CheckTimeout(time.Duration(job.Request.TimeoutNs)); err != nil {
			return err
		}
	}
	run.outputs, err = run.action.StoreOutputs(run.session, slices.Concat(result.Stdout, result.Stderr), e.storeFile)
	// A command whose files the node has removed has not succeeded.
	if err == nil && result.ExitCode == 0 && !result.TimedOut && !run.files.Hints.IsTest && process.GetDiskNotice() == "" {
		run.action.AddResult(ctx, run.session, run.outputs, result)
	}
	return cmp.Or(err, ctx.Err())
}
