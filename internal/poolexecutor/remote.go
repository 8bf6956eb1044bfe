package poolexecutor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.starlark.net/starlark"

	"allstop/internal/artifact"
	"allstop/internal/filetree"
	"allstop/internal/ninjabuild"
	"allstop/internal/pb"
	"allstop/internal/userfiles"
)

// maxRemoteRunCount bounds the runs of one job on nodes, apart from those with more memory.
const maxRemoteRunCount = 4

// obstacleError is why a job runs on the client after all.
type obstacleError struct{ reason string }

func (e *obstacleError) Error() string { return e.reason }

func newObstacle(format string, arguments ...any) error {
	return &obstacleError{fmt.Sprintf(format, arguments...)}
}

// repetitionError is why a job runs on the pool once more.
type repetitionError struct{ reason string }

func (e *repetitionError) Error() string { return e.reason }

// remoteRun is the state of a job between its runs on nodes.
type remoteRun struct {
	*jobRun
	config   userfiles.JobConfig
	fileJob  *userfiles.Job
	cpuCount int
	// forceReason, if set, bypasses the cache.
	forceReason string
	// beginTime and hintTime are the clock of writeTable when fileJob began, and before its last hints. runTime is the file system's
	// clock before those hints.
	beginTime, hintTime uint64
	runTime             time.Time
	// accepted is nil unless the changes of a run count as present.
	accepted *acceptance
}

// runRemotely returns no result, and sets localReason, if the job must run on the client.
func (r *jobRun) runRemotely(ctx context.Context) (*ninjabuild.Result, error) {
	run := &remoteRun{jobRun: r, config: r.describeJob(), cpuCount: 1}
	if r.config.IgnoresCache {
		run.forceReason = "--no-cache is set"
	}
	defer run.settleOutputs(false)
	for runCount := 1; ; runCount++ {
		result, err := run.runAndInstall(ctx)
		repetition, isRepetition := errors.AsType[*repetitionError](err)
		switch _, isObstacle := errors.AsType[*obstacleError](err); {
		case isRepetition && runCount < maxRemoteRunCount:
			r.explainRun(ctx, "it runs again, because %s", repetition.reason)
		case isRepetition || isObstacle || errors.Is(err, errThreadEnded):
			r.localReason = err.Error()
			return nil, nil
		default:
			return result, err
		}
	}
}

func (r *jobRun) describeJob() userfiles.JobConfig {
	job, command := r.job, r.command
	config := userfiles.JobConfig{
		Directory: r.plan.Directory, Env: r.environment, Programs: command.Programs, Arguments: command.Arguments, Inputs: job.Inputs,
		UsesFileTimes: command.UsesFileTimes, IsRelocatable: !command.HasAddedProgram,
	}
	if job.ResponseFile != "" {
		config.Inputs = append(slices.Clip(job.Inputs), job.ResponseFile)
	}
	outputs := job.Outputs
	if job.Depfile != "" && job.Edge.HasVariable("deps") {
		config.Depfile = job.Depfile
	} else if job.Depfile != "" && !slices.Contains(outputs, job.Depfile) {
		outputs = append(slices.Clip(outputs), job.Depfile)
	}
	for _, output := range outputs {
		if slices.Contains(command.ReplacedPaths, r.resolvePath(output)) {
			config.ReplacedOutputs = append(config.ReplacedOutputs, output)
		} else {
			config.Outputs = append(config.Outputs, output)
		}
	}
	if config.IsRelocatable && command.IsCompilation {
		config.PreprocessorArgv = []string{"/bin/sh", "-c", command.Text + " -E -P -w"}
	}
	return config
}

