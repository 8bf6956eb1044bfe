// Package coordinator owns one build: it places shards, moves them off failed nodes, collects the
// log, and decides when and how the build ends. Its debug half is the debugserver package.
//
// What must survive the coordinator is in the build's record in Raft, which changes only when the
// build grows or a node fails. The rest is soft state, which the nodes send again to a successor.
//
// One event loop owns the state of both halves. Each frame, timeout and request is an event, and events.go executes
// its effects. Writes to Raft and to nodes' stores run in the workers of RunBuild, which pass their results in as events.
package coordinator

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/control/debugserver"
	"allstop/internal/control/eventloop"
	"allstop/internal/control/presence"
	"allstop/internal/exec/userfilecache"
	"allstop/internal/net/transport"
	"allstop/internal/stop/snapshot"
	"allstop/internal/store/artifact"
	"allstop/internal/threads/shard"
	"allstop/internal/threads/trace"
)

// ErrDeposed means that the build has another coordinator, or has ended.
var ErrDeposed = errors.New("the build's coordinator has changed")

// Pool is the controller, as a coordinator sees it.
type Pool interface {
	// ListNodes returns the registered nodes, sorted by name, with this controller's health states.
	ListNodes() []*pb.NodeStatus
	// HasBetterController reports whether build will move to another controller, unless the silent ones of nodes return.
	HasBetterController(build ids.Build, nodes []*pb.NodeStatus) bool
	// SendFrame encodes frame once, before it returns, and never blocks. It skips the nodes without a session.
	SendFrame(frame *pb.ControllerFrame, nodes ...ids.Node)
	// SendControlFrame is SendFrame for a directive. It calls recordSend, in any goroutine, when frame leaves for nodes[nodeIndex].
	SendControlFrame(frame *pb.ControllerFrame, nodes []ids.Node, recordSend func(nodeIndex int))
	// PingNode exchanges an empty frame with node on its link of that lane. It never blocks.
	PingNode(node ids.Node, lane transport.Lane)
	// UpdateBuild retries until update is applied, it is refused with ErrDeposed, or ctx ends.
	UpdateBuild(ctx context.Context, update *pb.BuildUpdate) (*pb.BuildRecord, error)
}

// Config describes one term of a build's coordination.
type Config struct {
	// Presence has followed the client while the build was queued in this term. It may be nil.
	Presence        *presence.Tracker
	Record          *pb.BuildRecord
	Pool            Pool
	Artifacts       *artifact.Remote
	MaxStopDuration time.Duration
	// MaxClientSilence is as in debugserver.Config, and also applies to the client of the build.
	MaxClientSilence time.Duration
	DebugCopies      debugserver.CopyStore
	// RecordStopExpiry runs when a stop reaches MaxStopDuration. The build resumes once it has succeeded.
	RecordStopExpiry func() error
	// IsSessionAuthorized reports whether the user of a debug session may still debug the build. Nil allows all.
	IsSessionAuthorized func(*pb.DebugSession) bool
	// HandleConfirmedEnd runs once the live members have confirmed that the commands of the ended build are dead.
	HandleConfirmedEnd func()
}

// Coordinator coordinates one build for one term.
type Coordinator struct {
	// record is the build as of the start of the term.
	record              *pb.BuildRecord
	pool                Pool
	store               messageStore
	debugCopies         debugserver.CopyStore
	recordStopExpiry    func() error
	handleConfirmedEnd  func()
	isSessionAuthorized func(*pb.DebugSession) bool
	loop                *eventloop.Loop
	// client is nil unless the build has a client agent.
	client      *clientLink
	fileQueries *userfilecache.Relay
	// presence is nil if the build outlives its client.
	presence *presence.Tracker

	// done ends when RunBuild returns or a node reveals a higher term.
	done context.Context
	stop context.CancelFunc
	// Each of these wakes one goroutine of RunBuild.
	placementSignal, logSignal, traceSignal wakeup.Signal
	// logFlushSignal makes the log saver skip its pause.
	logFlushSignal wakeup.Signal
	// running ends when pendingEnd is set, or with done.
	running     context.Context
	stopRunning context.CancelFunc

	// isCollectingReports is set while an epoch is open and unpublished.
	isCollectingReports atomic.Bool

	// The event loop owns the following fields.
	debug *debugserver.Server
	// shards is replaced, never modified.
	shards  []*pb.Shard
	members map[ids.Node]*member
	// fencedNodes holds the former members that lost their shards while silent, until their next session.
	fencedNodes map[ids.Node]bool
	// threadListRequests has an entry for each backup that was asked for the threads of a shard, which is true once it has sent them.
	threadListRequests map[threadListRequest]bool
	backupLines        map[threadListRequest][]*pb.LogLine
	backupListings     snapshot.BackupListings
	// leaseRequests, readyGenerations and recoveryErrors are the inputs of the next placement round.
	leaseRequests    []leaseRequest
	readyGenerations map[ids.Shard]uint32
	recoveryErrors   map[ids.Shard]recoveryError
	waitingReason    string
	// nodes is the pool as of the last placement round or later. The debug server has the same health states.
	nodes       nodeIndex
	slots       slotTable
	threads     *snapshot.ThreadTable
	termination terminationDetector
	log         buildLog
	trace       *trace.Collector
	// pendingEnd is how the build is going to end, and end is set once Raft has recorded that.
	pendingEnd, end *pb.BuildEnd
	// awaitedShards has the shards whose last state an ending build lacks, with true for those that it waits for.
	awaitedShards map[ids.Shard]bool
	// lineAnswers has an entry for each shard whose last lines have been asked for.
	lineAnswers map[ids.Shard]lineAnswers
	// abandonLog cancels the saving of the last log lines.
	abandonLog context.CancelFunc
	// progressVersion rises when a watcher has something new to send.
	progressVersion uint64
}

