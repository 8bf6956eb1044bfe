// Package gate stops and resumes one build on one node. An epoch.Participant decides whether the gate is to be
// open. This package carries that out: it freezes the commands, stops the build clock, tells each thread whether it may
// run, and sends the coordinator a report once everything has stopped.
package gate

import (
	"context"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/node/buildclock"
	"allstop/internal/node/scheduler"
	"allstop/internal/stop/epoch"
)

// Phase is the state that a gate is in now. It can lag behind epoch.Gate, the state that the protocol requires:
// after a hit, a gate goes from Open through Coalescing and Closing to Closed. For a pause, it closes at once.
type Phase uint8

const (
	// Closed lets nothing run.
	Closed Phase = iota
	// Stepping lets the stepping thread alone run.
	Stepping
	// Open lets everything run.
	Open
	// Coalescing is still open for threads, timers and envelopes, while the commands freeze.
	Coalescing
	// Closing stops the build clock and the envelopes. It wakes no thread, but lets those that were woken run until they block, hit or yield.
	Closing
)

// Host is the build's threads and shards, as its gate sees them.
type Host interface {
	// AcceptDirective is called for each new directive, before the phase changes. consumed lists the hits
	// whose epoch has ended, so that their threads may run again.
	AcceptDirective(directive *pb.Directive, consumed []*pb.Hit)
	// ApplyPhase is called whenever the phase is set, before the threads that waited for the gate are woken.
	ApplyPhase(phase Phase)
	// EstimateDelay returns how late a directive is, compared with one that has the lowest latency of its link.
	EstimateDelay(directive *pb.Directive) time.Duration
	// GetDelayError bounds the amount by which that estimate is too low.
	GetDelayError() time.Duration
	// HasThreads reports whether any thread is on this node.
	HasThreads() bool
	// HasMovingThreads reports whether a handover or a replay keeps any thread from its turn.
	HasMovingThreads() bool
	// IsRestoringForCut reports whether the cut of a failed build waits for the event log of a shard.
	IsRestoringForCut() bool
	// HasAwaitedReplays reports whether a report would show a thread at its next statement, if its replay ended first.
	HasAwaitedReplays() bool
	// HasUncommittedHits reports whether a crash of this node could still undo a hit.
	HasUncommittedHits() bool
	// MustAwaitHitCommits reports whether one of those hits has enough backups that have not failed, and they acknowledge nothing.
	MustAwaitHitCommits() bool
	// HasConcurrentPasses reports whether a thread waits, within its first time slice, for the coordinator to count its pass of a breakpoint, or for write_artifact.
	HasConcurrentPasses() bool
	// GetStepOrigin returns where the stepping thread stood when its step began.
	GetStepOrigin() *pb.StepOrigin
	// HostsShard reports whether the shard is on this node.
	HostsShard(id ids.Shard) bool
	// HasHitCandidates reports whether any thread may still add a hit to the stop.
	HasHitCandidates() bool
	// CancelUnrelatedTurns ends the turns that threads have yet to begin, unless those threads may add a hit.
	CancelUnrelatedTurns()
	// ParkWaitingThreads parks the threads that have been woken, or wait for a permit, and that the closed gate would stop at once.
	ParkWaitingThreads()
	// TrackUnreleasedEnvelopes returns a function that reports whether an envelope from before this call waits for the commit of its event log.
	TrackUnreleasedEnvelopes() (isAnyUnreleased func() bool)
	// IsEnvelopePending reports whether the receiving shard of position runs on this node, and has yet to accept that envelope.
	IsEnvelopePending(position *pb.LinkPosition) bool
	// BroadcastMarker sends marker to every other node of the build, after the envelopes released so far.
	BroadcastMarker(marker uint64)
	// ExpediteCommits is called while the stop waits for a commit of an event log, or may do so.
	ExpediteCommits()
	// CanReport is false while a report would omit a running command, or show text that a failure could still undo.
	CanReport() bool
	// DescribeState adds the shards and threads to report.
	DescribeState(report *pb.Report)
}

// Freezer freezes the build's native commands, as command.Group does.
type Freezer interface {
	FreezeCommands() (confirmed <-chan struct{})
	ThawCommands()
	// GetBreakpointConfirmation returns a channel that closes once no command can pass the breakpoints, or nil if none can now.
	GetBreakpointConfirmation() <-chan struct{}
}

