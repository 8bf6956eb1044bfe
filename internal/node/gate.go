package node

import (
	"time"

	"allstop/internal/epoch"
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

// gate executes the decisions of an epoch.Participant.
type gate struct {
	participant *epoch.Participant
	phase       phase
	// phaseDeadline ends phaseCoalescing, and each tick of phaseDraining.
	phaseDeadline time.Time
	// drainTick numbers the present tick from 1.
	drainTick, lastDrainTick int
	// broadcast may extend phaseCoalescing.
	broadcast broadcast
	// timer fires at timerDeadline, only to make build.unlock call advanceStop.
	timer         *time.Timer
	timerDeadline time.Time
	// closing is closed in every phase but phaseOpen, which releases the threads that wait for an interpreter
	// slot of the node. halted is closed in phaseClosed, which releases those that wait for one of the build.
	closing, halted chan struct{}

	// activeCount counts the threads that are not at a safe point, and freshCount those of them
	// that have not had a whole interpreter time slice since they were woken.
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

func newGate(participant *epoch.Participant) gate {
	halted := make(chan struct{})
	close(halted)
	return gate{participant: participant, closing: halted, halted: halted, frozen: true}
}

// admitsEnvelopes reports whether shards are open and the build clock runs.
func (g *gate) admitsEnvelopes() bool {
	return g.phase == phaseOpen || g.phase == phaseCoalescing
}

// setPhase puts the commands, the clock, the shards and the threads into the state that next requires.
func (b *build) setPhase(next phase) {
	g := &b.gate
	previous := g.phase
	g.phase, g.broadcast, b.sortedMessages = next, broadcast{}, nil
	g.closing = updateLatch(g.closing, previous != phaseOpen, next != phaseOpen)
	g.halted = updateLatch(g.halted, previous == phaseClosed, next == phaseClosed)
	b.configureProgram()
	if next == phaseOpen {
		b.thawCommands()
	} else {
		b.freezeCommands()
	}
	if !g.admitsEnvelopes() {
		b.clock.stopClock()
	}
	for _, host := range b.shards {
		if host.running {
			host.shard.SetOpen(g.admitsEnvelopes())
		}
	}
	if next == phaseOpen || next == phaseStepping {
		b.wakeDeferredThreads()
	}
}

func (b *build) wakeDeferredThreads() {
	deferred := b.gate.deferred
	b.gate.deferred = nil
	for _, t := range deferred {
		t.deferred = false
		t.wakeIfRunnable()
	}
}

// updateLatch returns a channel that is closed if isClosed, in place of latch, which is if wasClosed.
func updateLatch(latch chan struct{}, wasClosed, isClosed bool) chan struct{} {
	if wasClosed && !isClosed {
		return make(chan struct{})
	}
	if isClosed && !wasClosed {
		close(latch)
	}
	return latch
}

func (b *build) freezeCommands() {
	g := &b.gate
	if g.thawed != nil {
		return
	}
	thawed, confirmed := make(chan struct{}), b.commands.FreezeCommands()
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
		b.commands.ThawCommands()
	}
}
