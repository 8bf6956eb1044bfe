package ninjabuild

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"allstop/internal/language/ninja"
)

// examineResult reads what a command has left. It runs on the goroutine of the job, so it uses neither the graph nor the scan.
func (r *scheduler) examineResult(run *jobRun) {
	job, result := &run.job, run.result
	var err error
	switch job.Edge.GetVariable("deps") {
	case "msvc":
		run.discovered, result.Output = ninja.ExtractIncludes(string(result.Output), job.Edge.GetVariable("msvc_deps_prefix"))
	case "gcc":
		run.discovered, err = r.readDepfile(job.Depfile)
	default:
		if job.Depfile != "" {
			run.discovered, _ = r.readDepfile(job.Depfile) // The next scan reports a depfile that is invalid.
		}
	}
	if r.Tracker != nil {
		r.Tracker.HandleDiscoveredInputs(run.discovered)
	}
	if result.ExitCode != 0 {
		return
	}
	if err != nil {
		if len(result.Output) > 0 {
			result.Output = append(result.Output, '\n')
		}
		result.ExitCode, result.Output = 1, append(result.Output, err.Error()...)
		return
	}
	for _, output := range job.Outputs {
		run.statuses = append(run.statuses, r.files.statFile(output))
	}
	if run.isScript {
		return
	}
	if !run.isObserved && len(run.discovered) > 0 {
		command, parser := job.Command+" "+job.ResponseFileContent, includePathParser{files: r.files, environment: r.environment}
		run.includeDirectories = parser.listDirectories(command)
		run.encodedIncludePath = encodeIncludePath(command, run.includeDirectories)
	}
	for index := 0; index < len(run.discovered) && result.IsRemote; index++ {
		if name := run.discovered[index]; slices.Contains(run.writtenPaths, ninja.ResolvePath(r.files.path, name)) {
			run.createdInputTime = max(run.createdInputTime, r.files.statFile(name).time)
		}
	}
	run.outputs, run.versions = r.files.listOutputs(job, result.Changes), r.versions.listVersions(r.files, run)
}

// finishObservation follows Executor.RunJob, whatever its outcome, on the goroutine of the job.
func (r *scheduler) finishObservation(run *jobRun) {
	result := cmp.Or(run.result, &Result{})
	run.isObserved, run.endFileTime = result.IsRemote, r.clock.readTime().UnixNano()
	if observer, isSet := run.job.Observer.(*recorder); isSet {
		run.isObserved, run.job.Observer = observer.fillResult(result), nil
		run.awaitsObservation = !run.isObserved
	} else if observer, isSet := run.job.Observer.(*cacheRecorder); isSet {
		run.awaitsObservation, run.job.Observer = !observer.fillResult(result), nil
	}
	for _, output := range run.job.Outputs {
		run.writtenPaths = append(run.writtenPaths, ninja.ResolvePath(r.files.path, output))
	}
	for _, change := range result.Changes {
		run.writtenPaths = append(run.writtenPaths, change.Path)
	}
}

// readDepfile takes a missing file for an empty one.
func (r *scheduler) readDepfile(file string) ([]string, error) {
	if file == "" {
		return nil, errors.New("edge with deps=gcc but no depfile makes no sense")
	}
	text, err := r.files.readText(file, nil)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	depfile, err := ninja.ParseDepfile(file, text)
	if err != nil {
		return nil, err
	}
	return depfile.Inputs, nil
}

// finishJob prints the result of a job, and logs it if it has succeeded.
func (r *scheduler) finishJob(t *task) error {
	run, job := t.run, &t.run.job
	r.endScript(run)
	r.printer.finishEdge(job, run.result, t.Duration)
	defer run.discardResult()
	if !r.IsDryRun && !r.KeepsDepfiles && job.Depfile != "" && t.GetVariable("deps") == "gcc" {
		if err := r.files.removeFile(job.Depfile); err != nil {
			return err
		}
	}
	if run.result.ExitCode != 0 {
		r.failure.Outputs, r.failure.ExitCode = append(r.failure.Outputs, t.GetName()), run.result.ExitCode
		return nil
	}
	if !r.isRegeneration {
		if r.summary.EdgeCount++; run.result.IsCached {
			r.summary.CachedCount++
		}
	}
	if r.IsDryRun {
		return nil
	}
	if job.ResponseFile != "" && !r.KeepsResponseFiles {
		_ = r.files.removeFile(job.ResponseFile) // As in Ninja, a response file that stays is no failure.
	}
	if run.result.IsOmitted {
		return nil
	}
	isUnchanged := false
	for index, output := range t.Outputs {
		if state := r.getNode(output); job.IsRestat && state.status.time == run.statuses[index].time {
			state.isDirty, isUnchanged = false, true
		}
	}
	if isUnchanged {
		r.cleanDependents(t)
	}
	if err := r.logJob(t, isUnchanged); err != nil {
		return fmt.Errorf("logging %s: %w", t.GetName(), err)
	}
	return nil
}

