package node

import (
	"slices"
	"time"

	"allstop/internal/epoch"
	"allstop/internal/pb"
)

const (
	// coalescingWindow is how far the build clock runs on after a hit, so that concurrent hits land in its epoch.
	coalescingWindow = 2 * time.Millisecond
	// minCoalescingWindow applies to a node that learns of the hit late, or whose clock is ahead.
	minCoalescingWindow = time.Millisecond
	// broadcastTimeout bounds the extension of the window for the other receivers of a broadcast.
	broadcastTimeout = 50 * time.Millisecond
	// drainTimeout bounds the wait for threads that were woken in the window to get their turn.
	drainTimeout = 50 * time.Millisecond
	// logCommitTimeout bounds the wait for log lines from before the cut to be committed.
	logCommitTimeout = 30 * time.Millisecond
	// reportTimeout is when a node reports what has stopped, and names the rest as unconfirmed.
	reportTimeout = 170 * time.Millisecond
)

// phase refines epoch.Gate by the stages in which a gate closes.
type phase uint8

const (
	phaseClosed phase = iota
	// phaseStepping lets the stepping thread alone run.
	phaseStepping
	phaseOpen
	// phaseCoalescing is still open for threads, timers and envelopes, while the commands freeze.
	phaseCoalescing
	// phaseDraining wakes no thread, but lets those that were woken run until they block, hit or yield.
	phaseDraining
)

// gate carries out the decisions of an epoch.Participant.
type gate struct {
	participant *epoch.Participant
	phase       phase
	// phaseDeadline ends phaseCoalescing and phaseDraining.
	phaseDeadline time.Time
	// broadcast may extend phaseCoalescing.
	broadcast broadcast
	// timer fires at timerDeadline, only to make build.unlock call advanceStop.
	timer         *time.Timer
	timerDeadline time.Time
	// halted is closed in phaseClosed, which releases the threads that wait for an interpreter slot.
	halted chan struct{}

	// activeCount counts the threads that are not at a safe point, and freshCount those of them
	// that have not had an interpreter time slice since they were woken.
	activeCount, freshCount int
	// deferred lists the threads to signal when the gate opens.
	deferred []*thread
	// stepper is the thread whose interpreter is set to step.
	stepper *thread

	// thawed is closed when the commands thaw; nil while they run.
	thawed chan struct{}
	frozen bool

	// pendingReport is nil unless the coordinator waits for a complete report.
	pendingReport *pendingReport
}

type pendingReport struct {
	// receiveTime is when the directive arrived. The others are zero until the event has happened.
	receiveTime, parkTime, freezeTime time.Time
	// partial is set once a report with unconfirmed threads has been sent.
	partial bool
}

func newGate(participant *epoch.Participant) gate {
	halted := make(chan struct{})
	close(halted)
	return gate{participant: participant, halted: halted, frozen: true}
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
		b.clock.start(directive.ClockNs)
	case epoch.GateStepping:
		b.cancelStaleStep()
		b.setPhase(phaseStepping)
		if stepper.needsBuild {
			b.sendStepBlocked(g.participant.BlockStep())
		}
	case epoch.GateClosed:
		switch {
		case g.phase == phaseOpen && directive.Coalesce:
			b.clock.advance(directive.ClockNs)
			remaining := time.Duration(directive.ClockNs-b.clock.readNs()) + coalescingWindow
			b.beginCoalescing(max(remaining, minCoalescingWindow))
		case g.phase == phaseOpen || g.phase == phaseStepping:
			b.setPhase(phaseClosed)
		}
		b.awaitBroadcast(directive.ReleasedFunction)
	}
}

func (b *build) cancelStaleStep() {
	g := &b.gate
	if t := g.stepper; t != nil && t.stepID != g.participant.GetStep().GetId() {
		t.interpreter.ClearStep()
		g.stepper = nil
	}
}

