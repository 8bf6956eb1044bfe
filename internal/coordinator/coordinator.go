// Package coordinator owns one build: it places shards, moves them off failed nodes, collects the
// log, and decides when and how the build ends. Its debug half is the debugserver package.
//
// What must survive the coordinator is in the build's record in Raft, which changes only when the
// build grows or a node fails. The rest is soft state, which the nodes send again to a successor.
//
// A coordinator handles one event at a time, under one mutex that its debug half shares: a frame, a timer, a request,
// or the result of a write. Writes to Raft and to nodes' stores run outside the mutex, in the goroutines of RunBuild.
package coordinator

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"allstop/internal/artifact"
	"allstop/internal/debugserver"
	"allstop/internal/pb"
	"allstop/internal/shard"
	"allstop/internal/trace"
	"allstop/internal/transport"
	"allstop/internal/wakeup"
)

// ErrDeposed means that the build has another coordinator, or has ended.
var ErrDeposed = errors.New("the build's coordinator has changed")

// Pool is the controller, as a coordinator sees it.
type Pool interface {
	// ListNodes returns the registered nodes, sorted by name, with this controller's verdicts.
	ListNodes() []*pb.NodeStatus
	// SendFrame encodes frame before it returns, and never blocks. It drops frame if node has no session.
	SendFrame(node string, frame *pb.ControllerFrame)
	// PingNode exchanges an empty frame with node on its link of that lane. It never blocks.
	PingNode(node string, lane transport.Lane)
	// UpdateBuild retries until update is applied, it is refused with ErrDeposed, or ctx ends.
	UpdateBuild(ctx context.Context, update *pb.BuildUpdate) (*pb.BuildRecord, error)
}

// Config describes one term of a build's coordination.
type Config struct {
	Record          *pb.BuildRecord
	Pool            Pool
	Artifacts       *artifact.Remote
	MaxStopDuration time.Duration
	// RecordStopExpiry is described in debugserver.Config.
	RecordStopExpiry func() error
}

// Coordinator coordinates one build for one term.
type Coordinator struct {
	// record is the build as of the start of the term.
	record    *pb.BuildRecord
	pool      Pool
	artifacts *artifact.Remote
	debug     *debugserver.Server

	// done ends when RunBuild returns or a node reveals a higher term.
	done context.Context
	stop context.CancelFunc
	// Each of these wakes one goroutine of RunBuild.
	placementSignal, logSignal, traceSignal wakeup.Signal
	// logFlushSignal makes the log saver skip its pause.
	logFlushSignal wakeup.Signal
	// endDecided closes when pendingEnd is set.
	endDecided chan struct{}

	// mu guards the following fields and the debug server.
	mu sync.Mutex
	// topologyNodes are those that the debug server was last given.
	topologyNodes []*pb.NodeStatus
	// shards is replaced, never modified.
	shards  []*pb.Shard
	members map[string]*member
	// leaseRequests, readyGenerations and recoveryErrors are the inputs of the next placement round.
	leaseRequests    []leaseRequest
	readyGenerations map[uint32]uint32
	recoveryErrors   map[uint32]recoveryError
	waitingReason    string
	// nodes is the pool as of the last placement round.
	nodes nodeIndex
	// hasMovableThreads is false only if no member has one.
	hasMovableThreads bool
	threads           threadTable
	log               buildLog
	trace             *trace.Collector
	// pendingEnd is how the build is going to end, and end is set once Raft has recorded that.
	pendingEnd, end *pb.BuildEnd
	// awaitedShards holds the shards whose last log lines an ending build waits for.
	awaitedShards map[uint32]bool
	// abandonLog cancels the saving of the last log lines.
	abandonLog context.CancelFunc
	// changed closes, and is replaced, when a watcher has something new to send.
	changed chan struct{}
}

// New returns a coordinator that does nothing until RunBuild.
func New(config Config) *Coordinator {
	c := &Coordinator{
		record: config.Record, pool: config.Pool, artifacts: config.Artifacts,
		placementSignal: wakeup.NewSignal(), logSignal: wakeup.NewSignal(), traceSignal: wakeup.NewSignal(), endDecided: make(chan struct{}),
		logFlushSignal:   wakeup.NewSignal(),
		members:          map[string]*member{},
		awaitedShards:    map[uint32]bool{},
		readyGenerations: map[uint32]uint32{},
		recoveryErrors:   map[uint32]recoveryError{},
		threads:          newThreadTable(),
		log:              newBuildLog(config.Record),
		trace:            trace.NewCollector(config.Record.TraceSegments),
		changed:          make(chan struct{}),
	}
	// A stop may come before any node has received main, in any term. If main has ended, the state of its shard says so.
	c.threads.placeThread(shard.NewMainInfo(), 0)
	c.done, c.stop = context.WithCancel(context.Background())
	c.debug = debugserver.New(debugserver.Config{
		Record: config.Record, Host: debugHost{c}, Mutex: &c.mu, ObserveEvent: c.addEpochSpansLocked,
		MaxStopDuration: config.MaxStopDuration, RecordStopExpiry: config.RecordStopExpiry,
	})
	return c
}

// RunBuild returns when the build has ended, the coordinator is deposed, or ctx ends.
func (c *Coordinator) RunBuild(ctx context.Context) {
	defer context.AfterFunc(ctx, c.stop)()
	var group sync.WaitGroup
	defer group.Wait()
	defer c.stop()

	c.publishShards(c.record.Shards)
	if c.record.Term > 1 {
		c.revokeShardsOfOtherNodes()
	}
	group.Go(func() { c.debug.RunStateSaver(c.done) })
	running, stopRunning := context.WithCancel(c.done)
	var workers sync.WaitGroup
	workers.Go(func() { c.runPlacement(running) })
	workers.Go(func() { c.runLogSaver(running) })
	workers.Go(func() { c.runTraceSaver(running) })
	select {
	case <-c.endDecided:
	case <-c.done.Done():
	}
	stopRunning()
	workers.Wait()
	if c.done.Err() == nil {
		c.finishBuild()
	}
}

// GetDebugServer returns the build's debug half.
func (c *Coordinator) GetDebugServer() *debugserver.Server { return c.debug }

// HandleNodeChange notes that the health, incarnation or registration of some node has changed.
func (c *Coordinator) HandleNodeChange() { c.placementSignal.NotifyReceiver() }

func (c *Coordinator) sendFrame(node string, frame *pb.ControllerFrame) {
	frame.Build, frame.Term = c.record.Id, c.record.Term
	c.pool.SendFrame(node, frame)
}

func (c *Coordinator) updateBuild(ctx context.Context, update *pb.BuildUpdate) (*pb.BuildRecord, error) {
	update.Build, update.Term = c.record.Id, c.record.Term
	record, err := c.pool.UpdateBuild(ctx, update)
	if errors.Is(err, ErrDeposed) && !c.isEnding() {
		slog.Info("coordinator deposed", "build", c.record.Id, "term", c.record.Term)
		c.stop()
	}
	return record, err
}

func (c *Coordinator) isEnding() bool {
	return wakeup.IsClosed(c.endDecided)
}

func (c *Coordinator) notifyWatchersLocked() {
	close(c.changed)
	c.changed = make(chan struct{})
}