// discardResult frees the memory that only the logs and the printer needed.
func (r *jobRun) discardResult() {
	r.result, r.discovered, r.outputs, r.versions = &Result{ExitCode: r.result.ExitCode}, nil, nil, nil
	r.includeDirectories, r.encodedIncludePath, r.sources, r.isGeneratedInput = nil, nil, nil, nil
	r.job.Command, r.job.ResponseFileContent, r.job.Argv, r.job.Inputs, r.job.OrderOnlyInputs, r.job.DiscoveredInputs = "", "", nil, nil, nil, nil
}

// logJob writes .ninja_log last, so that the edge is out of date if the process is killed before all is written.
func (r *scheduler) logJob(t *task, isUnchanged bool) error {
	run := t.run
	if err := r.logs.prepareBuildLog(); err != nil {
		return err
	}
	duration := run.endTime.Sub(run.startTime)
	if run.result.IsCached {
		duration = t.Duration
	}
	if run.result.Duration > 0 {
		duration = run.result.Duration
	}
	startMs := int32(run.startTime.Sub(r.startTime).Milliseconds())
	entry := ninja.LogEntry{
		StartMs: startMs, EndMs: startMs + int32(duration.Milliseconds()),
		TimeNs: r.computeLogTime(t, isUnchanged), CommandHash: ninja.HashCommand(t.Edge, r.logs.build.Version),
	}
	record := r.newRun(t.Edge, entry, run.statuses[0], run.outputs, append(run.versions, r.listListingVersions(run)...))
	record.IncludePath, record.InputTimeNs = run.encodedIncludePath, run.getInputTime()
	record.AwaitsObservation = run.awaitsObservation
	if record.IsObserved = run.isObserved; run.isObserved {
		record.Directory = []byte(r.files.path)
	}
	if err := r.state.appendRuns(record); err != nil {
		return err
	}
	if t.HasVariable("deps") {
		if err := r.logs.addDeps(t.Outputs, run.statuses, run.discovered); err != nil {
			return err
		}
	}
	return r.logs.addEntries(t.Outputs, entry)
}

// computeLogTime returns the time that the Ninja of the log's version would record. Ninja 1.11 does not know when a
// command has started, but for a remote one only that time keeps an edit during the download from being hidden.
func (r *scheduler) computeLogTime(t *task, isUnchanged bool) (timeNs int64) {
	run := t.run
	usesStartTime := r.logs.build.Version > ninja.OldestLogVersion || run.result.IsRemote
	if usesStartTime {
		timeNs = run.getInputTime()
		if isUnchanged || r.logs.build.Version > ninja.OldestLogVersion && !run.job.IsRestat && !t.HasVariable("generator") {
			return timeNs
		}
		if run.result.IsRemote {
			return max(timeNs, run.createdInputTime)
		}
	}
	if !isUnchanged {
		for _, status := range run.statuses {
			timeNs = max(timeNs, status.time)
		}
		return timeNs
	}
	lists := r.listInputs(t.Edge)
	for _, input := range slices.Concat(lists[:orderOnlyIndex]...) {
		timeNs = max(timeNs, r.files.statFile(input.Path).time)
	}
	if timeNs != 0 && run.job.Depfile != "" && !t.HasVariable("deps") {
		timeNs = max(timeNs, r.files.statFile(run.job.Depfile).time)
	}
	return timeNs
}

// InterruptedCommandError wraps an error of Executor.RunJob if the command has started on this machine, and has not run to its end.
// Its outputs may be incomplete. After any other error, they are left as they are.
type InterruptedCommandError struct{ Cause error }

func (e *InterruptedCommandError) Error() string { return e.Cause.Error() }

func (e *InterruptedCommandError) Unwrap() error { return e.Cause }

func (r *jobRun) hasInterruptedCommand() bool {
	_, isInterrupted := errors.AsType[*InterruptedCommandError](r.err)
	return isInterrupted || r.result != nil && r.result.ExitCode == exitInterrupted
}

// finalizePlan follows the end of a plan. It logs the jobs that have succeeded while the plan was aborted, and removes what
// interrupted commands have written, as Ninja does.
func (r *scheduler) finalizePlan() error {
	if r.IsDryRun {
		return nil
	}
	var errs []error
	for _, t := range r.unhandled {
		job := &t.run.job
		if t.run.err == nil {
			errs = append(errs, r.finishJob(t))
			continue
		}
		if !t.run.hasInterruptedCommand() {
			continue // The edge stays out of date, because startJob has invalidated its log entries.
		}
		// A command may have replaced its depfile, which alone knew that the old outputs are out of date.
		hasDepfile := job.Depfile != ""
		for _, output := range t.Outputs {
			if status := r.files.statFile(output.Path); status.kind != kindDirectory && (hasDepfile || status.time != r.getNode(output).status.time) {
				errs = append(errs, r.files.removeFile(output.Path))
			}
		}
		if hasDepfile {
			errs = append(errs, r.files.removeFile(job.Depfile))
		}
	}
	r.clock.waitForTick()
	return errors.Join(errs...)
}
