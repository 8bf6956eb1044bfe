package gate

import (
	"cmp"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"allstop/internal/base/ids"
	"allstop/internal/base/metrics"
	"allstop/internal/base/pb"
	"allstop/internal/stop/epoch"
)

// This file is a node's part of a stop, in order: a thread hits, the node requests an epoch, the
// coordinator's directive arrives, the gate closes in phases, and the report is sent.

var stopDuration = metrics.Factory.NewHistogram(prometheus.HistogramOpts{
	Name:    "allstop_node_stop_duration_seconds",
	Help:    "Time from a stop directive to the node's report.",
	Buckets: prometheus.ExponentialBuckets(0.0005, 2, 11),
})

// AddHit asks for an epoch and begins to stop without waiting for it. wakerShard is the shard whose envelope had
// woken the thread, or nil. The thread that has hit must call AdvanceStop once it is at a safe point.
func (g *Gate) AddHit(hit *pb.Hit, wakerShard *uint32) {
	hit.TimeUnixNs = time.Now().UnixNano()
	request := g.config.Participant.AddHit(hit, g.config.Clock.ReadNs())
	if request != nil {
		request.WakerShard = wakerShard
	}
	g.sendStopRequest(request)
	switch g.phase {
	case Open:
		g.beginCoalescing(g.config.Clock.ReadNs())
		g.coalescing.hasWaker = wakerShard != nil
		g.coalescing.hostsOwnWaker = wakerShard != nil && g.config.Host.HostsShard(ids.Shard(*wakerShard))
	case Stepping:
		g.setPhase(Closed)
	}
	g.coalescing.isForFailure = g.coalescing.isForFailure || hit.Reason == pb.HitReason_HIT_REASON_FAILURE
}

func (g *Gate) sendStopRequest(request *pb.StopRequest) {
	if request != nil {
		g.config.SendFrame(&pb.NodeFrame{Kind: &pb.NodeFrame_StopRequest{StopRequest: request}})
	}
}

func (g *Gate) sendStepBlocked(request *pb.StepBlocked) {
	if request != nil {
		request.Origin = g.config.Host.GetStepOrigin()
		g.config.SendFrame(&pb.NodeFrame{Kind: &pb.NodeFrame_StepBlocked{StepBlocked: request}})
	}
}

// ApplyDirective moves the gate to the state in directive, which arrived at receiveTime. hostsStep states whether
// the thread of the directive's step is on this node.
func (g *Gate) ApplyDirective(term ids.Term, directive *pb.Directive, hostsStep bool, receiveTime time.Time) {
	effects := g.config.Participant.ApplyDirective(term, directive, hostsStep, g.config.Clock.ReadNs())
	if !effects.Applied {
		return
	}
	g.config.Host.AcceptDirective(directive, effects.Consumed)
	if directive.Mode != pb.Mode_MODE_PROBE {
		readingNs := g.estimateReading(directive)
		if directive.Mode != pb.Mode_MODE_RUN || directive.Epoch != g.resumedEpoch || !g.config.Host.HasThreads() {
			// The clock has run during a stop if the node learns of that late, or had no shard and so got no directives.
			// A step, a replay or a probe reads it before the gate opens.
			g.config.Clock.DropLead(readingNs)
		}
		g.pendingReport = nil
		if effects.ReportDue {
			g.pendingReport = &pendingReport{receiveTime: receiveTime}
		}
		if g.moveGate(directive, readingNs); g.phase == Closed || g.phase == Stepping {
			// A step or a replay reads the clock before the next resume, also on a node that has joined the build during this stop.
			g.config.Clock.AdvanceTo(readingNs)
		}
		if effects.DeliveryRound != nil {
			g.beginDeliveryRound(effects.DeliveryRound)
		}
		if directive.Coalesce || effects.DeliveryRound != nil {
			g.adoptBudget(directive)
			g.coalescing.isForFailure = g.coalescing.isForFailure || directive.IsFailure
		}
	}
	if effects.GateStatus != nil && g.needsAcknowledgement(directive) {
		g.acknowledgeDirective(directive, effects.GateStatus)
	}
	g.sendStopRequest(effects.StopRequest)
	g.sendStepBlocked(effects.StepBlocked)
	g.AdvanceStop()
}

// acknowledgeDirective sends status once the running commands have the breakpoints of directive, since it confirms those.
func (g *Gate) acknowledgeDirective(directive *pb.Directive, status *pb.GateStatus) {
	term := g.config.Participant.GetTerm()
	sendStatus := func() {
		if status.ClockNs = g.config.Clock.ReadNs(); term == g.config.Participant.GetTerm() {
			g.config.SendFrame(&pb.NodeFrame{Kind: &pb.NodeFrame_GateStatus{GateStatus: status}})
		}
	}
	confirmed := g.config.Freezer.GetBreakpointConfirmation()
	if directive.Breakpoints == nil || confirmed == nil {
		sendStatus()
		return
	}
	go func() {
		select {
		case <-confirmed:
			g.config.RunLocked(sendStatus)
		case <-g.ctx.Done():
		}
	}()
}

// needsAcknowledgement is false for a directive to stop, which the report acknowledges, and for a plain directive to run,
// unless the coordinator may have to correct the clock that it has set.
func (g *Gate) needsAcknowledgement(directive *pb.Directive) bool {
	if directive.Mode == pb.Mode_MODE_STOP {
		return false
	}
	confirmsBreakpoints := directive.Breakpoints != nil && !directive.DefersAcknowledgement
	return directive.Mode != pb.Mode_MODE_RUN || confirmsBreakpoints || g.config.Host.GetDelayError() > epoch.MaxClockLag/2
}

