package eventlog

import (
	"math/rand/v2"
	"sync"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/mesh"
	"allstop/internal/net/transport"
)

// WriterConfig describes one generation of a log. Its callbacks may be nil. They hold no lock of
// this package, never run inside a method of Writer, and may run concurrently, out of order, or
// just after Close. They delay the other frames of a mesh link, so they must not block for long.
type WriterConfig struct {
	ID ID
	// Backups are 1 to BackupCount+1 other nodes.
	Backups []*pb.Peer
	// IsCopy is the argument of GetWriteQuorum.
	IsCopy bool
	// Image is the state before entry 1, or nil for a new shard. It must not be changed later.
	Image []byte
	// OnReady is called once, when a read quorum holds Image.
	OnReady func()
	// OnCommit is called when a write quorum holds all entries up to index.
	OnCommit func(index uint64)
	// OnFence is called, perhaps repeatedly, when a backup reports that a recovery has sealed or dropped the log.
	OnFence func()
}

// Writer appends to one log. Its methods are safe for concurrent use and never block.
// Once all entries are committed it has no timer.
type Writer struct {
	service  *Service
	build    ids.Build
	onReady  func()
	onCommit func(index uint64)
	onFence  func()

	mutex     sync.Mutex
	machine   *writerMachine
	timer     *time.Timer
	timerTime time.Duration // At or before the machine's deadline.
	isClosed  bool
	// scheduledOffset is the end of the entries that wait for the next group commit.
	scheduledOffset uint64
	// releaseLinks releases the direct links to the backups.
	releaseLinks []func()
}

// OpenWriter starts the log config.ID. A log has one writer, ever: backups ignore a second one.
func (s *Service) OpenWriter(config WriterConfig) *Writer {
	w := &Writer{
		service:   s,
		build:     config.ID.Build,
		onReady:   config.OnReady,
		onCommit:  config.OnCommit,
		onFence:   config.OnFence,
		timerTime: never,
	}
	w.machine = newWriterMachine(config.ID, rand.Uint64(), config.Backups, config.IsCopy, config.Image, w.sendFrameLocked)
	w.timer = time.AfterFunc(never, w.handleTimer)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	s.writers.Store(w.machine.writerID, w)
	w.isClosed = s.ctx.Err() != nil
	for _, backup := range config.Backups {
		w.releaseLinks = append(w.releaseLinks, s.mesh.RetainDirectLink(backup))
	}
	if w.machine.isReady() && w.onReady != nil {
		go w.onReady()
	}
	w.advanceTimeLocked(s.getTime())
	return w
}

// AppendEntry encodes entry and returns its index, which counts from 1. Without a FlushEntries, the entry is
// sent after about 50 ms.
func (w *Writer) AppendEntry(entry transport.Message) uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	now := w.service.getTime()
	index := w.machine.appendEntry(now, entry)
	w.advanceTimeLocked(now)
	return index
}

// FlushEntries sends the appended entries to the fastest write quorum now, and to the other within milliseconds
// unless they are committed by then.
func (w *Writer) FlushEntries() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.machine.flushEntries()
	w.advanceTimeLocked(w.service.getTime())
}

// FlushUrgently is FlushEntries for a commit that a stop waits for. It writes to all backups at once, and neither
// the writes nor their acknowledgements wait for other frames.
func (w *Writer) FlushUrgently() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.machine.flushUrgently()
	w.advanceTimeLocked(w.service.getTime())
}

// ScheduleFlush is FlushEntries, except that a busy node leaves the flush to its next group commit, for up to 16 ms.
func (w *Writer) ScheduleFlush() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if now := w.service.getTime(); w.service.groups.deferFlush(now, w.build) {
		w.scheduledOffset = w.machine.getEndOffset()
	} else {
		w.machine.flushEntries()
		w.advanceTimeLocked(now)
	}
}

// ExpediteFlush calls FlushEntries if a flush waits for the next group commit, or the last one is not committed yet.
func (w *Writer) ExpediteFlush() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.scheduledOffset > w.machine.commitOffset {
		w.scheduledOffset = 0
		w.machine.flushEntries()
		w.advanceTimeLocked(w.service.getTime())
	}
}

// joinGroup flushes if a flush is scheduled, or the lazy delay of an entry may end before the next group.
func (w *Writer) joinGroup(now time.Duration, secondary ids.Node) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if interval := w.service.groups.interval; w.scheduledOffset > w.machine.dueOffset || w.machine.lazyDeadline <= now+2*interval {
		w.machine.flushInGroup(secondary, 2*interval)
		w.advanceTimeLocked(now)
	}
}

// GetBacklogSize returns the bytes that are appended and not committed. The caller bounds them by
// back pressure.
func (w *Writer) GetBacklogSize() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return int(w.machine.getEndOffset() - w.machine.commitOffset)
}

// HasAdvancedWithin reports whether a write quorum has acknowledged further bytes during the last duration.
func (w *Writer) HasAdvancedWithin(duration time.Duration) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.machine.hasAdvancedAfter(w.service.getTime() - duration)
}

// ShouldCompact reports whether the entries since the last image exceed both its size and 1 MiB.
// Compacting then bounds the size of the copies, and the writer's memory while a backup is dead.
func (w *Writer) ShouldCompact() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.machine.shouldCompact()
}

// CompactLog replaces all appended entries by image, which must not be changed later.
// Commits go on while the backups receive it.
func (w *Writer) CompactLog(image []byte) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.machine.compactLog(image)
	w.advanceTimeLocked(w.service.getTime())
}

// Close ends replication. The backups keep their copies.
func (w *Writer) Close() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isClosed = true
	w.timer.Stop()
	for _, release := range w.releaseLinks {
		release()
	}
	w.releaseLinks = nil
	w.service.writers.Delete(w.machine.writerID)
}

func (w *Writer) sendFrameLocked(to *pb.Peer, frame *pb.EventLogFrame) {
	if w.machine.hasUrgentEntries() {
		w.service.mesh.SendImmediately(to.Name, mesh.ProtocolEventLog, frame)
	} else {
		w.service.sendFrame(to, frame)
	}
}

func (w *Writer) handleTimer() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.timerTime = never
	w.advanceTimeLocked(w.service.getTime())
}

func (w *Writer) handleAcknowledgement(from ids.Node, acknowledgement *pb.EventLogWriteAcknowledgement) {
	w.mutex.Lock()
	now, wasReady, previousIndex := w.service.getTime(), w.machine.isReady(), w.machine.commitIndex
	previousSecondary := w.machine.getSecondary()
	w.machine.handleAcknowledgement(now, from, acknowledgement)
	if secondary := w.machine.getSecondary(); secondary != previousSecondary {
		w.service.groups.setSecondary(secondary)
	}
	w.advanceTimeLocked(now)
	isReady, index := w.machine.isReady(), w.machine.commitIndex
	w.mutex.Unlock()
	if isReady && !wasReady && w.onReady != nil {
		w.onReady()
	}
	if index > previousIndex && w.onCommit != nil {
		w.onCommit(index)
	}
}

func (w *Writer) advanceTimeLocked(now time.Duration) {
	if w.isClosed {
		return
	}
	// A timer that fires early is harmless, so a later deadline does not move it.
	if deadline := w.machine.advanceTime(now); deadline < w.timerTime {
		w.timer.Reset(deadline - now)
		w.timerTime = deadline
	} else if deadline == never && w.timerTime != never {
		w.timer.Stop()
		w.timerTime = never
	}
}