// New returns a coordinator that does nothing until RunBuild.
func New(config Config) *Coordinator {
	c := &Coordinator{
		record: config.Record, pool: config.Pool, store: messageStore{config.Artifacts, config.Record.Id}, recordStopExpiry: config.RecordStopExpiry, loop: eventloop.New(),
		debugCopies: config.DebugCopies, handleConfirmedEnd: config.HandleConfirmedEnd, isSessionAuthorized: config.IsSessionAuthorized,
		placementSignal: wakeup.NewSignal(), logSignal: wakeup.NewSignal(), traceSignal: wakeup.NewSignal(), logFlushSignal: wakeup.NewSignal(),
		members:            map[ids.Node]*member{},
		fencedNodes:        map[ids.Node]bool{},
		threadListRequests: map[threadListRequest]bool{},
		awaitedShards:      map[ids.Shard]bool{},
		lineAnswers:        map[ids.Shard]lineAnswers{},
		readyGenerations:   map[ids.Shard]uint32{},
		recoveryErrors:     map[ids.Shard]recoveryError{},
		threads:            snapshot.NewThreadTable(),
		termination:        newTerminationDetector(),
		log:                newBuildLog(config.Record),
		trace:              trace.NewCollector(config.Record.TraceSegments),
		slots:              slotTable{isLowPriority: config.Record.Options.GetIsLowPriority()},
	}
	// A stop may come before any node has received main, in any term. If main has ended, the state of its shard says so.
	mainShard := findMainShard(config.Record.Shards)
	c.threads.PlaceThread(shard.NewMainInfo(mainShard), mainShard)
	c.threads.InheritThreads(config.Record.Threads)
	c.client, c.fileQueries, c.presence = newClientLink(config.Record), userfilecache.NewRelay(), cmp.Or(config.Presence, newClientPresence(config))
	c.done, c.stop = context.WithCancel(context.Background())
	c.running, c.stopRunning = context.WithCancel(c.done)
	c.debug = debugserver.New(debugserver.Config{Record: config.Record, Loop: c.loop, Threads: c.threads, MaxStopDuration: config.MaxStopDuration, MaxClientSilence: config.MaxClientSilence})
	return c
}

// RunBuild returns when the build has ended, the coordinator is deposed, or ctx ends.
func (c *Coordinator) RunBuild(ctx context.Context) {
	defer context.AfterFunc(ctx, c.stop)()
	var group sync.WaitGroup
	defer group.Wait()
	defer c.stop()

	// Recovery fails only once c.done has ended. The loop then still runs, to refuse the events that wait for it.
	if c.debug.RecoverState(c.done, c.debugCopies) != nil {
		c.loop.ServeEvents(c.done, c)
		return
	}
	c.publishShards(c.record.Shards)
	if c.record.Term > 1 {
		c.revokeShardsOfOtherNodes()
	}
	if c.record.DecidedEnd != nil {
		c.decideEnd(c.record.DecidedEnd)
	}
	group.Go(func() { c.debug.RunStateCopier(c.done, c.debugCopies) })
	group.Go(func() { c.loop.ServeEvents(c.done, c) })
	group.Go(func() {
		if err := c.debug.RunStateSaver(c.done, c.updateBuild); err != nil && !c.isEnding() {
			c.stop()
		}
	})
	group.Go(func() { c.monitorClient(c.done) })
	group.Go(func() { c.monitorPresence(c.running) })
	group.Go(func() { c.monitorSessionAbsences(c.running) })
	var workers sync.WaitGroup
	workers.Go(func() { c.runPlacement(c.running) })
	workers.Go(func() { c.runLogSaver(c.running) })
	workers.Go(func() { c.runTraceSaver(c.running) })
	workers.Go(func() { c.runThreadSaver(c.running) })
	workers.Go(func() { c.monitorSessionAccess(c.running) })
	workers.Wait()
	switch {
	case c.done.Err() != nil:
	case c.record.DecidedEnd != nil:
		c.finishDecidedBuild()
	default:
		c.finishBuild()
	}
}

// Done returns a channel that closes at the end of the term. If the build has ended in this term, endMembers has returned by then.
func (c *Coordinator) Done() <-chan struct{} { return c.done.Done() }

// GetDebugServer returns the build's debug half.
func (c *Coordinator) GetDebugServer() *debugserver.Server { return c.debug }

// HandleNodeChange notes that the health, incarnation or registration of some node has changed.
func (c *Coordinator) HandleNodeChange() { c.placementSignal.NotifyReceiver() }

func (c *Coordinator) sendFrame(frame *pb.ControllerFrame, nodes ...ids.Node) {
	c.beginSend(frame, nodes)
	c.pool.SendFrame(frame, nodes...)
}

// beginSend sets the build and term of frame, and sends it to the client agent if that is among nodes.
func (c *Coordinator) beginSend(frame *pb.ControllerFrame, nodes []ids.Node) {
	frame.Build, frame.Term = c.record.Id, c.record.Term
	if slices.Contains(nodes, ids.ClientNode) {
		c.client.sendFrame(frame)
	}
}

func (c *Coordinator) updateBuild(ctx context.Context, update *pb.BuildUpdate) error {
	update.Build, update.Term = c.record.Id, c.record.Term
	_, err := c.pool.UpdateBuild(ctx, update)
	if errors.Is(err, ErrDeposed) && !c.isEnding() {
		slog.Info("coordinator deposed", "build", c.record.Id, "term", c.record.Term)
		c.stop()
	}
	return err
}

// isEnding reports whether the end of the build is decided, or the term is over.
func (c *Coordinator) isEnding() bool { return c.running.Err() != nil }
