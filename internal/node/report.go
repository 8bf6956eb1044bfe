package node

import (
	"time"

	"allstop/internal/node/executor"
	"allstop/internal/pb"
)

// sendPartialReport names the threads that have not stopped. A report cannot name a command without a thread, such as a
// regeneration. While one of those is unconfirmed, the node sends none, and so is unconfirmed as a whole.
func (b *build) sendPartialReport(pending *pendingReport) {
	unconfirmed := b.commands.ListUnconfirmed()
	ownerCount := 0
	for _, t := range b.threads {
		ownerCount += toCount(t.hasCommandIn(unconfirmed))
	}
	if ownerCount == len(unconfirmed) {
		pending.partial = true
		b.sendReport(pending)
	}
}

// sendReport describes the build's state at the cut to the coordinator.
func (b *build) sendReport(pending *pendingReport) {
	report := b.gate.participant.NewReport(b.clock.readNs())
	if b.session == b.eventSession {
		report.LogpointSequence = b.logpointSequence
	}
	b.sortedMessages = nil
	for _, host := range b.shards {
		host.reported = host.running
		if !host.running {
			continue
		}
		shardReport := host.shard.NewReport()
		shardReport.Generation = host.configuration.Generation
		shardReport.Threads = make([]*pb.ThreadReport, 0, len(host.threads))
		for _, t := range host.threads {
			shardReport.Threads = append(shardReport.Threads, t.newReport())
		}
		report.Shards = append(report.Shards, shardReport)
	}
	now := time.Now()
	measure := func(eventTime time.Time) int64 {
		if eventTime.IsZero() {
			eventTime = now
		}
		return int64(eventTime.Sub(pending.receiveTime))
	}
	report.ParkNs, report.FreezeNs, report.TotalNs = measure(pending.parkTime), measure(pending.freezeTime), measure(now)
	b.sendFrame(&pb.NodeFrame{Kind: &pb.NodeFrame_Report{Report: report}})
	stopDuration.Observe(now.Sub(pending.receiveTime).Seconds())
}

func (t *thread) newReport() *pb.ThreadReport {
	report := &pb.ThreadReport{
		Info: t.image.Info, State: t.getState(), Activity: t.activity, Attempt: t.image.Attempt,
		MailboxCount: uint32(len(t.image.Mailbox)),
	}
	if report.State != pb.ThreadState_THREAD_STATE_STOPPED {
		return report
	}
	report.Frames, report.Blocked = t.getFrames(), t.blocked
	if t.blocked {
		report.WaitsFor = t.condition.listThreadIDs()
	}
	return report
}

func (t *thread) getState() pb.ThreadState {
	switch {
	case t.recovering:
		return pb.ThreadState_THREAD_STATE_LOST
	case t.status == statusActive, !t.build.gate.frozen && t.hasCommandIn(t.build.commands.ListUnconfirmed()):
		return pb.ThreadState_THREAD_STATE_UNCONFIRMED
	}
	return pb.ThreadState_THREAD_STATE_STOPPED
}

func (t *thread) hasCommandIn(commands map[executor.Command]bool) bool {
	return t.job != nil && commands[t.job.GetCommand()]
}

// getFrames returns the stack of a thread at a safe point. It is captured again only after the thread has run.
func (t *thread) getFrames() []uint32 {
	if len(t.frames) == 0 && t.interpreter != nil {
		if t.frames = t.interpreter.AppendFrames(t.frames); len(t.frames) == 0 {
			// The thread is between two runs of the interpreter, such as main while its result is synced.
			function := t.getEntry().Function
			t.frames = append(t.frames, function, t.build.source.Functions[function].Line)
		}
	}
	return t.frames
}
