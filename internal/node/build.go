package node

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"allstop/internal/epoch"
	"allstop/internal/interpreter"
	"allstop/internal/membership"
	"allstop/internal/node/executor"
	"allstop/internal/pb"
	"allstop/internal/shard"
	"allstop/internal/trace"
	"allstop/internal/workspace"
)

// build is the part of one build that runs on this node.
type build struct {
	node     *node
	id       uint64
	ctx      context.Context
	cancel   context.CancelFunc
	commands executor.Group
	executor *executor.Executor
	// interpreterSlots admits as many threads to the node's semaphore as that has slots, so that
	// builds share it equally whatever their numbers of threads.
	interpreterSlots chan struct{}
	writeSlots       chan struct{}
	chunkSlots       chan struct{}
	threadCount      atomic.Int64

	// mu guards the following fields, and the build's shard hosts and threads. Release it with unlock.
	mu     sync.Mutex
	closed bool
	// session leads to the coordinator. eventSession is the one on which it last asked for the
	// whole state: changes mean nothing on any other.
	session, eventSession *membership.Session
	eventSequence         uint64
	// logpointSequence is that of the last events with a logpoint output that were sent on eventSession, or 0.
	logpointSequence uint64
	fatalError       string

	// suspension is nil unless the node keeps all threads from running while it measures their memory. It
	// closes afterwards. isOverMemoryLimit keeps them so until the build, which has failed, ends.
	suspension           chan struct{}
	suspendedReplayCount int
	isOverMemoryLimit    bool

	source      *pb.Program
	program     *interpreter.Program
	breakpoints *pb.BreakpointSet

	// table is indexed by shard id.
	table  []*pb.Shard
	shards []*shardHost
	// retainedStates is keyed by shard id.
	retainedStates map[uint32]retainedState
	// openedShards holds every shard that this node has ever opened.
	openedShards   map[uint32]bool
	earlyBatches   []*pb.EnvelopeBatch
	earlyBatchSize int
	// localBatches go between shards of this node.
	localBatches []*pb.EnvelopeBatch
	tickTimer    *time.Timer
	tickArmed    bool

	threads  map[uint32]*thread
	gate     gate
	clock    clock
	balancer balancer
	trace    *trace.Recorder

	// sortedMessages caches listMessages until the next report or change of phase.
	sortedMessages []*pb.PendingMessage

	lastRequestID uint64
	leases        map[string]*lease
	hitCounts     map[uint64]*hitCount
}

func newBuild(n *node, id uint64) *build {
	// Sequences that start from the wall clock keep rising across restarts of the node.
	firstSequence := uint64(time.Now().UnixNano())
	b := &build{
		node:             n,
		id:               id,
		commands:         n.runner.NewGroup(fmt.Sprintf("b-%d", id)),
		interpreterSlots: make(chan struct{}, len(n.interpreterSlots.slots)),
		chunkSlots:       make(chan struct{}, maxChunkReadCount),
		writeSlots:       make(chan struct{}, maxWriteCount),
		eventSequence:    firstSequence,
		retainedStates:   map[uint32]retainedState{},
		openedShards:     map[uint32]bool{},
		threads:          map[uint32]*thread{},
		gate:             newGate(epoch.NewParticipant(firstSequence)),
		leases:           map[string]*lease{},
		hitCounts:        map[uint64]*hitCount{},
	}
	b.ctx, b.cancel = context.WithCancel(n.ctx)
	b.executor = executor.New(executor.Config{Build: id, Node: n.record, Artifacts: n.artifacts, Commands: b.commands, Host: b})
	b.trace = b.newTraceRecorder(firstSequence)
	b.tickTimer = b.newTimer(b.handleTick)
	b.balancer.timer = b.newTimer(b.sendSlotStatus)
	b.gate.timer = b.newTimer(func() {})
	b.clock.timer = b.newTimer(b.clock.fireAlarms)
	return b
}

// newTimer returns a stopped timer that calls fire with the lock held.
func (b *build) newTimer(fire func()) *time.Timer {
	timer := time.AfterFunc(time.Hour, func() { b.runLocked(fire) })
	timer.Stop()
	return timer
}

// runLocked calls function with the lock held, unless the build has closed.
func (b *build) runLocked(function func()) {
	b.mu.Lock()
	defer b.unlock()
	if !b.closed {
		function()
	}
}

// unlock does the work that any change may have made possible, and releases the lock.
func (b *build) unlock() {
	defer b.mu.Unlock()
	if b.closed {
		return
	}
	for len(b.localBatches) > 0 {
		batches := b.localBatches
		b.localBatches = nil
		for _, batch := range batches {
			b.receiveBatch(batch)
		}
	}
	for _, host := range b.shards {
		host.relieveCongestion()
		if len(host.threads) == 0 {
			host.reportPassive()
		}
		if !b.tickArmed && b.gate.phase == phaseOpen && host.needsTick() {
			b.tickArmed = true
			b.tickTimer.Reset(shard.TickInterval)
		}
	}
	b.advanceStop()
}

