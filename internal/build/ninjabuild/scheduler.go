package ninjabuild

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"allstop/internal/language/ninja"
)

// taskProgress is the scheduler's part of a task. A task is released once its dependents may start on the pool, and
// finished once its outputs, and those of all that it needs, are on disk and logged.
type taskProgress struct {
	// unreleasedCount and unfinishedCount count producers.
	unreleasedCount, unfinishedCount int
	isReleased, isFinished           bool
	// isAbandoned is set once the task, or one that it needs, has ended without its outputs.
	isAbandoned bool
	// isWaiting is set while a job of LocalQueue, or one that is queued again, waits for its producers to finish.
	isWaiting, hasSlot bool
	queue              Queue
	priority           int64
	// run is set once a task with a command is ready.
	run *jobRun
}

func (t *task) countProducer(producer *task) {
	if !producer.isReleased || producer.isAbandoned {
		t.unreleasedCount++
	}
	if !producer.isFinished {
		t.unfinishedCount++
	}
}

type eventKind int

const (
	eventReleased eventKind = iota
	eventSwitched
	eventRequeued
	eventReturned
)

// event is what the goroutine of a job tells the scheduler.
type event struct {
	task *task
	kind eventKind
}

// scheduler runs one plan. Only the goroutine of runPlan uses it, apart from events and examineResult.
type scheduler struct {
	*scan
	queues
	isRegeneration bool
	// followsNinjaOrder selects Ninja's order of ready edges, on which a manifest with missing dependencies may rely.
	followsNinjaOrder bool
	lastTicket        *startTicket
	clock             *fileClock
	versions          versionCache
	removals          *removalLog
	// jobContext ends when the plan is aborted.
	jobContext context.Context
	// events is received from until all jobs have returned.
	events chan event
	// activeCount is the number of calls of RunJob whose return has not been handled.
	activeCount int
	// unreleased has the ready tasks that have neither released their dependents nor ended. drained is Plan.Drained, until it closes.
	unreleased map[*task]bool
	drained    chan struct{}
	// switching has the jobs that wait in SwitchToLocal or Requeue.
	switching map[*task]bool
	failure   FailureError
	// unhandled has the jobs that have returned too late to be logged within the plan.
	unhandled []*task
}

// runPlan runs the tasks of s. It returns the plan's outcome and, if that is nil, a new scan.
func (b *build) runPlan(ctx context.Context, s *scan, isRegeneration bool) (*scan, error) {
	if err := b.logs.prepareBuildLog(); err != nil {
		return nil, &InputError{error: err}
	}
	clock, err := b.openFileClock()
	if err != nil {
		return nil, &InputError{error: err}
	}
	defer clock.Close()
	startTime := clock.readTime()
	computePriorities(s.tasks)
	drained := make(chan struct{})
	if err := b.beginPlan(ctx, s, isRegeneration, clock, drained); ctx.Err() != nil && err != nil {
		return nil, ErrInterrupted
	} else if err != nil {
		return nil, err
	}
	jobContext, cancelJobs := context.WithCancelCause(ctx)
	defer cancelJobs(nil)
	r := &scheduler{
		removals: newRemovalLog(), scan: s, isRegeneration: isRegeneration, clock: clock, jobContext: jobContext, events: make(chan event, 3*len(b.graph.Edges)), switching: map[*task]bool{}}
	r.unreleased, r.drained = map[*task]bool{}, drained
	r.queues = queues{pools: map[*ninja.Pool]*poolState{}, local: b.openLocalSlots(), jobLimit: b.JobCount, getRemoteCapacity: b.executor.GetRemoteCapacity}
	defer r.local.Close()
	r.followsNinjaOrder = b.runsLocally()
	outcome := r.runTasks(ctx)
	// ctx is done before its children are, and the cause selects the signal for the commands.
	cancelJobs(context.Cause(ctx))
	for r.activeCount > 0 {
		if e := <-r.events; e.kind == eventReturned {
			r.activeCount, r.unhandled = r.activeCount-1, append(r.unhandled, e.task)
		}
	}
	if ctx.Err() != nil && outcome != nil {
		outcome = ErrInterrupted
	}
	endErr := b.executor.EndPlan(context.WithoutCancel(ctx), outcome)
	removals := r.listRemovals()
	err = errors.Join(r.finalizePlan(), b.logs.prepareBuildLog())
	next := b.newScan()
	if err := errors.Join(err, next.compareRuns(s.describeActivity(startTime.UnixNano(), removals))); err != nil {
		b.printer.printWarning(err.Error())
	}
	b.printer.endPlan()
	return next, cmp.Or(outcome, endErr)
}

