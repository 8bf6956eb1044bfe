package ninjabuild

import (
	"context"
	"os"
	"slices"
	"time"

	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/language/ninja"
)

// jobRun is the run of a task's command.
type jobRun struct {
	job Job
	// prerequisitesFinished closes once all edges that the job needs are on disk and logged.
	prerequisitesFinished chan struct{}
	// abandoned closes once an edge that the job needs has ended without its outputs.
	abandoned chan struct{}
	// switched ends Job.SwitchToLocal and Job.Requeue.
	switched chan error
	// startTime and endTime are by the clock of this process.
	startTime, endTime time.Time
	// isScript is set by prepareLocalCommand.
	isScript bool
	// sources are the declared inputs that no edge generates, and isGeneratedInput has the absolute paths of the others.
	sources          []string
	isGeneratedInput map[string]bool

	// The goroutine of the job sets the rest before it sends eventReturned.
	result *Result
	err    error
	// endFileTime is endTime by the clock of the file system.
	endFileTime int64
	// isObserved is set if result has all paths of the command.
	isObserved bool
	// awaitsObservation is set if the host has refused to observe the command.
	awaitsObservation bool
	// writtenPaths are the absolute paths of the outputs and of the reported changes.
	writtenPaths []string
	// statuses is parallel to the outputs.
	statuses   []fileStatus
	discovered []string
	outputs    []*pb.NinjaOutput
	versions   []pathVersion
	// createdInputTime is the latest modification time of the discovered inputs that a remote command has written, or 0.
	createdInputTime int64
	// includeDirectories is the include path of a local command with a depfile, and encodedIncludePath is as in pb.NinjaRun.
	includeDirectories []string
	encodedIncludePath []byte
}

func (r *jobRun) markPrerequisitesFinished() {
	if !wakeup.IsClosed(r.prerequisitesFinished) {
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
	run := &jobRun{prerequisitesFinished: make(chan struct{}), abandoned: make(chan struct{}), job: Job{
		Edge: t.Edge, Outputs: ninja.ListPaths(t.Outputs),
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
		case <-run.abandoned:
			return ErrNotStarted
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	waitInQueue := func(ctx context.Context, kind eventKind) error {
		r.events <- event{t, kind}
		select {
		case err := <-run.switched:
			job.StartTime = r.clock.readTime()
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	job.SwitchToLocal = func(ctx context.Context) error { return waitInQueue(ctx, eventSwitched) }
	job.Requeue = func(ctx context.Context) error { return waitInQueue(ctx, eventRequeued) }
	return run
}

// startJob starts a task that has its slots, or resumes one that has waited in a queue again.
func (r *scheduler) startJob(t *task) error {
	run, job := t.run, &t.run.job
	if run.startTime.IsZero() {
		// Nearly all edges of a large plan are ready at once, and their commands would be most of the heap.
		job.Command = t.GetVariable("command")
	}
	if t.queue == LocalQueue && !r.IsDryRun {
		if err := r.prepareLocalCommand(t); err != nil {
			return err
		}
	}
	if run.startTime = time.Now(); r.switching[t] {
		// The installation of a prerequisite may have removed a directory of the job meanwhile.
		if err := r.prepareFiles(job); err != nil {
			return err
		}
		delete(r.switching, t)
		run.switched <- nil
		return nil
	}
	if r.Explains {
		r.printer.printExplanations(append(r.takeExplanations(), job.Reason)...)
	}
	r.printer.startEdge(job)
	if !r.IsDryRun {
		if err := r.preserveAlteredOutputs(t.Edge); err != nil {
			return err
		}
		if err := r.logs.invalidateEntries(t.Edge); err != nil {
			return err
		}
		if err := r.prepareFiles(job); err != nil {
			return err
		}
		job.StartTime = r.clock.readTime()
		run.sources, run.isGeneratedInput = r.splitInputs(t.Edge)
	}
	if r.runsLocally() {
		r.lastTicket = r.lastTicket.newSuccessor()
		job.ticket = r.lastTicket
	} else {
		job.DiscoveredInputs = ninja.ListPaths(r.edges[t.Index].discovered)
	}
	r.activeCount++
	go func() {
		run.result, run.err = r.executor.RunJob(r.jobContext, job)
		run.endTime = time.Now()
		if r.finishObservation(run); run.err == nil && run.result.ExitCode == exitInterrupted {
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
