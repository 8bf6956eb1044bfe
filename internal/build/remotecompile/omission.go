package remotecompile

import (
	"context"
	"sync"

	"allstop/internal/base/wakeup"
	"allstop/internal/build/ninjabuild"
)

// omission implements Config.DownloadsTargetsOnly. A job whose outputs were not requested stays idle after its acceptance, because
// a command on the client may yet need them. Once all jobs are idle and no other can start, they end without a download.
// It is safe for concurrent use.
type omission struct {
	// isRequested has the targets, and the edges that phony ones among them stand for.
	isRequested map[*ninjabuild.PlannedEdge]bool
	// drained is that of the plan.
	drained <-chan struct{}

	mutex sync.Mutex
	// busyCount counts the calls of RunJob that are not idle.
	busyCount int
	// decided closes once the idle jobs are to be omitted.
	decided chan struct{}
}

func newOmission(plan *ninjabuild.Plan) *omission {
	o := &omission{isRequested: map[*ninjabuild.PlannedEdge]bool{}, drained: plan.Drained, decided: make(chan struct{})}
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

// changeBusyCount does nothing for a nil omission.
func (o *omission) changeBusyCount(change int) {
	if o == nil {
		return
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.busyCount += change; o.busyCount == 0 && wakeup.IsClosed(o.drained) && !wakeup.IsClosed(o.decided) {
		close(o.decided)
	}
}

// monitorPlan returns when ctx ends, at the latest.
func (o *omission) monitorPlan(ctx context.Context) {
	select {
	case <-o.drained:
		o.changeBusyCount(0)
	case <-ctx.Done():
	}
}

// waitForDemand reports whether a job needs the outputs of r on the disk. Otherwise none ever will.
func (r *jobRun) waitForDemand(ctx context.Context) (isNeeded bool, err error) {
	o := r.build.omission
	o.changeBusyCount(-1)
	defer o.changeBusyCount(1)
	select {
	case <-r.Downloads.GetUrgentChannel():
		r.expeditePrerequisites()
		return true, nil
	case <-o.decided:
		return false, nil
	case <-ctx.Done():
		return false, ctx.Err()
	}
}
