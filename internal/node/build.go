package node

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
	"weak"

	"golang.org/x/sync/semaphore"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/exec/breakpoints"
	"allstop/internal/exec/command"
	"allstop/internal/language/interpreter"
	"allstop/internal/net/membership"
	"allstop/internal/node/buildclock"
	"allstop/internal/node/executor"
	"allstop/internal/node/gate"
	"allstop/internal/node/scheduler"
	"allstop/internal/stop/epoch"
	"allstop/internal/store/workspace"
)

// buildLock guards all parts of one build on the node, except its executor.
type buildLock struct {
	sync.Mutex
	isClosed bool
	// timers are stopped when the build closes, since a pending one would keep its memory alive.
	timers []*time.Timer
}

// runLocked calls function with the lock held, unless the build has closed.
func (l *buildLock) runLocked(function func()) {
	l.Lock()
	defer l.Unlock()
	if !l.isClosed {
		function()
	}
}

// newDelayedCall returns a function that has fire called after delay, with the lock held. Its further calls until then do nothing.
func (l *buildLock) newDelayedCall(delay time.Duration, fire func()) (schedule func()) {
	isScheduled := false
	timer := wakeup.NewStoppedTimer(func() {
		l.runLocked(func() {
			isScheduled = false
			fire()
		})
	})
	l.timers = append(l.timers, timer)
	return func() {
		if !isScheduled {
			isScheduled = true
			timer.Reset(delay)
		}
	}
}

// build connects the parts of one build on this node, and passes each frame of the coordinator to one of them.
type build struct {
	node   *node
	id     ids.Build
	ctx    context.Context
	cancel context.CancelFunc

	commands *command.Group
	executor *executor.Executor
	// workspace is nil until the first assignment.
	workspace *workspace.Index
	// crashedThreads and omittedCrashCount are as in pb.NodeDump.
	crashedThreads    []*pb.ThreadRecording
	omittedCrashCount uint32
	segments          segmentStore
	// writePermits is a semaphore for write_artifact.
	writePermits *semaphore.Weighted
	threadCount  atomic.Int64

	// buildLock guards the following fields, and the threads.
	buildLock
	link        *coordinatorLink
	participant *epoch.Participant
	gate        *gate.Gate
	// commandClock runs only while the commands do. They freeze before clock stands still, and that also jumps.
	clock, commandClock *buildclock.Clock
	scheduler           *scheduler.Scheduler
	shards              *shardSet
	balancer            *balancer
	// leases is keyed by the formatted label selector.
	leases     map[string]*lease
	suspension suspension

	source      *pb.Program
	program     *interpreter.Program
	breakpoints *pb.BreakpointSet
	heldHits    breakpoints.HeldHits
	inheritance inheritance

	threads map[ids.Thread]*thread
	replays replaySet
	// schedulePositions has recordPositions called.
	schedulePositions func()
	// concurrentPassCount is the number of threads with isPassConcurrent.
	concurrentPassCount int
	// stepper is the thread whose interpreter is set to step.
	stepper *thread
	step    stepProgress
	// pendingMessages is the cache of readMessages, until the next report or change of phase.
	pendingMessages *pendingMessages
}

func newBuild(n *node, id ids.Build) *build {
	// Sequences that start from the wall clock keep rising across restarts of the node.
	firstSequence := uint64(time.Now().UnixNano())
	b := &build{
		node:         n,
		id:           id,
		commands:     n.runner.NewGroup(fmt.Sprintf("b-%d", id)),
		writePermits: semaphore.NewWeighted(maxWriteCount),
		participant:  epoch.NewParticipant(firstSequence),
		threads:      map[ids.Thread]*thread{},
		leases:       map[string]*lease{},
	}
	b.ctx, b.cancel = context.WithCancel(n.ctx)
	b.executor = executor.New(executor.Config{Build: id, Node: n.record, Artifacts: n.artifacts, Commands: b.commands, Host: weakHost{weak.Make(b)}, Shared: n.shared})
	b.segments = segmentStore{ctx: b.ctx, build: id, artifacts: n.artifacts, readPermits: semaphore.NewWeighted(maxChunkReadCount)}
	b.link = newCoordinatorLink(id, n.record.Peer.Name, firstSequence)
	b.clock, b.commandClock = buildclock.New(b.runLocked), buildclock.New(b.runLocked)
	b.scheduler = scheduler.New(&b.Mutex, n.interpreterPool, getMemoryBudget())
	b.gate = gate.New(b.ctx, gate.Config{
		Participant: b.participant, Host: b, Freezer: b.commands, Clock: b.clock, Scheduler: b.scheduler,
		SendFrame: b.sendGateFrame, RunLocked: b.runLocked,
	})
	b.shards = newShardSet(shardServices{
		ctx: b.ctx, build: id, self: n.record.Peer, lock: &b.buildLock, link: b.link, mesh: n.mesh, logs: n.logs, segments: b.segments,
		clock: b.clock, isStopOrdered: b.participant.IsStopOrdered, startThread: b.startThread, notifyCommit: b.gate.AdvanceStop, memory: n.memory,
		peers: n.shared.Peers, followHandover: b.followHandover, inheritStop: b.inheritStop, withdrawHits: b.withdrawHits, recoveries: &n.recoveries,
	})
	b.schedulePositions = b.newDelayedCall(positionDelay, b.recordPositions)
	b.balancer = newBalancer(b.link, b.commands, n, func() bool { return b.gate.GetPhase() == gate.Open }, &b.buildLock)
	return b
}

