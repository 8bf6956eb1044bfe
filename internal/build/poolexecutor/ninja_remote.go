package poolexecutor

import (
	"cmp"
	"context"
	"os"
	"slices"
	"time"

	"go.starlark.net/starlark"

	"allstop/internal/base/filetree"
	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/build/ninjabuild"
	"allstop/internal/client/userfiles"
	"allstop/internal/language/interpreter/value"
)

// runRemotely sets localReason instead of returning a result if the job must run on the client.
func (r *jobRun) runRemotely(ctx context.Context, isLookupOnly bool) (result *ninjabuild.Result, err error) {
	run := &nodeRun{task: r.task, fileConfig: r.describeFiles(), readFileClock: r.build.plan.ReadFileClock, cpuCount: 1, fields: starlark.StringDict{
		"priority": newPriority(r.job.CriticalPath), "cache": starlark.Bool(r.command.UncachedReason == ""),
	}}
	run.fileConfig.IsLookupOnly = isLookupOnly
	if r.command.Text != r.job.Command {
		run.fields["argv"] = value.NewStringList([]string{"/bin/sh", "-c", r.command.Text})
	}
	if r.build.options.IgnoresCache {
		run.forceReason = "--no-cache is set"
	}
	r.localReason, err = run.repeatAttempt(ctx, func() (err error) {
		result, err = r.runAndInstall(ctx, run)
		return err
	})
	return result, err
}

func (r *jobRun) describeFiles() userfiles.JobConfig {
	job, command := r.job, r.command
	config := userfiles.JobConfig{
		Directory: r.directory, Env: r.build.environment, Programs: command.Programs, Arguments: command.Arguments, Inputs: job.Inputs,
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

// runAndInstall is one attempt.
func (r *jobRun) runAndInstall(ctx context.Context, run *nodeRun) (*ninjabuild.Result, error) {
	result, verification, err := r.runSuccessfully(ctx, run)
	if err != nil {
		return nil, err
	}
	isNew, err := run.acceptChanges(verification, r.isReleased)
	if err != nil {
		return nil, err
	}
	if r.job.HoldsDependents && r.expediteDownloads() {
		r.expeditePrerequisites()
	}
	if r.outputSize.Store(run.accepted.size); !r.isReleased {
		r.isReleased = true
		r.job.ReleaseDependents()
	} else if isNew {
		r.outputTime.Store(run.accepted.time)
	}
	verification = run.accepted.verification
	if err := r.installOutputs(ctx, run, result); err != nil {
		return nil, err
	}
	result.InputTime = verification.Time
	result.UsedPaths, result.ListedPaths, result.MissedPaths = listInputs(verification), verification.ListedPaths, verification.MissedPaths
	return result, nil
}

// installOutputs sets result.IsOmitted instead if nothing needs them.
func (r *jobRun) installOutputs(ctx context.Context, run *nodeRun, result *ninjabuild.Result) error {
	isOutput := map[string]bool{}
	for _, output := range append([]string{cmp.Or(r.job.Depfile, r.job.Outputs[0])}, r.job.Outputs...) {
		isOutput[r.resolvePath(output)] = true
	}
	if o := r.build.omission; o != nil && !wakeup.IsClosed(r.urgent) {
		isRequested := o.isRequested[r.planned]
		if isRequested {
			// Its prerequisites may never be installed.
			if err := run.installAcceptedChanges(ctx, isOutput, func(context.Context) error { return nil }); err != nil {
				return err
			}
		}
		r.finishThread(r.formatLog(result.Output))
		isNeeded, err := r.waitForDemand(ctx)
		if result.IsOmitted = !isRequested && !isNeeded; err != nil || isRequested || !isNeeded {
			return cmp.Or(err, r.job.WaitForPrerequisites(ctx))
		}
	}
	return run.installAcceptedChanges(ctx, isOutput, func(ctx context.Context) error { return r.waitForInstalledInputs(ctx, run) })
}

// waitForInstalledInputs returns nil once the prerequisites of the accepted run are on the disk.
func (r *jobRun) waitForInstalledInputs(ctx context.Context, run *nodeRun) error {
	if err := r.job.WaitForPrerequisites(ctx); err != nil {
		return err
	}
	if slices.ContainsFunc(r.listPrerequisites(), func(other *jobRun) bool { return other.outputTime.Load() > run.beginTime }) {
		return run.restartRuns("an edge that it needs has run again")
	}
	return nil
}

// runSuccessfully returns a run whose result is that of the user's machine, and has the exit code 0.
func (r *jobRun) runSuccessfully(ctx context.Context, run *nodeRun) (*ninjabuild.Result, *userfiles.Verification, error) {
	endRun := r.build.stragglers.watchRun(r, r.clock.readTime())
	call, verification, err := run.runAndVerify(ctx, func(ctx context.Context) error {
		r.expeditePrerequisites()
		return r.job.WaitForPrerequisites(ctx)
	})
	if endRun(); err != nil {
		return nil, nil, err
	}
	if exitCode := call.getInteger("exit_code"); exitCode != 0 {
		// Only the user's machine can tell whether the node was the cause, and leave the files that Ninja would.
		return nil, nil, newFallbackError("it exited with code %d on %s", exitCode, call.Node)
	}
	for _, output := range run.fileConfig.ReplacedOutputs {
		// A program that truncates the old file keeps its mode, which the node has not seen.
		if old, err := os.Lstat(r.resolvePath(output)); err == nil && findChange(verification.Changes, r.resolvePath(output)).GetPermissions() != uint32(old.Mode().Perm()) {
			return nil, nil, newFallbackError("it has not written %s with its present mode", output)
		}
	}
	result := &ninjabuild.Result{Output: []byte(call.getText("stdout")), IsRemote: true, IsCached: call.getField("cached") == starlark.True, Duration: call.getDuration()}
	r.node, r.endTime = call.Node, r.clock.readTime()
	r.capacity.recordRun(result.IsCached)
	r.build.stragglers.addSample(r.job.Edge.Rule, result.Duration)
	if result.IsCached {
		r.explainRun(ctx, "cache hit")
	} else {
		r.explainRun(ctx, "it ran on %s, because %s", call.Node, cmp.Or(r.command.UncachedReason, call.getText("reason")))
	}
	return result, verification, nil
}

// newPriority ranks a command among those that wait for a node's CPU slots.
func newPriority(remainingDuration time.Duration) starlark.Value {
	return starlark.MakeInt(int(min(remainingDuration/time.Millisecond, 1<<30)))
}

// listInputs returns the paths that a run has used, and has neither written nor removed.
func listInputs(verification *userfiles.Verification) []string {
	isChanged, replacedPaths := make(map[string]bool, len(verification.Changes)), []string{}
	for _, change := range verification.Changes {
		if isChanged[change.Path] = true; change.Kind != pb.FileKind_FILE_KIND_DIRECTORY {
			replacedPaths = append(replacedPaths, change.Path)
		}
	}
	return slices.DeleteFunc(verification.UsedPaths, func(used string) bool {
		return isChanged[used] || slices.ContainsFunc(replacedPaths, func(replaced string) bool { return filetree.IsWithin(used, replaced) })
	})
}
