package node

import (
	"context"
	"fmt"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/transport"
	"allstop/internal/node/scheduler"
	"allstop/internal/threads/shard"
	"allstop/internal/threads/trace"
)

// logWriter is one generation of a shard's event log, as eventlog.Writer implements it.
type logWriter interface {
	AppendEntry(entry transport.Message) uint64
	FlushEntries()
	FlushUrgently()
	ScheduleFlush()
	ExpediteFlush()
	GetBacklogSize() int
	HasAdvancedWithin(duration time.Duration) bool
	ShouldCompact() bool
	CompactLog(image []byte)
	Close()
}

// shardHost carries out the effects of one shard on its event log, its threads and the network. The build's lock guards it.
type shardHost struct {
	set *shardSet
	id  ids.Shard
	// ctx ends when the host closes.
	ctx    context.Context
	cancel context.CancelFunc
	// shard and writer are nil during recovery.
	shard         *shard.Shard
	writer        logWriter
	configuration *pb.LogConfiguration
	// log is that of configuration. writer also writes to previousLog, unless that is nil.
	log, previousLog *hostedLog
	obsoleteLogs     []*pb.LogConfiguration
	recoveryError    string
	// endRecoveryWork is nil unless the host restores its shard, or copies it to the backups of a new log.
	endRecoveryWork func()
	// isReady and isActive describe the present log. isRunning is set from the first activation on.
	isReady, isActive, isRunning bool
	// isRelocated is set if the shard has had another host, whose node may have been larger.
	isRelocated bool
	// handover is nil unless the shard has a successor.
	handover *handover
	// inherited is what the previous owner has handed over, without the image, until the threads have started.
	inherited *pb.FrozenShard
	// requestedSelectors holds the formatted selectors that the host has asked the coordinator for.
	requestedSelectors []string
	// isReported is set if the shard was in the node's last report.
	isReported bool
	isSpilling bool
	// commitWaiters are in order of index.
	commitWaiters []commitWaiter
	// lastOutputIndex is the last record that the text of a hit may depend on.
	lastOutputIndex uint64
	// lastHitIndex is the record of the last hit.
	lastHitIndex uint64

	threads map[ids.Thread]*thread
	trace   *trace.Recorder
	// waker is set while envelopes wake threads.
	waker waker
	// blockedCount is the number of threads that only another thread can wake.
	blockedCount int
	// congestionWaiters wait until isCongested is false, and lineWaiters until the coordinator has saved log lines.
	congestionWaiters, lineWaiters scheduler.WaitList
	// imageRefusalTime is when the heap last had too little free memory for a compaction of the log.
	imageRefusalTime time.Time
}

// applyEffects must get the result of every method that changes the shard. It returns effects.Outcome.
func (h *shardHost) applyEffects(effects shard.Effects) *pb.Outcome {
	return h.applyEffectsFrom(h.id, effects)
}

// applyEffectsFrom is applyEffects for the effects of envelopes from sender.
func (h *shardHost) applyEffectsFrom(sender ids.Shard, effects shard.Effects) *pb.Outcome {
	if effects.NeedsFlush {
		h.flushLog()
	}
	for _, image := range effects.Started {
		h.set.startThread(h, image, false)
	}
	h.waker = waker{shard: sender, isSet: true}
	for _, id := range effects.Woken {
		h.threads[id].wakeIfRunnable()
	}
	h.waker = waker{}
	for _, events := range effects.Events {
		h.sendEvents(events)
	}
	h.shard.SetBufferSize(h.set.memory.getBufferSize())
	if h.isRunning && !h.isSpilling && !h.handover.isFrozen() && h.shard.NeedsSpill() {
		h.isSpilling = true
		go h.runSpill(h.shard.PlanSpill())
	}
	if len(h.congestionWaiters) > 0 && !h.isCongested() {
		h.congestionWaiters.RetryTasks()
	}
	h.requestTick()
	// Batches come last, because another shard of this node may answer one at once, and so change this shard.
	for _, batch := range effects.Batches {
		h.set.routeBatch(batch, h.set.mesh.SendMessage)
	}
	for _, batch := range effects.LazyBatches {
		h.set.routeBatch(batch, h.set.mesh.SendLazily)
	}
	return effects.Outcome
}

func (h *shardHost) sendEvents(events *pb.ShardEvents) {
	events.Shard, events.Generation = uint32(h.id), h.configuration.Generation
	h.set.link.sendEvents(&pb.BuildEvents{Shards: []*pb.ShardEvents{events}})
}

// isOpen reports whether the shard may accept and release envelopes.
func (h *shardHost) isOpen() bool { return h.set.isOpen && !h.handover.holdsThreads() }

// isPassive reports whether only an envelope can wake a thread of the shard.
func (h *shardHost) isPassive() bool { return h.blockedCount == len(h.threads) }

func (h *shardHost) addBlockedCount(delta int) {
	if h.blockedCount += delta; delta > 0 {
		h.requestTick()
	}
}

func (h *shardHost) requestTick() {
	if h.shard.NeedsTick(h.isPassive()) {
		h.set.scheduleTick()
	}
}

// isCongested reports whether the threads of the shard must wait, so that its state stops growing.
func (h *shardHost) isCongested() bool {
	return h.shard.IsAwaitingSpill() || h.shard.IsOutboxFull() || h.writer.GetBacklogSize() > h.shard.GetBufferSize()
}

func (h *shardHost) discardLines(savedCount uint64) {
	if h.handover.isFrozen() {
		return
	}
	h.applyEffects(h.shard.DiscardLines(savedCount))
	h.lineWaiters.RetryTasks()
}

func (h *shardHost) runSpill(spill *shard.Spill) {
	err := spill.WriteSegment(h.set.segments)
	h.runLocked(func() {
		if err != nil {
			h.set.link.failBuild(fmt.Errorf("store the histories and results of shard %d: %w", h.id, err))
			return
		}
		h.isSpilling = false
		h.applyEffects(h.shard.FinishSpill(spill))
	})
}

func (h *shardHost) newReport() *pb.ShardReport {
	report := h.shard.NewReport()
	report.Generation = h.configuration.Generation
	report.Threads = make([]*pb.ThreadReport, 0, len(h.threads))
	for _, t := range h.threads {
		report.Threads = append(report.Threads, t.newReport())
	}
	return report
}

// runLocked calls function with the build's lock held, unless the host has closed.
func (h *shardHost) runLocked(function func()) {
	h.set.lock.runLocked(func() {
		if h.ctx.Err() == nil {
			function()
		}
	})
}

// close abandons the shard and ends its threads.
func (h *shardHost) close() {
	h.cancel()
	h.setRecovering(false)
	if h.writer != nil {
		h.writer.Close()
	}
	h.set.withdrawHits(h)
	for _, t := range h.threads {
		t.close()
	}
	h.set.link.cancelRequirements(h.id)
}
