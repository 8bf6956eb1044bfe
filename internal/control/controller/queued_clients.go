package controller

import (
	"context"
	"maps"
	"sync"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/control/coordinator"
	"allstop/internal/control/presence"
	"allstop/internal/net/transport"
)

// queuedClients follows the clients of the queued builds that are assigned to this controller. Each tracker passes to the coordinator
// of its term. The zero value is ready for concurrent use.
type queuedClients struct {
	mutex    sync.Mutex
	trackers map[buildTerm]*presence.Tracker
}

type buildTerm struct {
	build ids.Build
	term  ids.Term
}

// getTracker returns nil if the build outlives its client.
func (q *queuedClients) getTracker(record *pb.BuildRecord, maxSilence time.Duration) *presence.Tracker {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	key := buildTerm{record.Id, record.Term}
	if q.trackers == nil {
		q.trackers = map[buildTerm]*presence.Tracker{}
	}
	if q.trackers[key] == nil {
		q.trackers[key] = coordinator.NewQueuedPresence(record, maxSilence)
	}
	return q.trackers[key]
}

func (q *queuedClients) deleteTrackers(isObsolete func(buildTerm) bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	maps.DeleteFunc(q.trackers, func(key buildTerm, _ *presence.Tracker) bool { return isObsolete(key) })
}

// trackQueuedClient is Coordinator.TrackClientConnection for a queued build.
func (c *controller) trackQueuedClient(ctx context.Context, record *pb.BuildRecord) (recordEnd func()) {
	tracker := c.queuedClients.getTracker(record, c.config.MaxClientSilence)
	if tracker == nil {
		return func() {}
	}
	recordConnectionEnd := tracker.AddConnection()
	return func() { recordConnectionEnd(transport.GetCallerSilence(ctx), time.Now()) }
}

// recordQueuedSuspension is Coordinator.RecordSuspension for a queued build.
func (c *controller) recordQueuedSuspension(access buildAccess) {
	if tracker := c.queuedClients.getTracker(access.record, c.config.MaxClientSilence); tracker != nil && access.user.Name == access.record.Owner {
		tracker.RecordSuspension(time.Now())
	}
}

// planClientAbsences cancels the queued builds whose clients have been absent for too long, and saves the absences of the others.
func (c *controller) planClientAbsences() (commands []*pb.PoolCommand) {
	c.queuedClients.deleteTrackers(func(key buildTerm) bool {
		record, _ := c.state.FindBuild(key.build)
		return record.GetTerm() != key.term || record.End != nil
	})
	for _, record := range c.state.ListUnendedBuilds() {
		if !record.Queued || record.Coordinator != c.name {
			continue
		}
		tracker := c.queuedClients.getTracker(record, c.config.MaxClientSilence)
		if tracker == nil {
			continue
		}
		if reason := tracker.CheckExpiry(time.Now()); reason != "" {
			cancellation := &pb.QueuedBuildCancellation{Build: record.Id, Error: coordinator.DescribeClientLoss(reason)}
			commands = append(commands, &pb.PoolCommand{Kind: &pb.PoolCommand_CancelQueuedBuild{CancelQueuedBuild: cancellation}})
		} else if absence := tracker.TakeAbsenceChange(time.Now()); absence != nil {
			update := &pb.BuildUpdate{Build: record.Id, Term: record.Term, ClientAbsence: absence}
			commands = append(commands, &pb.PoolCommand{Kind: &pb.PoolCommand_UpdateBuild{UpdateBuild: update}})
		}
	}
	return commands
}
