package node

import (
	"slices"
	"time"

	"allstop/internal/epoch"
	"allstop/internal/interpreter"
	"allstop/internal/pb"
)

// This file is a node's part of a stop, in order: a thread traps, the node requests an epoch, the
// coordinator's directive arrives, the gate closes in phases (gate.go), and the report is due (report.go).

const (
	// coalescingWindow is how far the build clock runs on after a hit, so that concurrent hits land in its epoch.
	coalescingWindow = 2 * time.Millisecond
	// minCoalescingWindow applies to a node whose clock is past the window while threads are running.
	minCoalescingWindow = time.Millisecond
	// broadcastTimeout bounds the extension of the window for the other receivers of a broadcast.
	broadcastTimeout = 50 * time.Millisecond
	// The threads that were woken in the window have drainTickCount ticks to get their turn. Each hit among them
	// restarts that count, up to maxDrainTickCount in all. A stall of the process counts as one tick, since no thread has run in it.
	drainTickInterval = 5 * time.Millisecond
	drainTickCount    = 10
	maxDrainTickCount = 24
	// reportTimeout is when a node reports what has stopped, and names the rest as unconfirmed.
	reportTimeout = 170 * time.Millisecond
)

// HandleTrap parks the thread at a hit until the epoch that publishes the hit has ended.
func (t *thread) HandleTrap(trap interpreter.Trap) {
	b := t.build
	b.mu.Lock()
	defer b.unlock()
	activity := pb.Activity_ACTIVITY_CODE
	if trap.Reason == pb.HitReason_HIT_REASON_FAILURE {
		activity = pb.Activity_ACTIVITY_FAILED
	}
	hit := &pb.Hit{Thread: t.getID(), Reason: trap.Reason, BreakpointIds: trap.BreakpointIDs, Text: trap.Text}
	if trap.CompletesStep {
		if t.stepID == entryStepID {
			hit.Reason = pb.HitReason_HIT_REASON_ENTRY
		} else {
			hit.StepId = t.stepID
		}
		if b.gate.stepper == t {
			b.gate.stepper = nil
		}
	}
	if !t.isInterrupted() {
		t.hit = hit
		b.addHit(hit)
		t.host.shard.RecordTrap(t.getID())
		// A debugger asks for this thread's variables first, and the answer waits for the commit.
		t.host.FlushLog()
	}
	t.waitUntil(activity, condition{})
}

// addHit asks for an epoch and begins to stop without waiting for it.
func (b *build) addHit(hit *pb.Hit) {
	hit.TimeUnixNs = time.Now().UnixNano()
	for _, host := range b.shards {
		if host.running && hit.Text != "" {
			// The report shows the text, which can quote any value.
			host.releaseOutput(func() {})
		}
	}
	request, releasedFunction := b.gate.participant.AddHit(hit, b.clock.readNs()), b.getReleasedFunction(hit)
	if request != nil {
		request.ReleasedFunction = releasedFunction
	}
	b.sendStopRequest(request)
	switch b.gate.phase {
	case phaseOpen:
		b.beginCoalescing(coalescingWindow)
		b.awaitBroadcast(releasedFunction)
	case phaseDraining:
		b.gate.lastDrainTick = min(b.gate.drainTick+drainTickCount, maxDrainTickCount)
	case phaseStepping:
		b.setPhase(phaseClosed)
	}
}

func (b *build) sendStopRequest(request *pb.StopRequest) {
	if request != nil {
		b.sendFrame(&pb.NodeFrame{Kind: &pb.NodeFrame_StopRequest{StopRequest: request}})
	}
}

func (b *build) beginCoalescing(window time.Duration) {
	b.gate.phaseDeadline = time.Now().Add(window)
	b.setPhase(phaseCoalescing)
}

