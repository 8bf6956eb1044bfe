package remotecompile

import (
	"cmp"
	"context"
	"os"
	"path"
	"slices"

	"go.starlark.net/starlark"

	"allstop/internal/base/filetree"
	"allstop/internal/base/pb"
	"allstop/internal/build/ninjabuild"
	"allstop/internal/build/poolsession"
	"allstop/internal/client/userfiles"
	"allstop/internal/language/interpreter/value"
)

// runRemotely sets localReason instead of returning a result if the job must run on the client.
func (r *jobRun) runRemotely(ctx context.Context, isLookupOnly bool) (result *ninjabuild.Result, err error) {
	if slices.ContainsFunc(r.listPrerequisites(), func(other *jobRun) bool { return other.isDiscarded.Load() }) {
		// The command would miss the inputs from that result, fail, and fall back to the client.
		if err := r.waitOutsideSlot(ctx); err != nil {
			return nil, err
		}
	}
	run := &poolsession.NodeRun{Task: r.Task, FileConfig: r.describeFiles(), ReadFileClock: r.build.plan.ReadFileClock, CPUCount: 1, Fields: starlark.StringDict{
		"priority": poolsession.NewPriority(r.job.CriticalPath), "cache": starlark.Bool(r.command.UncachedReason == ""),
	}}
	run.FileConfig.IsLookupOnly = isLookupOnly
	if r.command.Text != r.job.Command {
		run.Fields["argv"] = value.NewStringList([]string{"/bin/sh", "-c", r.command.Text})
	}
	if r.build.options.IgnoresCache {
		run.ForceReason = "--no-cache is set"
	}
	r.localReason, err = run.RepeatAttempt(ctx, func() (err error) {
		if result, err = r.runAndInstall(ctx, run); err != nil && r.isReleased {
			r.isDiscarded.Store(true)
			r.build.omission.cancelOmission()
		}
		return err
	})
	return result, err
}

func (r *jobRun) describeFiles() userfiles.JobConfig {
	job, command := r.job, r.command
	config := DescribeCommand(command, r.Directory, r.build.environment)
	if config.Inputs = job.Inputs; job.ResponseFile != "" {
		config.Inputs = append(slices.Clip(job.Inputs), job.ResponseFile)
	}
	outputs := job.Outputs
	if job.Depfile != "" && job.Edge.HasVariable("deps") {
		config.Depfile = job.Depfile
	} else if job.Depfile != "" && !slices.Contains(outputs, job.Depfile) {
		outputs = append(slices.Clip(outputs), job.Depfile)
	}
	for _, output := range outputs {
		if slices.Contains(command.ReplacedPaths, r.ResolvePath(output)) {
			config.ReplacedOutputs = append(config.ReplacedOutputs, output)
		} else {
			config.Outputs = append(config.Outputs, output)
		}
	}
	return config
}

// runAndInstall is one attempt.
func (r *jobRun) runAndInstall(ctx context.Context, run *poolsession.NodeRun) (*ninjabuild.Result, error) {
	if err := r.checkDependents(); err != nil {
		return nil, err
	}
	if r.isReleased {
		// The release has freed its slot.
		if err := r.waitOutsideSlot(ctx); err != nil {
			return nil, err
		}
	}
	result, verification, err := r.runSuccessfully(ctx, run)
	if err = cmp.Or(err, r.checkDependents()); err != nil {
		return nil, err
	}
	for _, prerequisite := range r.listPrerequisites() {
		prerequisite.hasAcceptedDependent.Store(true)
	}
	accepted, err := run.AcceptChanges(verification, r.isReleased)
	if err != nil {
		return nil, err
	}
	if r.job.HoldsDependents && r.Downloads.ExpediteDownloads() {
		r.expeditePrerequisites()
	}
	if r.outputSize.Store(accepted.Size); r.isReleased {
		r.outputTime.Store(accepted.Time)
	} else {
		r.isReleased = true
		r.job.ReleaseDependents()
	}
	r.build.omission.cancelForReferences(r, verification.Changes)
	if err := r.installOutputs(ctx, run, result); err != nil {
		return nil, err
	}
	result.InputTime, result.HasChanged, result.Changes = verification.Time, verification.HasChanged, verification.Changes
	result.UsedPaths, result.Listings, result.MissedPaths = listInputs(verification), verification.Listings, verification.MissedPaths
	return result, nil
}

