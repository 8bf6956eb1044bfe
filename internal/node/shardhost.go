package node

import (
	"context"

	"allstop/internal/eventlog"
	"allstop/internal/pb"
	"allstop/internal/shard"
)

const (
	// maxLogBacklog is the size of uncommitted records at which the threads of a shard wait.
	maxLogBacklog = 16 << 20
	// maxUnsavedLogSize is the size of log lines, not yet saved by the coordinator, at which print waits.
	maxUnsavedLogSize = 2 << 20
)

// shardHost connects one shard to the network and to the goroutines of its threads. It implements shard.Host.
type shardHost struct {
	build *build
	id    uint32
	// shard and writer are nil during recovery.
	shard          *shard.Shard
	writer         *eventlog.Writer
	configuration  *pb.LogConfiguration
	obsoleteLogs   []*pb.LogConfiguration
	cancelRecovery context.CancelFunc
	recoveryError  string
	// ready and active describe the present log. running is set from the first activation on.
	ready, active, running, closed bool
	// reported is set if the shard was in the node's last report.
	reported bool
	commits  commitTracker

	threads map[uint32]*thread
	// joiners maps a thread id to the threads that wait for its result.
	joiners map[uint32][]joiner
	// throttled lists the threads that wait for the coordinator to save log lines, or, if wasCongested is
	// set, until isCongested is false.
	throttled                []*thread
	wasCongested, isSpilling bool
	blockedCount             int
	// changeCount rises whenever the shard's passive state may change. The other two are its
	// values at the last tick and at the last report of that state.
	changeCount, tickChangeCount, reportedChangeCount uint64
}

func (b *build) findShard(id uint32) *shardHost {
	for _, host := range b.shards {
		if host.id == id {
			return host
		}
	}
	return nil
}

func (b *build) findRunningShard(id uint32) *shardHost {
	if host := b.findShard(id); host != nil && host.running {
		return host
	}
	return nil
}

func (h *shardHost) AppendRecord(record *pb.Record) uint64 {
	if record.GetAcknowledge() == nil {
		h.changeCount++
	}
	h.commits.appendedCount++
	return h.writer.AppendEntry(record)
}

func (h *shardHost) FlushLog() { h.writer.FlushEntries() }

func (h *shardHost) SendEvents(events *pb.ShardEvents) {
	if events.Passive != nil || len(events.Results) > 0 {
		// These events may end the build.
		h.build.sendNewSpans()
	}
	events.Generation = h.configuration.Generation
	h.build.sendEvents(&pb.BuildEvents{Shards: []*pb.ShardEvents{events}})
}

func (h *shardHost) StartThread(image *pb.ThreadImage) { h.addThread(image, false) }

func (h *shardHost) wakeThrottledThreads() {
	throttled := h.throttled
	h.throttled = nil
	for _, t := range throttled {
		t.throttled = false
		t.wakeIfRunnable()
	}
}

func (h *shardHost) resendState() {
	h.reportRecoveryError()
	h.reportReady()
	if h.active {
		h.changeCount++
		h.shard.ResendState()
	}
}

func (h *shardHost) isPassiveReportDue() bool {
	return h.active && h.blockedCount == len(h.threads) && h.reportedChangeCount != h.changeCount
}

// reportPassive lets the coordinator detect that the build has ended or cannot proceed.
func (h *shardHost) reportPassive() {
	if h.isPassiveReportDue() {
		h.reportedChangeCount = h.changeCount
		h.shard.ReportPassive()
	}
}

func (h *shardHost) needsTick() bool {
	return h.active && (h.shard.NeedsTick() || h.isPassiveReportDue())
}

func (h *shardHost) handleTick() {
	if !h.active {
		return
	}
	h.shard.HandleTick()
	// Threads are blocked between any two messages, so only a whole tick without a change is worth a report.
	if h.tickChangeCount == h.changeCount {
		h.reportPassive()
	}
	h.tickChangeCount = h.changeCount
}