// addHit asks for an epoch and begins to stop without waiting for it.
func (b *build) addHit(hit *pb.Hit) {
	hit.TimeUnixNs = time.Now().UnixNano()
	request, releasedFunction := b.gate.participant.AddHit(hit, b.clock.readNs()), b.getReleasedFunction(hit)
	if request != nil {
		request.ReleasedFunction = releasedFunction
	}
	b.sendStopRequest(request)
	switch b.gate.phase {
	case phaseOpen:
		b.beginCoalescing(coalescingWindow)
		b.awaitBroadcast(releasedFunction)
	case phaseStepping:
		b.setPhase(phaseClosed)
	}
}

func (b *build) sendStopRequest(request *pb.StopRequest) {
	if request != nil {
		b.sendAnswer(&pb.NodeFrame{Kind: &pb.NodeFrame_StopRequest{StopRequest: request}})
	}
}

func (b *build) sendStepBlocked(request *pb.StepBlocked) {
	if request != nil {
		b.sendFrame(&pb.NodeFrame{Kind: &pb.NodeFrame_StepBlocked{StepBlocked: request}})
	}
}

func (b *build) beginCoalescing(window time.Duration) {
	b.gate.phaseDeadline = time.Now().Add(window)
	b.setPhase(phaseCoalescing)
}

// admitsEnvelopes says whether shards are open and the build clock runs.
func (g *gate) admitsEnvelopes() bool {
	return g.phase == phaseOpen || g.phase == phaseCoalescing
}

// setPhase puts the commands, the clock, the shards and the threads into the state that next requires.
func (b *build) setPhase(next phase) {
	g := &b.gate
	previous := g.phase
	g.phase, g.broadcast, b.sortedMessages = next, broadcast{}, nil
	if previous == phaseClosed && next != phaseClosed {
		g.halted = make(chan struct{})
	} else if previous != phaseClosed && next == phaseClosed {
		close(g.halted)
	}
	b.configureProgram()
	if next == phaseOpen {
		b.thawCommands()
	} else {
		b.freezeCommands()
	}
	if !g.admitsEnvelopes() {
		b.clock.stop()
	}
	for _, host := range b.shards {
		if host.running {
			host.shard.SetOpen(g.admitsEnvelopes())
		}
	}
	if next == phaseOpen || next == phaseStepping {
		deferred := g.deferred
		g.deferred = nil
		for _, t := range deferred {
			t.deferred = false
			t.signal()
		}
	}
}

func (b *build) freezeCommands() {
	g := &b.gate
	if g.thawed != nil {
		return
	}
	thawed, confirmed := make(chan struct{}), b.commands.Freeze()
	g.thawed = thawed
	select {
	case <-confirmed:
		g.frozen = true
		return
	default:
	}
	go func() {
		select {
		case <-confirmed:
			b.runLocked(func() { g.frozen = g.frozen || g.thawed == thawed })
		case <-thawed:
		case <-b.ctx.Done():
		}
	}()
}

func (b *build) thawCommands() {
	g := &b.gate
	g.frozen = false
	if g.thawed != nil {
		close(g.thawed)
		g.thawed = nil
		b.commands.Thaw()
	}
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
		g.phaseDeadline = now.Add(drainTimeout)
		b.setPhase(phaseDraining)
	}
	if g.phase == phaseDraining && (g.freshCount == 0 || !now.Before(g.phaseDeadline)) {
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
	stopped := g.activeCount == 0 && g.frozen
	deadline := report.receiveTime.Add(reportTimeout)
	if stopped {
		deadline = report.receiveTime.Add(logCommitTimeout)
	}
	switch {
	case stopped && (!now.Before(deadline) || !slices.ContainsFunc(b.shards, (*shardHost).hasUnreleasedLines)):
		g.pendingReport = nil
		b.sendReport(report)
	case now.Before(deadline):
		g.setTimer(deadline)
	case !report.partial:
		report.partial = true
		b.sendReport(report)
	}
}

func (g *gate) setTimer(deadline time.Time) {
	if !g.timerDeadline.Equal(deadline) {
		g.timerDeadline = deadline
		g.timer.Reset(time.Until(deadline))
	}
}