// Config holds the dependencies of a Gate.
type Config struct {
	Participant *epoch.Participant
	Host        Host
	Freezer     Freezer
	Clock       *buildclock.Clock
	Scheduler   *scheduler.Scheduler
	// SendFrame sends a frame to the coordinator.
	SendFrame func(*pb.NodeFrame)
	// RunLocked calls its argument with the build's lock held.
	RunLocked func(func())
}

// Gate is the gate of one build. The build's lock must be held for all its methods.
type Gate struct {
	config Config
	ctx    context.Context

	phase      Phase
	coalescing coalescing
	// resumedEpoch is the last epoch that had ended when the gate last opened.
	resumedEpoch ids.Epoch
	// timer calls AdvanceStop at timerDeadline.
	timer         *time.Timer
	timerDeadline time.Time

	// cancelFreeze is nil while the commands run. isFrozen is set once the kernel has confirmed that none does.
	cancelFreeze context.CancelFunc
	isFrozen     bool
	// hasSteppingCommand is set if the host may have let one command leave the freeze, for the step of a native thread.
	hasSteppingCommand bool

	// pendingReport is set from a directive to stop until the node has reported that all its threads and commands have stopped.
	pendingReport *pendingReport
}

// New returns a closed gate for a build that lasts until ctx ends. It freezes the empty group of commands,
// because a node that joins during a stop can be asked to regenerate an artifact before its gate has ever opened.
func New(ctx context.Context, config Config) *Gate {
	g := &Gate{config: config, ctx: ctx}
	g.timer = wakeup.NewStoppedTimer(func() { config.RunLocked(g.AdvanceStop) })
	g.freezeCommands()
	return g
}

// GetPhase returns the present phase.
func (g *Gate) GetPhase() Phase { return g.phase }

// IsFrozen reports whether the kernel has confirmed that no command runs.
func (g *Gate) IsFrozen() bool { return g.isFrozen }

// AdmitsEnvelopes reports whether shards are open and the build clock runs.
func (g *Gate) AdmitsEnvelopes() bool { return g.phase == Open || g.phase == Coalescing }

// AdmitsThread reports whether a thread without a hit may run. isFresh states whether it has yet to finish
// its first time slice since its wakeup.
func (g *Gate) AdmitsThread(id ids.Thread, isFresh bool) bool {
	return g.AdmitsEnvelopes() || g.phase == Closing && isFresh || g.IsStepping(id)
}

// IsStepping reports whether thread id runs alone, for a debugger's step.
func (g *Gate) IsStepping(id ids.Thread) bool {
	step := g.config.Participant.GetStep()
	return g.phase == Stepping && ids.Thread(step.GetThread()) == id && step.Native == nil
}

// BlockStep asks the coordinator to resume the whole build, because the step in progress cannot end otherwise.
func (g *Gate) BlockStep() { g.sendStepBlocked(g.config.Participant.BlockStep()) }

// setPhase puts the commands, the clock, the shards and the threads into the state that next requires.
func (g *Gate) setPhase(next Phase) {
	g.phase = next
	g.config.Scheduler.SetStopProgress(next != Open, next == Closed)
	if next == Open {
		g.thawCommands()
	} else if next != Coalescing {
		g.config.Clock.StopClock()
	}
	if g.config.Host.ApplyPhase(next); next == Closed {
		g.config.Host.ParkWaitingThreads()
	}
	if next == Stepping && g.config.Participant.GetStep().GetNative() != nil && g.cancelFreeze != nil {
		g.cancelFreeze()
		g.isFrozen, g.hasSteppingCommand = false, true
	} else if next != Open {
		g.freezeCommands()
	}
	if next == Open || next == Stepping {
		g.config.Scheduler.RetryDeferredTasks()
	}
}

func (g *Gate) freezeCommands() {
	if g.cancelFreeze != nil && !g.hasSteppingCommand {
		return
	}
	g.hasSteppingCommand = false
	var ctx context.Context
	ctx, g.cancelFreeze = context.WithCancel(g.ctx)
	confirmed := g.config.Freezer.FreezeCommands()
	select {
	case <-confirmed:
		g.isFrozen = true
		return
	default:
	}
	go func() {
		select {
		case <-confirmed:
			g.config.RunLocked(func() {
				g.isFrozen = g.isFrozen || ctx.Err() == nil
				g.AdvanceStop()
			})
		case <-ctx.Done():
		}
	}()
}

func (g *Gate) thawCommands() {
	g.isFrozen = false
	if g.cancelFreeze != nil {
		g.cancelFreeze()
		g.cancelFreeze = nil
		g.config.Freezer.ThawCommands()
	}
}