// close ends all threads, and cancels their operations.
func (b *build) close() {
	b.runLocked(func() {
		b.isClosed, b.link.session = true, nil
		b.shards.close()
		b.clock.StopClock()
		b.commandClock.StopClock()
		for _, timer := range b.timers {
			timer.Stop()
		}
	})
	b.cancel()
}

func (b *build) handleFrame(session *membership.Session, frame *pb.ControllerFrame) {
	receiveTime := time.Now()
	b.Lock()
	defer b.Unlock()
	if b.isClosed {
		return
	}
	if !b.participant.AdmitTerm(frame.Term) {
		session.SendFrame(&pb.NodeFrame{Build: b.id, Term: b.participant.GetTerm()})
		return
	}
	b.link.adoptSession(session, frame.Term)
	switch kind := frame.Kind.(type) {
	case *pb.ControllerFrame_Directive:
		if b.applyDirective(frame.Term, kind.Directive, receiveTime); kind.Directive.Mode != pb.Mode_MODE_PROBE {
			b.shards.handleDirective(directivePosition{frame.Term, kind.Directive.Sequence})
		}
	case *pb.ControllerFrame_TakeCut:
		b.stopForCut(frame.Term, receiveTime)
		b.shards.handleDirective(directivePosition{frame.Term, epoch.CutSequence})
	case *pb.ControllerFrame_Assignment:
		b.shards.lastAssignment = directivePosition{frame.Term, kind.Assignment.DirectiveSequence}
		b.applyAssignment(kind.Assignment)
		// The stop may have been waiting for a shard that has left the node.
		b.gate.AdvanceStop()
	case *pb.ControllerFrame_Lease:
		b.link.dispatchResponse(kind.Lease.Id, frame)
	case *pb.ControllerFrame_HitCountResponse:
		b.link.dispatchResponse(kind.HitCountResponse.Id, frame)
	case *pb.ControllerFrame_ClientAnswer:
		b.link.dispatchResponse(kind.ClientAnswer.Id, frame)
	case *pb.ControllerFrame_Move:
		b.balancer.applyOrder(kind.Move)
	case *pb.ControllerFrame_Request:
		b.answerRequest(kind.Request)
	case *pb.ControllerFrame_LogAcknowledgement:
		if host := b.shards.findRunningHost(ids.Shard(kind.LogAcknowledgement.Shard)); host != nil {
			host.shard.DiscardSpans(kind.LogAcknowledgement.SavedSpanCount)
			host.discardLines(kind.LogAcknowledgement.SavedLineCount)
			b.balancer.scheduleStatus()
		}
	}
}

// applyAssignment follows the shard table. An assignment with the program also asks for the node's whole state.
func (b *build) applyAssignment(assignment *pb.Assignment) {
	if assignment.RevokeShards {
		b.shards.releaseAllShards()
		return
	}
	if assignment.Program != nil {
		b.link.beginResync()
		if b.source == nil {
			b.source = assignment.Program
			// The executor keeps the index, which therefore must not refer to b.
			artifacts, ctx, id, manifest := b.node.artifacts, b.ctx, b.id, b.source.Workspace
			index := workspace.NewIndex(func() ([]byte, error) { return artifacts.ReadArtifact(ctx, id, manifest) })
			b.workspace = index
			b.commands.SetUser(b.source.Owner, assignment.IsLowPriority)
			b.executor.SetSubmission(b.source.Owner, index)
			go b.loadProgram(index)
		}
	}
	for _, record := range assignment.Shards {
		if b.shards.applyRecord(record); record.IsRetired {
			b.link.discardStateLoss()
		}
	}
	// Most nodes have one shard of a build.
	b.commands.SetNodeCount(len(b.shards.table))
	if assignment.Program != nil {
		b.balancer.resendStatus()
		b.shards.resendState()
	}
}

func (b *build) loadProgram(index *workspace.Index) {
	program, err := interpreter.LoadProgram(b.ctx, b.source, index)
	b.runLocked(func() {
		if err != nil {
			if b.ctx.Err() == nil {
				b.link.failBuild(fmt.Errorf("load program: %w", err))
			}
			return
		}
		b.program = program
		b.configureProgram()
		for _, t := range b.threads {
			t.wakeIfRunnable()
		}
	})
}

// configureProgram passes the breakpoints and the state of the gate to the interpreter.
func (b *build) configureProgram() {
	if b.program != nil {
		if b.breakpoints != nil {
			b.program.SetBreakpoints(b.breakpoints)
		}
		b.program.SetStopRequested(b.gate.GetPhase() == gate.Closed)
	}
}