func (b *build) runsLocally() bool {
	_, isLocal := b.executor.(*LocalExecutor)
	return isLocal || b.IsDryRun
}

func (b *build) beginPlan(ctx context.Context, s *scan, isRegeneration bool, clock *fileClock, drained <-chan struct{}) error {
	plan := &Plan{Directory: b.files.path, Graph: b.graph, IsRegeneration: isRegeneration, Environment: b.environment, ReadFileClock: clock.readTime, Drained: drained}
	if !b.runsLocally() {
		plan.Edges = s.describeTasks()
	}
	err := b.executor.BeginPlan(ctx, plan)
	if errors.Is(err, ErrUnavailable) && ctx.Err() == nil {
		b.printer.printWarning(err.Error() + "; building on this machine")
		b.executor = b.newLocalExecutor()
		return b.executor.BeginPlan(ctx, plan)
	}
	return err
}

// runTasks returns when no job is active and none can start, or when the plan is aborted.
func (r *scheduler) runTasks(ctx context.Context) error {
	r.hasBegun = true
	r.printer.beginPlan(r.logs.build.Version)
	for _, t := range r.tasks {
		if t.HasCommand {
			r.printer.countEdge(t.Duration, true)
		}
	}
	if err := cmp.Or(r.writeCheckpoint(planMarker), r.advanceTasks(r.tasks)); err != nil {
		return &InputError{error: err, IsDuringPlan: true}
	}
	for {
		// Pending events come first, so that no job starts after the failure that reaches the limit.
		if len(r.events) == 0 {
			if t := r.selectTask(); t != nil {
				if err := r.runEffect(ctx, func() error { return r.startJob(t) }); err != nil {
					return err
				}
				continue
			}
			if r.activeCount == 0 {
				return r.getOutcome()
			}
			if r.drained != nil && r.isDrained() {
				close(r.drained)
				r.drained = nil
			}
		}
		select {
		case <-ctx.Done():
			return ErrInterrupted
		case e := <-r.events:
			if err := r.handleEvent(ctx, e); err != nil {
				return err
			}
		}
	}
}

func (r *scheduler) isDrained() bool {
	for t := range r.unreleased {
		if !r.hasReachedFailureLimit() || t.run != nil && !t.run.startTime.IsZero() {
			return false
		}
		delete(r.unreleased, t)
	}
	return true
}

// selectTask returns the next task to start, or nil.
func (r *scheduler) selectTask() *task {
	if r.hasReachedFailureLimit() {
		for t := range r.switching {
			r.refuseSlot(t)
		}
		return nil
	}
	t := r.popTask()
	for ; t != nil && t.isAbandoned; t = r.popTask() {
		r.releaseSlots(t)
	}
	return t
}

// refuseSlot ends the wait of a job in SwitchToLocal or Requeue.
func (r *scheduler) refuseSlot(t *task) {
	t.run.switched <- ErrNotStarted
	delete(r.switching, t)
}

// abandonTask ends the waits for t, whose outputs will not exist. Other tasks go on, as far as the failure limit allows.
func (r *scheduler) abandonTask(t *task) {
	if t.isAbandoned {
		return
	}
	if t.isAbandoned = true; t.run != nil {
		close(t.run.abandoned)
	}
	if delete(r.unreleased, t); r.switching[t] {
		r.refuseSlot(t)
	}
	for _, dependent := range t.dependents {
		r.abandonTask(dependent)
	}
}

func (r *scheduler) hasReachedFailureLimit() bool {
	return r.FailureLimit > 0 && len(r.failure.Outputs) >= r.FailureLimit
}

func (r *scheduler) getOutcome() error {
	switch {
	case len(r.failure.Outputs) == 0:
		if index := slices.IndexFunc(r.tasks, func(t *task) bool { return !t.isFinished }); index >= 0 {
			return fmt.Errorf("the plan has ended without a failure, but %s has not finished", r.tasks[index].GetName())
		}
		return nil
	case !r.hasReachedFailureLimit():
		r.failure.Reason = "cannot make progress due to previous errors"
	case r.FailureLimit == 1:
		r.failure.Reason = "subcommand failed"
	default:
		r.failure.Reason = "subcommands failed"
	}
	return &r.failure
}

// runEffect returns an error of effect as an *InputError.
func (r *scheduler) runEffect(ctx context.Context, effect func() error) error {
	if ctx.Err() != nil {
		return ErrInterrupted
	}
	var effectErr error
	if err := r.executor.RunEffect(ctx, func() { effectErr = effect() }); err != nil || effectErr == nil {
		return err
	}
	return &InputError{error: effectErr, IsDuringPlan: true}
}

