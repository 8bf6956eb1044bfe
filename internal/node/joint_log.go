package node

import (
	"time"

	"allstop/internal/base/pb"
	"allstop/internal/net/transport"
)

// An owner that gets other backups cannot know when Raft makes their log the active one. Until it has heard of that, it writes to
// both logs, and a record is committed once both have it. A backup that leaves therefore makes no message or stop wait for Raft.

// hostedLog is one generation of the event log, as its writer knows it.
type hostedLog struct {
	configuration *pb.LogConfiguration
	writer        logWriter
	// imageIndex is the shard's last record in the image with which the log began. Its backups hold backedUpCount further ones.
	imageIndex, backedUpCount uint64
	// lacksRecords is set once a record of a frozen shard has been left out.
	lacksRecords bool
	// mayHaveOldSeal is set if another node may have owned a generation between this one and the present one, and sealed this log for it.
	mayHaveOldSeal bool
}

func (l *hostedLog) getBackedUpIndex() uint64 { return l.imageIndex + l.backedUpCount }

// jointWriter is the logWriter of a host that has two logs.
type jointWriter struct{ present, previous logWriter }

func (w jointWriter) AppendEntry(entry transport.Message) uint64 {
	w.previous.AppendEntry(entry)
	return w.present.AppendEntry(entry)
}

func (w jointWriter) FlushEntries() {
	w.previous.FlushEntries()
	w.present.FlushEntries()
}

func (w jointWriter) FlushUrgently() {
	w.previous.FlushUrgently()
	w.present.FlushUrgently()
}

func (w jointWriter) ScheduleFlush() {
	w.previous.ScheduleFlush()
	w.present.ScheduleFlush()
}

func (w jointWriter) ExpediteFlush() {
	w.previous.ExpediteFlush()
	w.present.ExpediteFlush()
}

func (w jointWriter) GetBacklogSize() int {
	return max(w.previous.GetBacklogSize(), w.present.GetBacklogSize())
}

func (w jointWriter) HasAdvancedWithin(duration time.Duration) bool {
	return w.previous.HasAdvancedWithin(duration) || w.present.HasAdvancedWithin(duration)
}

func (w jointWriter) ShouldCompact() bool { return w.present.ShouldCompact() }

func (w jointWriter) CompactLog(image []byte) {
	w.previous.CompactLog(image)
	w.present.CompactLog(image)
}

func (w jointWriter) Close() {
	w.previous.Close()
	w.present.Close()
}

// replaceLog gives the running host the current log of record. It keeps the active one, unless that lacks records.
func (h *shardHost) replaceLog(record *pb.Shard) {
	var active *hostedLog
	for _, log := range []*hostedLog{h.log, h.previousLog} {
		if log != nil && log.configuration.Generation == record.Active.Generation && !log.lacksRecords {
			active = log
		} else if log != nil {
			log.writer.Close()
		}
	}
	lastGeneration := h.configuration.Generation
	if h.handover != nil {
		lastGeneration = max(lastGeneration, h.handover.record.Log.Generation)
	}
	if active != nil && record.Current.Generation > lastGeneration+1 {
		active.mayHaveOldSeal = true
	}
	h.obsoleteLogs = append(h.obsoleteLogs, h.configuration)
	h.openLog(record.Current, h.shard.SwitchLog())
	if h.previousLog = active; active != nil {
		h.writer = jointWriter{h.log.writer, active.writer}
		h.applyEffects(h.shard.BeginJointCommits(active.getBackedUpIndex()))
	}
}

// isFencedBy reports whether a seal of log shows that a later generation has another owner. Recovery seals the active log, which may be the previous one.
func (h *shardHost) isFencedBy(log *hostedLog) bool {
	return log == h.log || log == h.previousLog && !log.mayHaveOldSeal
}

// closePreviousLog follows the activation of the present log.
func (h *shardHost) closePreviousLog() {
	if h.previousLog != nil {
		h.previousLog.writer.Close()
		h.previousLog, h.writer = nil, h.log.writer
	}
}

// canCommit reports whether recovery would read a log to which the host writes.
func (h *shardHost) canCommit() bool { return h.isActive || h.previousLog != nil }

// handleLogCommit ignores a log that the host has closed.
func (h *shardHost) handleLogCommit(log *hostedLog, count uint64) {
	switch log.backedUpCount = max(log.backedUpCount, count); log {
	case h.log:
		h.handleCommit(count)
	case h.previousLog:
		h.applyEffects(h.shard.CommitPreviousRecords(log.getBackedUpIndex()))
		h.runCommitWaiters()
	}
}