// checkDependents refuses a repetition on a node that could see the pending changes of later edges, as after strip.
// The client's disk has none of those, because they are installed after this job.
func (r *jobRun) checkDependents() error {
	if r.hasAcceptedDependent.Load() {
		return poolsession.NewFallbackError("the pool has the changes of an edge that follows it")
	}
	return nil
}

// waitOutsideSlot returns once the prerequisites are on the disk. Meanwhile they may need the job's slot for a repetition.
func (r *jobRun) waitOutsideSlot(ctx context.Context) error {
	r.expeditePrerequisites()
	return r.job.Requeue(ctx)
}

// installOutputs sets result.IsOmitted instead if nothing needs them.
func (r *jobRun) installOutputs(ctx context.Context, run *poolsession.NodeRun, result *ninjabuild.Result) error {
	isOutput := map[string]bool{}
	for _, output := range append([]string{cmp.Or(r.job.Depfile, r.job.Outputs[0])}, r.job.Outputs...) {
		isOutput[r.ResolvePath(output)] = true
	}
	if r.build.omission != nil && r.localRest == "" {
		if isFinished, err := r.omitOutputs(ctx, run, isOutput, result); isFinished || err != nil {
			return err
		}
	}
	return run.InstallAcceptedChanges(ctx, isOutput, func(ctx context.Context) error { return r.waitForInstalledInputs(ctx, run) })
}

// waitForInstalledInputs returns nil once the prerequisites of the accepted run are on the disk.
func (r *jobRun) waitForInstalledInputs(ctx context.Context, run *poolsession.NodeRun) error {
	if err := r.job.WaitForPrerequisites(ctx); err != nil {
		return err
	}
	if slices.ContainsFunc(r.listPrerequisites(), func(other *jobRun) bool { return other.outputTime.Load() > run.BeginTime }) {
		return run.RestartRuns("an edge that it needs has run again")
	}
	return nil
}

// runSuccessfully returns a run whose result is that of the user's machine, and has the exit code 0.
func (r *jobRun) runSuccessfully(ctx context.Context, run *poolsession.NodeRun) (*ninjabuild.Result, *userfiles.Verification, error) {
	endRun := r.build.stragglers.watchRun(r, r.Clock.ReadTime())
	call, verification, err := run.RunAndVerify(ctx, r.waitOutsideSlot)
	if endRun(); err != nil {
		return nil, nil, err
	}
	if err := CheckResult(run, call, verification); err != nil {
		return nil, nil, err
	}
	result := &ninjabuild.Result{Output: []byte(call.GetText("stdout")), IsRemote: true, IsCached: call.GetField("cached") == starlark.True, Duration: call.GetDuration()}
	r.node, r.endTime, r.needsPrefixMap = call.Node, r.Clock.ReadTime(), verification.NeedsPrefixMap
	r.Capacity.RecordRun(result.IsCached)
	r.build.shortChains.addRun(r.planned, result)
	r.build.stragglers.addSample(r.job.Edge.Rule, result.Duration)
	if result.IsCached {
		r.ExplainRun(ctx, "cache hit")
	} else {
		r.Capacity.RecordTimes(run.DispatchLatency, result.Duration)
		r.ExplainRun(ctx, "it ran on %s, because %s", call.Node, cmp.Or(r.command.UncachedReason, call.GetText("reason")))
	}
	return result, verification, nil
}

// listInputs returns the paths that a run has used, and has neither written nor removed.
func listInputs(verification *userfiles.Verification) []string {
	isChanged, replacedPaths := make(map[string]bool, len(verification.Changes)), []string{}
	for _, change := range verification.Changes {
		if isChanged[change.Path] = true; change.Kind != pb.FileKind_FILE_KIND_DIRECTORY {
			replacedPaths = append(replacedPaths, change.Path)
		}
	}
	return slices.DeleteFunc(slices.Concat(verification.UsedPaths, verification.UsedDirectories), func(used string) bool {
		return isChanged[used] || slices.ContainsFunc(replacedPaths, func(replaced string) bool { return filetree.IsWithin(used, replaced) })
	})
}

// findChange returns nil if changes lack filePath, which may have links among its ancestors.
func findChange(changes []*pb.FileFact, filePath string) *pb.FileFact {
	for _, change := range changes {
		if change.Path == filePath || path.Base(change.Path) == path.Base(filePath) && isSameFile(change.Path, filePath) {
			return change
		}
	}
	return nil
}

func isSameFile(firstPath, secondPath string) bool {
	first, firstErr := os.Lstat(firstPath)
	second, secondErr := os.Lstat(secondPath)
	return firstErr == nil && secondErr == nil && os.SameFile(first, second)
}
