package clientagent

import (
	"context"
	"sync"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/exec/command"
	"allstop/internal/stop/epoch"
)

// gate carries out the directives of the coordinator. Behind a closed gate no effect begins, and the commands freeze.
type gate struct {
	commands *command.Group

	// mutex guards the following fields.
	mutex       sync.Mutex
	participant *epoch.Participant
	// opened is nil while the gate is open, and otherwise closes when it opens.
	opened chan struct{}
	// effectCount is the number of effects in progress. idle is nil if that is 0, and otherwise closes when it becomes 0.
	effectCount int
	idle        chan struct{}
	isReleased  bool
	// isDebugged is set while a debugger is attached.
	isDebugged bool
	// cancelStop ends the context of the last stop.
	cancelStop context.CancelFunc
	hits       nativeHits
}

// stop is a directive to stop, which the agent has yet to confirm.
type stop struct {
	// ctx ends at the next directive.
	ctx context.Context
	// idle closes once no effect is in progress, and frozen once no command runs.
	idle, frozen <-chan struct{}
	// report is true from then until ctx ends.
	report *pb.Report
}

func newGate(commands *command.Group) *gate {
	commands.FreezeCommands()
	return &gate{commands: commands, participant: epoch.NewParticipant(0), opened: make(chan struct{}), cancelStop: func() {}, hits: newNativeHits()}
}

// admitTerm returns false for a deposed coordinator.
func (g *gate) admitTerm(term ids.Term) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.participant.AdmitTerm(term)
}

// applyDirective opens or closes the gate. It returns the status to send and the stop to confirm, each nil if there is none.
// stepping is the command of the thread of the directive's step, or nil.
func (g *gate) applyDirective(ctx context.Context, term ids.Term, directive *pb.Directive, stepping *command.Command) (*pb.GateStatus, *stop) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	effects := g.participant.ApplyDirective(term, directive, directive.Step.GetNative() != nil, 0)
	if !effects.Applied || g.isReleased {
		return nil, nil
	}
	if directive.Breakpoints != nil {
		g.isDebugged = directive.Breakpoints.Attached
		g.setBreakpointsLocked(directive.Breakpoints)
	}
	g.hits.addPassCounts(effects.GateStatus)
	g.hits.held.ReleaseHits(effects.Consumed)
	g.hits.sendStopRequest(effects.StopRequest)
	g.cancelStop()
	g.hits.sendStepBlocked(effects.StepBlocked)
	if state := g.participant.GetGate(); state != epoch.GateClosed {
		if g.applyStepLocked(stepping); state == epoch.GateOpen {
			g.openLocked()
		}
		return effects.GateStatus, nil
	}
	pendingStop := &stop{idle: g.idle, frozen: g.closeLocked(), report: g.participant.NewReport(0)}
	if !effects.ReportDue {
		return effects.GateStatus, nil
	}
	pendingStop.ctx, g.cancelStop = context.WithCancel(ctx)
	return effects.GateStatus, pendingStop
}

// isClosedSince reports whether the gate is closed, and has not opened since a report with runCount.
func (g *gate) isClosedSince(runCount uint64) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.opened != nil && g.participant.GetRunCount() == runCount
}

func (g *gate) closeLocked() (frozen <-chan struct{}) {
	if g.opened == nil {
		g.opened = make(chan struct{})
	}
	return g.commands.FreezeCommands()
}

func (g *gate) openLocked() {
	if g.opened != nil {
		close(g.opened)
		g.opened = nil
		g.commands.ThawCommands()
	}
}

// isClosedOrDebugged reports whether the gate is closed, or a debugger may have closed it.
func (g *gate) isClosedOrDebugged() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.opened != nil || g.isDebugged
}

// openPermanently opens the gate, which then ignores all directives. The commands must be dead.
func (g *gate) openPermanently() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isReleased = true
	g.cancelStop()
	g.openLocked()
}

func (g *gate) runEffect(ctx context.Context, effect func()) error {
	for opened := g.beginEffect(); opened != nil; opened = g.beginEffect() {
		select {
		case <-opened:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	defer g.endEffect()
	effect()
	return nil
}

// beginEffect returns nil if the effect may run, and otherwise the channel to wait for.
func (g *gate) beginEffect() (opened <-chan struct{}) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.opened != nil {
		return g.opened
	}
	if g.effectCount++; g.effectCount == 1 {
		g.idle = make(chan struct{})
	}
	return nil
}

func (g *gate) endEffect() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.effectCount--; g.effectCount == 0 {
		close(g.idle)
		g.idle = nil
	}
}
