package node

import (
	"fmt"
	"log/slog"
	"time"

	"allstop/internal/base/pb"
	"allstop/internal/language/interpreter/guard"
	"allstop/internal/store/eventlog"
	"allstop/internal/threads/shard"
)

// This file is the event log of a shard host: its recovery, its generations and its commits.

// recoverState seals the log of the shard's previous owner, which fences that node, and restores the state.
func (h *shardHost) recoverState(source *pb.LogConfiguration) {
	s := h.set
	image, entries, err := s.logs.RecoverLog(h.ctx, h.getLogID(source), source.Backups, source.IsCopy)
	var restored *shard.Shard
	if err == nil {
		restored, err = shard.RestoreShard(h.id, h.appendRecord, image, entries)
	}
	h.runLocked(func() {
		if err != nil {
			slog.Warn("cannot recover a shard", "build", s.build, "shard", h.id, "error", err)
			h.recoveryError = fmt.Sprintf("on %s: cannot recover the threads of %s, because their event log cannot be proved complete: %v",
				s.self.Name, source.Owner.Name, err)
			h.setRecovering(false)
			h.reportLogState()
			return
		}
		slog.Info("recovered a shard", "build", s.build, "shard", h.id, "from", source.Owner.Name, "record_count", len(entries))
		recoveredShardCount.Inc()
		// A thread's crash count returns to 0 when it makes progress. It makes none during a stop, so crashes then do not count.
		if h.configuration.FollowsCrash && !s.isStopOrdered() {
			restored.CountCrash()
		}
		h.adoptState(restored, source)
	})
}

// isRestoring reports whether the host is taking over a shard, and has yet to start its threads.
func (h *shardHost) isRestoring() bool { return h.isRelocated && !h.isRunning && h.recoveryError == "" }

// setRecovering keeps the node from being blamed for the load of a recovery.
func (h *shardHost) setRecovering(isRecovering bool) {
	if isRecovering && h.endRecoveryWork == nil {
		h.endRecoveryWork = h.set.recoveries.BeginWork()
	} else if !isRecovering && h.endRecoveryWork != nil {
		h.endRecoveryWork()
		h.endRecoveryWork = nil
	}
}

// adoptState starts the host's log from restored, which replaces the log of source.
func (h *shardHost) adoptState(restored *shard.Shard, source *pb.LogConfiguration) {
	delete(h.set.retainedImages, h.id)
	h.shard, h.obsoleteLogs = restored, append(h.obsoleteLogs, source)
	h.openLog(h.configuration, restored.SwitchLog())
}

func (h *shardHost) getLogID(configuration *pb.LogConfiguration) eventlog.ID {
	return eventlog.ID{Build: h.set.build, Shard: uint32(h.id), Generation: configuration.Generation}
}

func (h *shardHost) openLog(configuration *pb.LogConfiguration, image []byte) {
	log := &hostedLog{configuration: configuration, imageIndex: h.shard.GetImageIndex()}
	h.configuration, h.isReady, h.isActive = configuration, false, false
	h.setRecovering(image != nil)
	runIfCurrent := func(function func()) {
		h.runLocked(func() {
			if h.configuration == configuration {
				function()
			}
		})
	}
	log.writer = h.set.logs.OpenWriter(eventlog.WriterConfig{
		ID: h.getLogID(configuration), Backups: configuration.Backups, IsCopy: configuration.IsCopy, Image: image,
		OnReady:  func() { runIfCurrent(func() { h.isReady = true; h.setRecovering(false); h.reportLogState() }) },
		OnCommit: func(count uint64) { h.runLocked(func() { h.handleLogCommit(log, count) }) },
		// The coordinator may be unable to tell this node that the shard has moved.
		OnFence: func() {
			h.runLocked(func() {
				if h.isFencedBy(log) {
					h.set.releaseShard(h)
					h.set.notifyCommit()
				}
			})
		},
	})
	h.log, h.writer = log, log.writer
}

// reportLogState tells the coordinator if the present log is ready to be activated, or never will be.
func (h *shardHost) reportLogState() {
	if h.recoveryError != "" || h.isReady && !h.isActive {
		h.sendEvents(&pb.ShardEvents{Ready: h.isReady, RecoveryError: h.recoveryError})
	}
}