// estimateReading returns the present reading of the build clock, which has advanced since a directive to run was sent.
func (g *Gate) estimateReading(directive *pb.Directive) int64 {
	if directive.Mode != pb.Mode_MODE_RUN {
		return directive.ClockNs
	}
	return directive.ClockNs + int64(g.config.Host.EstimateDelay(directive))
}

// moveGate starts the change to the state that the participant requires. A gate that is already on its way to Closed goes on.
func (g *Gate) moveGate(directive *pb.Directive, readingNs int64) {
	switch g.config.Participant.GetGate() {
	case epoch.GateOpen:
		if g.phase != Open {
			// The clock may have gained a lead between the directive to stop and the end of Coalescing.
			g.config.Clock.DropLead(readingNs)
		}
		g.resumedEpoch, g.coalescing.limit = directive.Epoch, pb.CoalescingLimit_COALESCING_LIMIT_UNSPECIFIED
		g.setPhase(Open)
		g.config.Clock.StartAt(readingNs)
	case epoch.GateStepping:
		g.setPhase(Stepping)
	case epoch.GateClosed:
		switch {
		case g.phase == Open && directive.Coalesce:
			g.beginCoalescing(directive.ClockNs)
		case g.phase == Open || g.phase == Stepping:
			g.setPhase(Closed)
		}
		if directive.Mode == pb.Mode_MODE_STOP {
			g.adoptWaker(directive)
		}
	}
}

// replayTimeout is how long a report waits for Host.HasAwaitedReplays. It is complete either way.
const replayTimeout = 50 * time.Millisecond

// backupPollInterval separates the calls of Host.MustAwaitHitCommits, whose result can change without an event of the build.
const backupPollInterval = 100 * time.Millisecond

type pendingReport struct {
	// receiveTime is when the directive arrived. parkTime is zero until all threads are at safe points, and freezeTime until all commands are frozen.
	receiveTime, parkTime, freezeTime time.Time
	// hasBeenSent is set once a report has been sent. If that one has unconfirmed threads, another follows when they have stopped.
	hasBeenSent bool
}

// AdvanceStop takes a closing gate as far as it can go now, and sends the report when it is ready. The gate calls it
// for its own events: a directive, a deadline and the confirmation of the freeze. The host must call it when a thread
// yields or enters a safe point, and when a shard commits records or leaves the node.
func (g *Gate) AdvanceStop() {
	if g.phase == Open || g.phase == Stepping {
		return
	}
	now := time.Now()
	g.advanceCoalescing(now)
	report := g.pendingReport
	if g.phase != Closed || report == nil {
		return
	}
	if g.config.Scheduler.CountForegroundTasks() == 0 && report.parkTime.IsZero() {
		report.parkTime = now
	}
	if g.isFrozen && report.freezeTime.IsZero() {
		report.freezeTime = now
	}
	deadline := report.receiveTime.Add(epoch.ReportTimeout)
	isStopped := g.config.Scheduler.CountForegroundTasks() == 0 && g.isFrozen && !g.config.Host.IsRestoringForCut()
	switch replayDeadline := report.receiveTime.Add(replayTimeout); {
	case isStopped && now.Before(replayDeadline) && g.config.Host.HasAwaitedReplays():
		g.setTimer(replayDeadline)
	case isStopped && now.Before(deadline) && g.config.Host.HasUncommittedHits():
		g.config.Host.ExpediteCommits()
		g.setTimer(deadline)
	case !isStopped && now.Before(deadline):
		g.setTimer(deadline)
	case g.config.Host.MustAwaitHitCommits():
		// This wait has no deadline. Failed backups end it, since they must not hide the hit until they are replaced, and so does a long transfer.
		g.config.Host.ExpediteCommits()
		g.setTimer(now.Add(backupPollInterval))
	case !isStopped && report.hasBeenSent:
		// The coordinator has a report with threads that have not stopped. The next one follows when all have stopped.
	case g.config.Host.CanReport():
		report.hasBeenSent = true
		if isStopped {
			g.pendingReport = nil
		}
		g.sendReport(report, now)
	default:
		g.config.Host.ExpediteCommits()
	}
}

func (g *Gate) sendReport(pending *pendingReport, now time.Time) {
	report := g.config.Participant.NewReport(g.config.Clock.ReadNs())
	report.ParkNs = int64(cmp.Or(pending.parkTime, now).Sub(pending.receiveTime))
	report.FreezeNs = int64(cmp.Or(pending.freezeTime, now).Sub(pending.receiveTime))
	report.CoalescingLimit, report.DirectiveDelayNs = g.coalescing.limit, int64(g.coalescing.maxDirectiveDelay)
	g.config.Host.DescribeState(report)
	duration := time.Since(pending.receiveTime)
	report.TotalNs = int64(duration)
	g.config.SendFrame(&pb.NodeFrame{Kind: &pb.NodeFrame_Report{Report: report}})
	stopDuration.Observe(duration.Seconds())
}

func (g *Gate) setTimer(deadline time.Time) {
	if !g.timerDeadline.Equal(deadline) {
		g.timerDeadline = deadline
		g.timer.Reset(time.Until(deadline))
	}
}