func (b *build) applyDirective(term uint64, directive *pb.Directive, receiveTime time.Time) {
	g := &b.gate
	stepper := b.threads[directive.Step.GetThread()]
	effects := g.participant.ApplyDirective(term, directive, stepper != nil, b.clock.readNs())
	if !effects.Applied {
		return
	}
	if directive.Breakpoints != nil {
		b.breakpoints = directive.Breakpoints
		b.configureProgram()
	}
	for _, hit := range effects.Consumed {
		if t := b.threads[hit.Thread]; t != nil && t.hit == hit {
			t.hit = nil
		}
	}
	if directive.Mode != pb.Mode_MODE_PROBE {
		g.pendingReport = nil
		if effects.ReportDue {
			g.pendingReport = &pendingReport{receiveTime: receiveTime}
		}
		b.moveGate(directive, stepper)
	}
	if effects.GateStatus != nil {
		b.sendFrame(&pb.NodeFrame{Kind: &pb.NodeFrame_GateStatus{GateStatus: effects.GateStatus}})
	}
	b.sendStopRequest(effects.StopRequest)
	b.sendStepBlocked(effects.StepBlocked)
}

func (b *build) moveGate(directive *pb.Directive, stepper *thread) {
	g := &b.gate
	switch g.participant.GetGate() {
	case epoch.GateOpen:
		b.cancelStaleStep()
		b.setPhase(phaseOpen)
		b.clock.startAt(directive.ClockNs)
	case epoch.GateStepping:
		b.cancelStaleStep()
		b.setPhase(phaseStepping)
		if stepper.needsBuild {
			b.sendStepBlocked(g.participant.BlockStep())
		}
	case epoch.GateClosed:
		switch {
		case g.phase == phaseOpen && directive.Coalesce:
			b.clock.advanceTo(directive.ClockNs)
			remaining := time.Duration(directive.ClockNs-b.clock.readNs()) + coalescingWindow
			if g.activeCount > g.freshCount {
				remaining = max(remaining, minCoalescingWindow)
			}
			b.beginCoalescing(remaining)
		case g.phase == phaseOpen || g.phase == phaseStepping:
			b.setPhase(phaseClosed)
		}
		b.awaitBroadcast(directive.ReleasedFunction)
	}
}

type pendingReport struct {
	// receiveTime is when the directive arrived. The others are zero until the event has happened.
	receiveTime, parkTime, freezeTime time.Time
	// partial is set once a report with unconfirmed threads has been sent.
	partial bool
}

// advanceStop takes a closing gate as far as it can go now, and sends the report when it is ready.
func (b *build) advanceStop() {
	g := &b.gate
	if g.phase == phaseOpen || g.phase == phaseStepping {
		return
	}
	now := time.Now()
	if g.phase == phaseCoalescing && !now.Before(g.phaseDeadline) {
		if now.Before(g.broadcast.deadline) && b.isBroadcastPending() {
			g.setTimer(g.broadcast.deadline)
			return
		}
		b.clock.fireAlarms()
		g.drainTick, g.lastDrainTick = 0, drainTickCount
		b.setPhase(phaseDraining)
	}
	if g.phase == phaseDraining && !now.Before(g.phaseDeadline) {
		g.phaseDeadline = now.Add(drainTickInterval)
		g.drainTick++
	}
	if g.phase == phaseDraining && (g.freshCount == 0 || g.drainTick > g.lastDrainTick) {
		b.setPhase(phaseClosed)
	}
	if g.phase != phaseClosed {
		g.setTimer(g.phaseDeadline)
		return
	}
	report := g.pendingReport
	if report == nil {
		return
	}
	if g.activeCount == 0 && report.parkTime.IsZero() {
		report.parkTime = now
	}
	if g.frozen && report.freezeTime.IsZero() {
		report.freezeTime = now
	}
	deadline := report.receiveTime.Add(reportTimeout)
	switch {
	case slices.ContainsFunc(b.shards, (*shardHost).hasHeldOutput):
		// The commit calls advanceStop again. Without it, the coordinator shows the node as unconfirmed.
	case g.activeCount == 0 && g.frozen:
		g.pendingReport = nil
		b.sendReport(report)
	case now.Before(deadline):
		g.setTimer(deadline)
	case !report.partial:
		b.sendPartialReport(report)
	}
}

func (g *gate) setTimer(deadline time.Time) {
	if !g.timerDeadline.Equal(deadline) {
		g.timerDeadline = deadline
		g.timer.Reset(time.Until(deadline))
	}
}