func (h *shardHost) activateLog() {
	h.isActive = true
	h.closePreviousLog()
	for _, obsolete := range h.obsoleteLogs {
		h.set.logs.DropLog(h.getLogID(obsolete), obsolete.Backups)
	}
	h.obsoleteLogs = nil
	if !h.isRunning {
		h.isRunning = true
		for image := range h.shard.IterateThreads() {
			h.set.startThread(h, image, true)
		}
		if h.inherited != nil {
			h.set.inheritStop(h, h.inherited)
			h.inherited = nil
		}
		if h.set.isMainShard(h.id) {
			h.applyEffects(h.shard.StartMain())
		}
		h.applyEffects(h.shard.SetOpen(h.isOpen()))
	}
	h.applyEffects(h.shard.ActivateLog())
	for _, t := range h.threads {
		t.repeatHit()
	}
	h.runCommitWaiters()
}

// appendRecord leaves a record of a frozen shard uncommitted. Any other end of the handover begins a log whose image has it.
func (h *shardHost) appendRecord(record *pb.Record) {
	if h.handover.isFrozen() {
		h.log.lacksRecords = true
		return
	}
	h.writer.AppendEntry(record)
}

// flushLog lets the flush wait for the node's next group commit only until a stop begins, which may wait for any commit.
func (h *shardHost) flushLog() {
	if isStopping := !h.set.followsPeerClocks; isStopping {
		h.writer.FlushEntries()
	} else {
		h.writer.ScheduleFlush()
	}
}

func (h *shardHost) handleCommit(count uint64) {
	h.applyEffects(h.shard.CommitRecords(count))
	h.runCommitWaiters()
	if h.writer.ShouldCompact() && !h.handover.isFrozen() && h.hasMemoryForImage() {
		h.writer.CompactLog(h.shard.EncodeImage())
	}
}

// hasMemoryForImage reports whether the heap stays within its limit with a copy of the shard. Measuring
// the shard takes linear time, so a refusal stands for retryInterval.
func (h *shardHost) hasMemoryForImage() bool {
	const retryInterval = time.Second
	liveSize, limit := guard.GetLiveSize(), guard.GetHeapLimit()
	if liveSize <= limit/4 {
		return true
	}
	if time.Since(h.imageRefusalTime) < retryInterval {
		return false
	}
	// The estimate counts two copies. The second stands for the growth since liveSize was measured.
	hasMemory := liveSize+h.shard.EstimateMemory() <= limit
	if !hasMemory {
		h.imageRefusalTime = time.Now()
	}
	return hasMemory
}

// commitWaiter waits for the commit of the record at index.
type commitWaiter struct {
	index uint64
	run   func()
}

func (h *shardHost) isCommitted() bool { return h.shard.IsCommitted(h.shard.GetLastIndex()) }

// runAfterCommit calls run, with the build's lock held, once the records so far are committed, unless the shard closes
// first. Whatever a debugger is shown waits for that, so that the failure of this node cannot undo it.
func (h *shardHost) runAfterCommit(run func()) {
	if h.isCommitted() {
		run()
		return
	}
	h.commitWaiters = append(h.commitWaiters, commitWaiter{h.shard.GetLastIndex(), run})
	h.writer.FlushEntries()
}

// holdReport delays the node's report until the records so far are committed, for text that a debugger shows.
func (h *shardHost) holdReport() {
	h.lastOutputIndex = h.shard.GetLastIndex()
	h.runAfterCommit(func() {})
}

func (h *shardHost) hasHeldOutput() bool {
	return h.isRunning && !h.shard.IsCommitted(h.lastOutputIndex)
}

func (h *shardHost) runCommitWaiters() {
	for len(h.commitWaiters) > 0 && h.shard.IsCommitted(h.commitWaiters[0].index) {
		waiter := h.commitWaiters[0]
		h.commitWaiters = h.commitWaiters[1:]
		waiter.run()
	}
	h.set.notifyCommit()
}