// runAndInstall is one attempt. Its error may be an *obstacleError or a *repetitionError.
func (r *remoteRun) runAndInstall(ctx context.Context) (*ninjabuild.Result, error) {
	result, verification, err := r.runAndVerify(ctx)
	if err != nil {
		return nil, err
	}
	if err := r.acceptOutputs(verification); err != nil {
		return nil, err
	}
	verification = r.accepted.verification
	staged, err := r.stageChanges(ctx, verification.Changes)
	defer staged.removeFiles()
	switch {
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case errors.Is(err, artifact.ErrLost), errors.Is(err, artifact.ErrUnreachable):
		r.forceReason = "its output was lost"
		return nil, &repetitionError{r.forceReason}
	case err != nil:
		return nil, newObstacle("its outputs cannot be downloaded: %v", err)
	}
	if err := r.waitForTurn(ctx); err != nil {
		return nil, err
	}
	if gateErr := r.RunEffect(ctx, func() { err = r.installChanges(staged, r.runTime) }); gateErr != nil {
		return nil, gateErr
	} else if err != nil {
		return nil, newObstacle("%v", err)
	}
	r.settleOutputs(true)
	result.InputTime = verification.Time
	result.UsedPaths, result.ListedPaths, result.MissedPaths = listInputs(verification), verification.ListedPaths, verification.MissedPaths
	return result, nil
}

// waitForTurn returns nil once all that the accepted run was built on is on the disk.
func (r *remoteRun) waitForTurn(ctx context.Context) error {
	if err := r.job.WaitForPrerequisites(ctx); err != nil {
		return err
	}
	isValid, err := r.accepted.waitForPredecessors(ctx)
	if err == nil && (!isValid || slices.ContainsFunc(r.listPrerequisites(), func(other *jobRun) bool { return other.outputTime.Load() > r.beginTime })) {
		return r.beginAgain("an edge that it needs has run again")
	}
	return err
}

// beginAgain discards all earlier runs, and returns the error that repeats the job.
func (r *remoteRun) beginAgain(reason string) error {
	r.settleOutputs(false)
	r.fileJob = nil
	return &repetitionError{reason}
}

// runAndVerify returns a successful run whose result is that of the user's machine.
func (r *remoteRun) runAndVerify(ctx context.Context) (*ninjabuild.Result, *userfiles.Verification, error) {
	if r.fileJob == nil {
		r.beginTime = r.writes.readClock()
		r.fileJob = r.files.BeginJob(r.config)
	}
	call, err := r.runCommand(ctx)
	if err != nil {
		return nil, nil, err
	}
	verification, err := r.fileJob.VerifyReport([]byte(call.getText("report")))
	switch exitCode := call.getInteger("exit_code"); {
	case err != nil:
		return nil, nil, newObstacle("%s has sent a malformed report: %v", call.Node, err)
	case verification.Obstacle != "":
		return nil, nil, newObstacle("%s", verification.Obstacle)
	case verification.ChangedPath != "":
		return nil, nil, &repetitionError{verification.ChangedPath + " differs on this machine"}
	case verification.LostPath != "":
		repetition := r.beginAgain(verification.LostPath + " was lost")
		return nil, nil, cmp.Or(r.waitForPrerequisites(ctx), repetition)
	case exitCode != 0:
		// Only the user's machine can tell whether the node was the cause, and leave the files that Ninja would.
		return nil, nil, newObstacle("it exited with code %d on %s", exitCode, call.Node)
	}
	for _, output := range r.config.ReplacedOutputs {
		if outputPath := r.resolvePath(output); isPresent(outputPath) && !hasChange(verification.Changes, outputPath) {
			return nil, nil, newObstacle("it has not written %s", output)
		}
	}
	result := &ninjabuild.Result{
		Output: []byte(call.getText("stdout")), IsRemote: true, IsCached: call.getField("cached") == starlark.True,
		Duration: time.Duration(max(call.getInteger("duration_ms"), 1)) * time.Millisecond,
	}
	r.node, r.endTime = call.Node, r.stragglers.getClock()
	r.capacity.recordRun(result.IsCached)
	r.stragglers.addSample(r.job.Edge.Rule, result.Duration)
	if result.IsCached {
		r.explainRun(ctx, "cache hit")
	} else {
		r.explainRun(ctx, "it ran on %s, because %s", call.Node, cmp.Or(r.command.UncachedReason, call.getText("reason")))
	}
	return result, verification, nil
}

