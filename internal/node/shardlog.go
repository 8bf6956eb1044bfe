package node

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"allstop/internal/eventlog"
	"allstop/internal/pb"
	"allstop/internal/shard"
)

// recoveryTimeout bounds the wait for the backups of a log that is to be recovered.
const recoveryTimeout = time.Minute

// retainedState is the state of a shard that this node has lost. It holds every released effect until a
// later generation is active, so the node can take the shard back even if its log has become unreadable.
type retainedState struct {
	generation uint32
	snapshot   []byte
}

// applyShard follows one entry of the shard table: it opens, recovers, activates or closes that shard.
//
// Every change of owner or backups is a new generation of the event log, in two steps. The owner
// copies the shard's state to the new backups and reports that it is ready. The coordinator then
// makes the generation the active one in Raft, and only then does the owner release effects under it.
// Recovery reads the active generation, so it sees every released effect.
func (b *build) applyShard(record *pb.Shard) {
	if missing := int(record.Id) + 1 - len(b.table); missing > 0 {
		b.table = append(b.table, make([]*pb.Shard, missing)...)
	}
	previousOwner := b.table[record.Id].GetCurrent().GetOwner()
	b.table[record.Id] = record
	current, active, self := record.Current, record.Active, b.node.record.Peer

	host := b.findShard(record.Id)
	isOwner := self.EqualVT(current.GetOwner())
	if host != nil && (!isOwner || host.configuration.Generation != current.Generation) {
		// The state in memory holds every released effect if no other node has had the shard since.
		if isOwner && host.running && self.EqualVT(active.Owner) && active.Generation <= host.configuration.Generation {
			host.openLog(current, host.shard.SwitchLog())
		} else {
			host.releaseOwnership()
			host = nil
		}
	}
	if active.GetGeneration() > b.retainedStates[record.Id].generation {
		delete(b.retainedStates, record.Id)
	}
	if host == nil && isOwner {
		host = b.openShard(record)
	}
	if host != nil && host.shard != nil && !host.active && active.Generation == current.Generation {
		host.activateLog()
	}
	if !previousOwner.EqualVT(current.GetOwner()) {
		for _, other := range b.shards {
			if other.running {
				other.shard.RetransmitEnvelopes(record.Id)
			}
		}
	}
}

func (b *build) openShard(record *pb.Shard) *shardHost {
	host := &shardHost{
		build: b, id: record.Id, configuration: record.Current,
		threads: map[uint32]*thread{}, joiners: map[uint32][]joiner{},
	}
	b.shards = append(b.shards, host)
	isNew := record.Active.Generation == 1 && b.node.record.Peer.EqualVT(record.Active.Owner) && !b.openedShards[record.Id]
	b.openedShards[record.Id] = true
	if isNew {
		host.shard = shard.New(record.Id, host)
		host.openLog(record.Current, nil)
		return host
	}
	if retained, found := b.retainedStates[record.Id]; found && b.node.record.Peer.EqualVT(record.Active.Owner) {
		if restored, err := shard.RestoreShard(record.Id, host, retained.snapshot, nil); err == nil {
			slog.Info("took a shard back", "build", b.id, "shard", record.Id)
			host.adoptState(restored, record.Active)
			return host
		}
	}
	var ctx context.Context
	ctx, host.cancelRecovery = context.WithTimeout(b.ctx, recoveryTimeout)
	go host.recoverState(ctx, record.Active)
	return host
}

// recoverState seals the log of the shard's previous owner, which fences that node, and restores the state.
func (h *shardHost) recoverState(ctx context.Context, source *pb.LogConfiguration) {
	b := h.build
	defer h.cancelRecovery()
	snapshot, entries, err := b.node.logs.RecoverLog(ctx, h.getLogID(source), source.Backups)
	var restored *shard.Shard
	if err == nil {
		restored, err = shard.RestoreShard(h.id, h, snapshot, entries)
	}
	b.runLocked(func() {
		switch {
		case h.closed || b.ctx.Err() != nil:
		case err != nil:
			slog.Warn("cannot recover a shard", "build", b.id, "shard", h.id, "error", err)
			h.recoveryError = fmt.Sprintf("on %s: cannot recover the threads of %s, because their event log cannot be proved complete: %v",
				b.node.record.Peer.Name, source.Owner.Name, err)
			h.reportRecoveryError()
		default:
			slog.Info("recovered a shard", "build", b.id, "shard", h.id, "from", source.Owner.Name, "record_count", len(entries))
			recoveredShardCount.Inc()
			// Threads do not replay during a stop, so they could not clear themselves of its crashes.
			if h.configuration.FollowsCrash && !b.gate.participant.IsStopOrdered() {
				restored.CountCrash()
			}
			h.adoptState(restored, source)
		}
	})
}