func (b *build) handleTick() {
	b.tickArmed = false
	for _, host := range b.shards {
		host.handleTick()
	}
}

// close ends all threads and returns once all commands are dead.
func (b *build) close() {
	b.runLocked(func() {
		b.closed = true
		for len(b.shards) > 0 {
			b.shards[0].close()
		}
		b.tickTimer.Stop()
		b.gate.timer.Stop()
		b.clock.stopClock()
	})
	b.cancel()
	b.commands.Close()
}

func (b *build) handleFrame(session *membership.Session, frame *pb.ControllerFrame) {
	receiveTime := time.Now()
	b.mu.Lock()
	defer b.unlock()
	if b.closed {
		return
	}
	participant := b.gate.participant
	if frame.Term > participant.GetTerm() {
		// The new coordinator may be on the same controller, and has yet to ask for the whole state.
		b.eventSession = nil
	}
	if !participant.AdmitTerm(frame.Term) {
		session.SendFrame(&pb.NodeFrame{Build: b.id, Term: participant.GetTerm()})
		return
	}
	b.session = session
	switch kind := frame.Kind.(type) {
	case *pb.ControllerFrame_Directive:
		b.applyDirective(frame.Term, kind.Directive, receiveTime)
	case *pb.ControllerFrame_Assignment:
		b.applyAssignment(kind.Assignment)
	case *pb.ControllerFrame_Lease:
		b.applyLease(kind.Lease)
	case *pb.ControllerFrame_Move:
		b.applyMove(kind.Move)
	case *pb.ControllerFrame_Request:
		b.answerRequest(kind.Request)
	case *pb.ControllerFrame_HitCountResponse:
		b.applyHitCount(kind.HitCountResponse)
	case *pb.ControllerFrame_SavedSpanLimit:
		b.trace.DiscardSpans(kind.SavedSpanLimit)
	case *pb.ControllerFrame_LogAcknowledgement:
		if host := b.findRunningShard(kind.LogAcknowledgement.Shard); host != nil {
			host.shard.DiscardLines(kind.LogAcknowledgement.SavedLineCount)
			host.wakeThrottledThreads()
			b.noteSlotChange()
		}
	}
}

// sendFrame sends frame to the coordinator. Whatever a broken session loses is sent again on the next.
func (b *build) sendFrame(frame *pb.NodeFrame) {
	if b.session != nil {
		frame.Build, frame.Term = b.id, b.gate.participant.GetTerm()
		b.session.SendFrame(frame)
	}
}

func (b *build) sendEvents(events *pb.BuildEvents) {
	if b.session == b.eventSession {
		b.eventSequence++
		events.Sequence = b.eventSequence
		if events.LogpointOutput != nil {
			b.logpointSequence = events.Sequence
		}
		b.sendFrame(&pb.NodeFrame{Kind: &pb.NodeFrame_Events{Events: events}})
	}
}

// failBuild asks the coordinator to fail the whole build.
func (b *build) failBuild(err error) {
	slog.Error("build cannot continue", "build", b.id, "error", err)
	b.fatalError = fmt.Sprintf("on %s: %v", b.node.record.Peer.Name, err)
	b.sendEvents(&pb.BuildEvents{FatalError: b.fatalError})
}

func (b *build) applyAssignment(assignment *pb.Assignment) {
	if assignment.RevokeShards {
		for len(b.shards) > 0 {
			b.shards[0].releaseOwnership()
		}
		return
	}
	if assignment.Program != nil {
		b.eventSession, b.logpointSequence = b.session, 0
		if b.source == nil {
			b.source = assignment.Program
			go b.loadProgram()
		}
	}
	for _, record := range assignment.Shards {
		b.applyShard(record)
	}
	if assignment.Program != nil {
		b.resendState()
	}
}

func (b *build) resendState() {
	b.trace.SendUnsavedSpans(b.sendSpanBatch)
	b.balancer.sent = nil
	b.noteSlotChange()
	for _, host := range b.shards {
		host.resendState()
	}
	for _, lease := range b.leases {
		if lease.request != nil {
			b.sendFrame(&pb.NodeFrame{Kind: &pb.NodeFrame_LeaseRequest{LeaseRequest: lease.request}})
		}
	}
	for _, count := range b.hitCounts {
		b.sendFrame(&pb.NodeFrame{Kind: &pb.NodeFrame_HitCountRequest{HitCountRequest: count.request}})
	}
	if b.fatalError != "" {
		b.sendEvents(&pb.BuildEvents{FatalError: b.fatalError})
	}
}

func (b *build) loadProgram() {
	index := workspace.NewIndex(func() ([]byte, error) { return b.node.artifacts.ReadArtifact(b.ctx, b.id, b.source.Workspace) })
	program, err := interpreter.LoadProgram(b.ctx, b.source, index)
	b.runLocked(func() {
		if err != nil {
			if b.ctx.Err() == nil {
				b.failBuild(fmt.Errorf("load program: %w", err))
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
		b.program.SetStopRequested(b.gate.phase == phaseClosed)
	}
}
