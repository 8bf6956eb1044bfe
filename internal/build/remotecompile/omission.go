package remotecompile

import (
	"context"
	"regexp"
	"slices"
	"sync"

	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/build/ninjabuild"
	"allstop/internal/build/poolsession"
)

// omission implements Config.DownloadsTargetsOnly in three phases. It is safe for concurrent use.
//
//  1. An accepted job stays idle, because a command on the client may yet need its outputs.
//  2. Once all jobs are idle and no other can start, the omission is decided. The jobs settle in the order of the graph, and
//     the requested ones install their outputs.
//  3. Once all have settled, the omission is final, and the others end without a download.
//
// A repetition of an accepted job needs its inputs, and repeats its dependents. It cancels the omission, so that all is downloaded.
type omission struct {
	// isRequested has the targets, and the edges that phony ones among them stand for.
	isRequested map[*ninjabuild.PlannedEdge]bool
	// drained is that of the plan.
	drained <-chan struct{}

	mutex sync.Mutex
	// busyCount counts the calls of RunJob that are not idle, and unsettledCount those whose job has not settled.
	busyCount, unsettledCount int
	// At most one of final and cancelled closes.
	decided, final, cancelled chan struct{}
}

func newOmission(plan *ninjabuild.Plan) *omission {
	o := &omission{
		isRequested: map[*ninjabuild.PlannedEdge]bool{}, drained: plan.Drained,
		decided: make(chan struct{}), final: make(chan struct{}), cancelled: make(chan struct{}),
	}
	for index := len(plan.Edges) - 1; index >= 0; index-- {
		edge := plan.Edges[index]
		if o.isRequested[edge] = o.isRequested[edge] || edge.IsTarget; o.isRequested[edge] && edge.IsPhony() {
			for _, producer := range edge.Producers {
				o.isRequested[producer] = true
			}
		}
	}
	return o
}

// changeCounts adds to busyCount and unsettledCount, and begins the phase that follows from them.
func (o *omission) changeCounts(busyChange, unsettledChange int) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.busyCount, o.unsettledCount = o.busyCount+busyChange, o.unsettledCount+unsettledChange
	if o.busyCount == 0 && wakeup.IsClosed(o.drained) && !wakeup.IsClosed(o.decided) {
		close(o.decided)
	}
	if o.unsettledCount == 0 && wakeup.IsClosed(o.decided) && !wakeup.IsClosed(o.final) && !wakeup.IsClosed(o.cancelled) {
		close(o.final)
	}
}

// cancelOmission does nothing for a nil omission.
func (o *omission) cancelOmission() {
	if o == nil {
		return
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if !wakeup.IsClosed(o.final) && !wakeup.IsClosed(o.cancelled) {
		close(o.cancelled)
	}
}

// thinArchivePattern matches a command that writes an archive with only the paths of its members.
var thinArchivePattern = regexp.MustCompile(`\bar(-[\d.]+)?["']?(\s+-?[a-zA-Z]+)*\s+-?[a-zA-Z]*T[a-zA-Z]*\s|\s--thin\s`)

// cancelForReferences cancels the omission, which may be nil, if r is requested, and changes has a link or a thin archive. Those need other outputs.
func (o *omission) cancelForReferences(r *jobRun, changes []*pb.FileFact) {
	isLink := func(change *pb.FileFact) bool { return change.Kind == pb.FileKind_FILE_KIND_LINK }
	if o != nil && o.isRequested[r.planned] && (slices.ContainsFunc(changes, isLink) || thinArchivePattern.MatchString(r.job.Command)) {
		o.cancelOmission()
	}
}

// trackJob counts r until RunJob calls endJob. It does nothing for a nil omission.
func (o *omission) trackJob(r *jobRun) (endJob func()) {
	if o == nil {
		return func() {}
	}
	o.changeCounts(1, 1)
	return func() {
		o.settleJob(r)
		o.changeCounts(-1, 0)
	}
}

func (o *omission) settleJob(r *jobRun) {
	if !wakeup.IsClosed(r.settled) {
		close(r.settled)
		o.changeCounts(0, -1)
	}
}

// monitorPlan returns when ctx ends, at the latest.
func (o *omission) monitorPlan(ctx context.Context) {
	select {
	case <-o.drained:
		o.changeCounts(0, 0)
	case <-ctx.Done():
	}
}

// ExpediteJobs implements ninjabuild.Executor.
func (b *ninjaBuild) ExpediteJobs(jobs []*ninjabuild.Job) {
	for _, job := range jobs {
		b.runMutex.Lock()
		r := b.runs[job]
		b.runMutex.Unlock()
		if r != nil && r.Downloads.ExpediteDownloads() {
			r.expeditePrerequisites()
		}
	}
}

// omitOutputs takes the accepted run through the phases of the omission. It returns false if the outputs must be installed as without one.
func (r *jobRun) omitOutputs(ctx context.Context, run *poolsession.NodeRun, isOutput map[string]bool, result *ninjabuild.Result) (isFinished bool, err error) {
	o := r.build.omission
	r.FinishThread(r.formatLog(result.Output))
	isRequested, isNeeded := o.isRequested[r.planned], false
	if isRequested {
		err = run.InstallAcceptedChanges(ctx, isOutput, func(ctx context.Context) (err error) {
			if isNeeded, err = r.waitForDecision(ctx); isNeeded {
				return r.waitForInstalledInputs(ctx, run)
			}
			return err
		})
	} else {
		isNeeded, err = r.waitForDecision(ctx)
	}
	if err != nil || isNeeded {
		return isRequested, err
	}
	o.settleJob(r)
	if isNeeded, err = r.waitForDemand(ctx, o.final); err != nil || isNeeded && !isRequested {
		return false, err
	}
	result.IsOmitted = !isRequested
	return true, r.waitForInstalledInputs(ctx, run)
}

// waitForDecision is waitForDemand until the omission is decided, and the prerequisites of r have settled.
func (r *jobRun) waitForDecision(ctx context.Context) (isNeeded bool, err error) {
	o := r.build.omission
	o.changeCounts(-1, 0)
	defer o.changeCounts(1, 0)
	isNeeded, err = r.waitForDemand(ctx, o.decided)
	for _, prerequisite := range r.listPrerequisites() {
		if !isNeeded && err == nil {
			isNeeded, err = r.waitForDemand(ctx, prerequisite.settled)
		}
	}
	return isNeeded, err
}

// waitForDemand reports whether the outputs of r are needed on the disk. It returns false once end has closed.
func (r *jobRun) waitForDemand(ctx context.Context, end <-chan struct{}) (isNeeded bool, err error) {
	urgent, cancelled := r.Downloads.GetUrgentChannel(), r.build.omission.cancelled
	select {
	case <-urgent:
	case <-cancelled:
	case <-end:
	case <-ctx.Done():
		return false, ctx.Err()
	}
	if wakeup.IsClosed(urgent) {
		r.expeditePrerequisites()
		return true, nil
	}
	return wakeup.IsClosed(cancelled), nil
}