// adoptState starts the host's log from restored, which replaces the log of source.
func (h *shardHost) adoptState(restored *shard.Shard, source *pb.LogConfiguration) {
	delete(h.build.retainedStates, h.id)
	h.shard, h.obsoleteLogs = restored, append(h.obsoleteLogs, source)
	h.openLog(h.configuration, restored.SwitchLog())
}

func (h *shardHost) reportRecoveryError() {
	if h.recoveryError != "" {
		h.SendEvents(&pb.ShardEvents{Shard: h.id, RecoveryError: h.recoveryError})
	}
}

func (h *shardHost) getLogID(configuration *pb.LogConfiguration) eventlog.ID {
	return eventlog.ID{Build: h.build.id, Shard: h.id, Generation: configuration.Generation}
}

func (h *shardHost) openLog(configuration *pb.LogConfiguration, snapshot []byte) {
	if h.writer != nil {
		h.writer.Close()
		h.obsoleteLogs = append(h.obsoleteLogs, h.configuration)
	}
	h.configuration, h.ready, h.active = configuration, false, false
	h.commits.snapshotCount, h.commits.backedUpCount = h.commits.appendedCount, h.commits.appendedCount
	runIfCurrent := func(function func()) {
		h.build.runLocked(func() {
			if !h.closed && h.configuration == configuration {
				function()
			}
		})
	}
	h.writer = h.build.node.logs.OpenWriter(eventlog.WriterConfig{
		ID: h.getLogID(configuration), Backups: configuration.Backups, Snapshot: snapshot,
		OnReady:  func() { runIfCurrent(func() { h.ready = true; h.reportReady() }) },
		OnCommit: func(index uint64) { runIfCurrent(func() { h.handleCommit(index) }) },
	})
}

func (h *shardHost) reportReady() {
	if h.ready && !h.active {
		h.SendEvents(&pb.ShardEvents{Shard: h.id, Ready: true})
	}
}

func (h *shardHost) handleCommit(index uint64) {
	h.shard.CommitRecords(index)
	h.commits.backedUpCount = max(h.commits.backedUpCount, h.commits.snapshotCount+index)
	h.runCommitWaiters()
	if h.writer.ShouldCompact() {
		h.writer.CompactLog(h.shard.EncodeSnapshot())
	}
}

func (h *shardHost) activateLog() {
	b := h.build
	h.active = true
	for _, obsolete := range h.obsoleteLogs {
		b.node.logs.DropLog(h.getLogID(obsolete), obsolete.Backups)
	}
	h.obsoleteLogs = nil
	if !h.running {
		h.running = true
		for image := range h.shard.IterateThreads() {
			h.addThread(image, true)
		}
		if h.id == 0 {
			h.shard.StartMain()
		}
		h.shard.SetOpen(b.gate.admitsEnvelopes())
		b.receiveEarlyBatches()
	}
	h.changeCount++
	h.shard.ActivateLog()
	h.runCommitWaiters()
	// The backlog ended with the previous log, and no commit of this one may follow.
	h.wakeThrottledThreads()
}

// releaseOwnership closes a shard that another generation has now, and retains its state.
func (h *shardHost) releaseOwnership() {
	if h.shard != nil {
		h.build.retainedStates[h.id] = retainedState{generation: h.configuration.Generation, snapshot: h.shard.EncodeSnapshot()}
	}
	h.close()
}

// close abandons the shard and ends its threads.
func (h *shardHost) close() {
	b := h.build
	h.closed = true
	if h.cancelRecovery != nil {
		h.cancelRecovery()
	}
	if h.writer != nil {
		h.writer.Close()
	}
	for _, t := range h.threads {
		t.close()
	}
	b.shards = slices.DeleteFunc(b.shards, func(other *shardHost) bool { return other == h })
}