func (r *scheduler) handleEvent(ctx context.Context, e event) error {
	t := e.task
	r.releaseSlots(t)
	switch e.kind {
	case eventReleased:
		if !t.run.job.HoldsDependents {
			delete(r.unreleased, t)
			return r.releaseTask(t)
		}
		return nil
	case eventSwitched, eventRequeued:
		if r.switching[t] = true; e.kind == eventSwitched {
			t.queue = LocalQueue
		}
		if t.isAbandoned {
			r.refuseSlot(t)
		} else {
			r.enqueueTask(t)
		}
		return nil
	case eventReturned:
	}
	r.activeCount--
	delete(r.unreleased, t)
	if err := r.handleReturn(ctx, t); err != nil || t.isFinished {
		return err
	}
	r.abandonTask(t)
	return nil
}

func (r *scheduler) handleReturn(ctx context.Context, t *task) error {
	if errors.Is(t.run.err, ErrNotStarted) {
		r.printer.withdrawEdge()
		return nil
	}
	r.unhandled = append(r.unhandled, t)
	if t.run.err != nil {
		return t.run.err
	}
	return r.runEffect(ctx, func() error {
		r.unhandled = nil
		if err := r.finishJob(t); err != nil || t.run.result.ExitCode != 0 {
			return err
		}
		return r.finishTask(t)
	})
}

func (r *scheduler) writesDyndepFile(t *task) bool {
	return len(r.dyndepUsers) > 0 && slices.ContainsFunc(t.Outputs, func(output *ninja.Node) bool { return r.dyndepUsers[output] != nil })
}

func (r *scheduler) advanceTasks(tasks []*task) error {
	for _, t := range tasks {
		if err := r.advanceTask(t); err != nil {
			return err
		}
	}
	return nil
}

// advanceTask takes t as far as its producers allow.
func (r *scheduler) advanceTask(t *task) error {
	switch {
	case t.isFinished || t.isAbandoned || t.unreleasedCount > 0:
	case t.HasCommand && t.run == nil:
		t.run, r.unreleased[t] = r.newJobRun(t), true
		t.queue = r.executor.ChooseQueue(&t.run.job)
		r.enqueueTask(t)
	case t.HasCommand && t.unfinishedCount == 0:
		if t.run.markPrerequisitesFinished(); t.isWaiting {
			r.enqueueTask(t)
		}
	case t.HasCommand:
	case t.unfinishedCount == 0:
		return r.finishTask(t)
	case !r.writesDyndepFile(t):
		return r.releaseTask(t)
	case !r.unreleased[t]:
		// Its dependents need the dyndep file, which is loaded once the task has finished.
		r.unreleased[t] = true
		r.executor.ExpediteJobs(listPrerequisites(t))
	}
	return nil
}

func (r *scheduler) enqueueTask(t *task) {
	if t.isWaiting = (t.queue == LocalQueue || r.switching[t]) && t.unfinishedCount > 0; t.isWaiting {
		return
	}
	// Ninja 1.11 starts ready edges in the order of the manifest, and later versions by depth.
	if !r.followsNinjaOrder {
		t.priority = int64(t.CriticalPath)
	} else if r.logs.build.Version > ninja.OldestLogVersion {
		t.priority = int64(t.depth)
	}
	r.pushTask(t)
}

func (r *scheduler) releaseTask(t *task) error {
	if t.isReleased || t.isAbandoned {
		return nil
	}
	t.isReleased = true
	for _, dependent := range t.dependents {
		dependent.unreleasedCount--
	}
	return r.advanceTasks(t.dependents)
}

func (r *scheduler) finishTask(t *task) error {
	for _, dependent := range t.dependents {
		if dependent.unfinishedCount--; !t.isReleased {
			dependent.unreleasedCount--
		}
	}
	t.isReleased, t.isFinished, r.edges[t.Index].isPending = true, true, false
	delete(r.unreleased, t)
	var added []*task
	for _, output := range t.Outputs {
		if r.dyndepUsers[output] != nil {
			tasks, err := r.extendPlan(t, output)
			if added = append(added, tasks...); err != nil {
				return err
			}
		}
	}
	return cmp.Or(r.advanceTasks(added), r.advanceTasks(t.dependents))
}

// listPrerequisites implements Job.ListPrerequisites.
func listPrerequisites(t *task) (jobs []*Job) {
	isVisited := map[*task]bool{}
	for pending := slices.Clone(t.producers); t.unfinishedCount > 0 && len(pending) > 0; pending = pending[1:] {
		if producer := pending[0]; !producer.isFinished && !isVisited[producer] {
			if isVisited[producer] = true; producer.run != nil {
				jobs = append(jobs, &producer.run.job)
			} else {
				pending = append(pending, producer.producers...)
			}
		}
	}
	return jobs
}