// runCommand gives a command that runs out of memory twice the CPU slots, up to a whole node.
func (r *remoteRun) runCommand(ctx context.Context) (*threadCall, error) {
	defer r.stragglers.watchRun(r.jobRun)()
	if r.thread == nil {
		if _, err := r.takeStep(ctx, step{kind: stepAsk}); err != nil {
			return nil, err
		}
	}
	for {
		r.hintTime, r.runTime = r.writes.readClock(), r.plan.ReadFileClock()
		hints, err := r.fileJob.EncodeHints()
		if err != nil {
			return nil, newObstacle("%v", err)
		}
		var command starlark.String
		if r.command.Text != r.job.Command {
			command = starlark.String(r.command.Text)
		}
		call, err := r.takeStep(ctx, step{kind: stepRemote, fields: starlark.StringDict{
			"command": command, "hints": starlark.Bytes(hints), "cpus": starlark.MakeInt(r.cpuCount), "priority": starlark.MakeInt(r.getPriority()),
			"cache": starlark.Bool(r.command.UncachedReason == ""), "force": starlark.String(r.forceReason),
		}})
		if err != nil || call.getField("out_of_memory") != starlark.True {
			return call, err
		}
		maxCPUCount := r.capacity.getSize().maxSlotCount
		if r.cpuCount >= maxCPUCount {
			return nil, newObstacle("it ran out of memory on %s", call.Node)
		}
		r.cpuCount = min(2*r.cpuCount, maxCPUCount)
		r.explainRun(ctx, "it runs again with %d CPU slots, because it ran out of memory", r.cpuCount)
	}
}

// acceptOutputs makes the changes of verification count as present. If they only replace lost copies, whatever has been built
// on those remains valid.
func (r *remoteRun) acceptOutputs(verification *userfiles.Verification) (err error) {
	if r.accepted != nil && r.writes.replaceCopies(r.accepted, verification) {
		return nil
	}
	r.settleOutputs(false)
	// The time of the verification only follows the inputs that the command has used.
	if verification.Time.Before(r.runTime) {
		verification.Time = r.runTime
	}
	for _, change := range verification.Changes {
		if change.Kind == pb.FileKind_FILE_KIND_REGULAR {
			change.ModifiedNs = verification.Time.UnixNano() + int64(change.TimeRank)
		}
	}
	if r.accepted, err = r.writes.acceptRun(verification, r.hintTime, r.isReleased); err != nil {
		return err
	}
	if r.outputSize.Store(r.accepted.size); r.isReleased {
		r.outputTime.Store(r.accepted.time)
	} else {
		r.isReleased = true
		r.job.ReleaseDependents()
	}
	return nil
}

// settleOutputs does nothing unless a run is accepted.
func (r *remoteRun) settleOutputs(isInstalled bool) {
	if r.accepted != nil {
		r.writes.settleRun(r.accepted, isInstalled)
	}
	r.accepted = nil
	r.outputSize.Store(0)
}

// listInputs returns the paths that a run has used, and has neither written nor removed.
func listInputs(verification *userfiles.Verification) []string {
	isChanged, removedPaths := make(map[string]bool, len(verification.Changes)), []string{}
	for _, change := range verification.Changes {
		if isChanged[change.Path] = true; change.Kind == pb.FileKind_FILE_KIND_UNSPECIFIED {
			removedPaths = append(removedPaths, change.Path)
		}
	}
	return slices.DeleteFunc(verification.UsedPaths, func(used string) bool {
		return isChanged[used] || slices.ContainsFunc(removedPaths, func(removed string) bool { return filetree.IsWithin(used, removed) })
	})
}
