package ninjabuild

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"time"

	"allstop/internal/base/pb"
	"allstop/internal/language/ninja"
)

// jobRun is the run of a task's command.
type jobRun struct {
	job Job
	// prerequisitesFinished is closed once they are.
	prerequisitesFinished chan struct{}
	// switched ends Job.SwitchToLocal.
	switched chan error
	// startTime and endTime are by the clock of this process.
	startTime, endTime time.Time
	// isWatched is parallel to the outputs, and set for those whose later alteration makes the edge out of date.
	isWatched []bool
	// inheritedPaths are those that an earlier run on the pool has used or missed, for a run that is not observed.
	inheritedPaths []string
	// generatedInputs has the absolute paths of the declared inputs that edges produce, if the run records versions.
	generatedInputs map[string]bool
	// createdInputs are the discovered inputs that the last run has written itself.
	createdInputs []string

	// The goroutine of the job sets the rest before it sends eventReturned.
	result *Result
	err    error
	// statuses is parallel to the outputs.
	statuses   []fileStatus
	discovered []string
	outputs    []*pb.NinjaOutput
	versions   []pathVersion
	// createdInputTime is the latest modification time of the discovered inputs that the command writes itself, or 0.
	createdInputTime int64
}

func (r *jobRun) markPrerequisitesFinished() {
	select {
	case <-r.prerequisitesFinished:
	default:
		close(r.prerequisitesFinished)
	}
}

// getInputTime returns the time until which the outputs reflect changes of inputs.
func (r *jobRun) getInputTime() int64 {
	if r.result.InputTime.IsZero() {
		return r.job.StartTime.UnixNano()
	}
	return r.result.InputTime.UnixNano()
}

func (r *scheduler) newJobRun(t *task) *jobRun {
	run := &jobRun{prerequisitesFinished: make(chan struct{}), job: Job{
		Edge: t.Edge, Command: t.GetVariable("command"), Outputs: ninja.ListPaths(t.Outputs),
		Depfile: t.GetPathVariable("depfile"), ResponseFile: t.GetPathVariable("rspfile"), ResponseFileContent: t.GetVariable("rspfile_content"),
		UsesConsole: t.UsesConsole(), IsRestat: t.IsRestat(), CriticalPath: t.CriticalPath, Reason: r.edges[t.Index].reason,
	}}
	if t.unfinishedCount == 0 {
		run.markPrerequisitesFinished()
	}
	if r.runsLocally() {
		return run
	}
	run.switched = make(chan error, 1)
	job := &run.job
	job.Inputs, job.OrderOnlyInputs = ninja.ListPaths(slices.Concat(t.Inputs, t.ImplicitInputs)), ninja.ListPaths(t.OrderOnlyInputs)
	job.HoldsDependents = job.IsRestat || r.writesDyndepFile(t)
	job.ListPrerequisites = func() []*Job { return listPrerequisites(t) }
	job.ReleaseDependents = func() { r.events <- event{t, eventReleased} }
	job.WaitForPrerequisites = func(ctx context.Context) error {
		select {
		case <-run.prerequisitesFinished:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	job.SwitchToLocal = func(ctx context.Context) error {
		r.events <- event{t, eventSwitched}
		select {
		case err := <-run.switched:
			job.StartTime = r.clock.readTime()
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return run
}

// startJob starts a task that has its slots, or resumes one that has switched to LocalQueue.
func (r *scheduler) startJob(t *task) error {
	run, job := t.run, &t.run.job
	if t.queue == LocalQueue {
		run.inheritedPaths = r.listObservedPaths(t.Edge)
	}
	if t.queue == RemoteQueue || len(run.inheritedPaths) > 0 {
		run.generatedInputs = r.listGeneratedInputs(t.Edge)
	}
	if run.startTime = time.Now(); r.switching[t] {
		delete(r.switching, t)
		run.switched <- nil
		return nil
	}
	if r.Explains {
		r.printer.printExplanations(append(r.takeNotes(), job.Reason)...)
	}
	r.printer.startEdge(job)
	if !r.IsDryRun {
		if err := r.prepareFiles(job); err != nil {
			return err
		}
		job.StartTime, run.isWatched, run.createdInputs = r.clock.readTime(), r.selectWatchedOutputs(t.Edge), r.listCreatedInputs(t.Edge)
	}
	if r.runsLocally() {
		r.lastTurn = r.lastTurn.newSuccessor()
		job.turn = r.lastTurn
	} else {
		job.DiscoveredInputs = ninja.ListPaths(r.edges[t.Index].discovered)
	}
	r.activeCount++
	go func() {
		run.result, run.err = r.executor.RunJob(r.jobContext, job)
		if run.endTime = time.Now(); run.err == nil && run.result.ExitCode == exitInterrupted {
			run.err = ErrInterrupted
		} else if run.err == nil && !r.IsDryRun && !run.result.IsOmitted {
			r.examineResult(run)
		}
		r.events <- event{t, eventReturned}
	}()
	return nil
}

func (r *scheduler) prepareFiles(job *Job) error {
	for _, name := range append([]string{job.Depfile}, job.Outputs...) {
		if err := r.files.createParent(name); err != nil {
			return err
		}
	}
	if job.ResponseFile == "" {
		return nil
	}
	return os.WriteFile(r.files.resolvePath(job.ResponseFile), []byte(job.ResponseFileContent), 0o666)
}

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
	for index, output := range job.Outputs {
		status := r.files.statLink(output)
		if run.isWatched[index] {
			run.outputs = r.files.appendWatchedFiles(run.outputs, output, status)
		}
		if status.kind == kindLink {
			status = r.files.statFile(output)
		}
		run.statuses = append(run.statuses, status)
	}
	run.outputs = r.files.appendCreatedInputs(run.outputs, run)
	run.versions = r.versions.listVersions(r.files, run)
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
	r.inheritedPaths, r.generatedInputs = nil, nil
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
	if err := r.recordRun(t, entry); err != nil {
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
		// A command may have replaced its depfile, which alone knew that the old outputs are out of date.
		hasDepfile := job.Depfile != "" && t.queue == LocalQueue && !r.switching[t]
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
	return errors.Join(append(errs, r.acceptChangesByJobs())...)
}

// fileClock reads the time of the file system from Ninja's lock file, which exists while a plan runs.
type fileClock struct{ file *os.File }

func (b *build) openFileClock() (clock *fileClock, err error) {
	clock = &fileClock{}
	if name := path.Join(b.graph.LogDirectory, ".ninja_lock"); !b.IsDryRun {
		if err = b.files.createParent(name); err == nil {
			clock.file, err = os.OpenFile(b.files.resolvePath(name), os.O_WRONLY|os.O_CREATE, 0o666)
		}
	}
	return clock, err
}

func (c *fileClock) readTime() time.Time {
	timeNs, err := touchFile(c.file)
	if err != nil {
		// A network file system loses the file when a nested Ninja removes it.
		return time.Now()
	}
	return time.Unix(0, timeNs)
}

// waitForTick returns once a write gets a later time than any before the call, unless the file system is too coarse for that.
func (c *fileClock) waitForTick() {
	for start, deadline := c.readTime(), time.Now().Add(timeResolution); !c.readTime().After(start) && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
}

func (c *fileClock) Close() {
	if c.file != nil {
		_ = c.file.Close()
		_ = os.Remove(c.file.Name())
	}
}
