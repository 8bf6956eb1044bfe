package shard

import (
	"cmp"
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/threads/tieredlog"
)

// Histories, redo steps, results, lineage records and the archive grow for as long as a build runs, so they are tiered logs.
// The node spills their tails in the background, which keeps the state, its images and its event log small.

const (
	// MaxBufferSize is the default of SetBufferSize, and spillSize the size of the tails from which it spills.
	MaxBufferSize = 16 << 20
	spillSize     = MaxBufferSize / 4
	// minTailSize is the size below which a tail is not worth the references that replace it.
	minTailSize = 4 << 10
)

// Spill moves the tails of some logs of a shard to one segment.
type Spill struct {
	targets []spillTarget
	// headers and stored have an element for each target.
	headers, stored []*pb.TieredLog
}

type spillTarget struct {
	thread ids.Thread
	kind   pb.SpillRecord_Log
	log    *pb.TieredLog
}

// SetBufferSize sets the size of the tails, and of the unacknowledged spawns, results and messages, at which the shard's
// threads wait. The host must check NeedsSpill afterwards.
func (s *Shard) SetBufferSize(size int) { s.bufferSize = size }

// GetBufferSize returns the argument of SetBufferSize.
func (s *Shard) GetBufferSize() int { return cmp.Or(s.bufferSize, MaxBufferSize) }

// NeedsSpill reports whether the caller is to call PlanSpill, unless a spill is in progress.
func (s *Shard) NeedsSpill() bool { return s.state.spillableSize >= s.GetBufferSize()/4 }

// IsAwaitingSpill reports whether threads must wait for a spill.
func (s *Shard) IsAwaitingSpill() bool { return s.state.spillableSize >= s.GetBufferSize() }

// IsOutboxFull reports whether threads must wait for other shards to accept spawns, results and messages.
func (s *Shard) IsOutboxFull() bool { return s.state.outboxSize >= s.GetBufferSize() }

// PlanSpill selects the longest tails. The short ones often end with their thread or at its next continue_as.
func (s *Shard) PlanSpill() *Spill {
	return s.planSpill(minTailSize, min(s.state.spillableSize-s.GetBufferSize()/16, MaxBufferSize))
}

// planSpill selects tails of at least tailSize bytes until they amount to totalSize.
func (s *Shard) planSpill(tailSize, totalSize int) *Spill {
	var targets []spillTarget
	addTargets := func(thread ids.Thread, kinds ...pb.SpillRecord_Log) {
		for _, kind := range kinds {
			if log := s.state.getLog(thread, kind); len(log.GetTail()) >= tailSize {
				targets = append(targets, spillTarget{thread: thread, kind: kind, log: log})
			}
		}
	}
	addTargets(0, pb.SpillRecord_LOG_RESULTS, pb.SpillRecord_LOG_LINEAGE, pb.SpillRecord_LOG_ARCHIVE)
	for id := range s.state.threads {
		addTargets(id, pb.SpillRecord_LOG_HISTORY, pb.SpillRecord_LOG_REDO)
	}
	slices.SortFunc(targets, func(a, b spillTarget) int {
		return cmp.Or(len(b.log.Tail)-len(a.log.Tail), cmp.Compare(a.thread, b.thread), cmp.Compare(a.kind, b.kind))
	})
	spill := &Spill{}
	// A reader holds a whole segment in memory, so the rest of a long tail stays for the next spill.
	for index, size := 0, 0; index < len(targets) && size < min(totalSize, MaxBufferSize); index++ {
		header := tieredlog.CopyPrefixHeader(targets[index].log, MaxBufferSize-size)
		spill.targets, spill.headers = append(spill.targets, targets[index]), append(spill.headers, header)
		size += len(header.Tail)
	}
	return spill
}

// WriteSegment stores the tails. It may run on any goroutine while the shard changes.
func (p *Spill) WriteSegment(store tieredlog.Store) (err error) {
	p.stored, err = tieredlog.SpillTails(p.headers, store)
	return err
}

// FinishSpill frees the tails that spill has stored, except those of logs that have been replaced since.
func (s *Shard) FinishSpill(spill *Spill) Effects {
	for index, target := range spill.targets {
		if s.state.getLog(target.thread, target.kind) == target.log {
			record := &pb.SpillRecord{Log: target.kind, Stored: spill.stored[index]}
			s.appendRecord(&pb.Record{Thread: uint32(target.thread), Kind: &pb.Record_Spill{Spill: record}})
		}
	}
	if s.open {
		s.acceptWaitingEnvelopes()
	}
	return s.takeEffects()
}

// getLog returns nil if the thread or its log does not exist.
func (s *state) getLog(thread ids.Thread, kind pb.SpillRecord_Log) *pb.TieredLog {
	switch kind {
	case pb.SpillRecord_LOG_HISTORY:
		return s.threads[thread].GetHistory()
	case pb.SpillRecord_LOG_REDO:
		return s.threads[thread].GetRedo().GetSteps()
	case pb.SpillRecord_LOG_ARCHIVE:
		return s.archive.Log
	case pb.SpillRecord_LOG_RESULTS:
		return s.results
	}
	return s.lineage
}

func (s *state) applySpill(thread ids.Thread, record *pb.SpillRecord) {
	log := s.getLog(thread, record.Log)
	s.countLog(log, -1)
	tieredlog.ApplySpill(log, record.Stored)
	s.countLog(log, 1)
}

// appendEntry returns the offset of entry in log.
func (s *state) appendEntry(log *pb.TieredLog, entry tieredlog.Entry) uint64 {
	offset := tieredlog.GetSize(log)
	s.countLog(log, -1)
	tieredlog.AppendEntry(log, entry)
	s.countLog(log, 1)
	return offset
}

// countLog adds log to spillableSize if sign is 1, and subtracts it if sign is -1.
func (s *state) countLog(log *pb.TieredLog, sign int) {
	if size := len(log.GetTail()); size >= minTailSize {
		s.spillableSize += sign * size
	}
}

func (s *state) countThreadLogs(thread *pb.ThreadImage, sign int) {
	s.countLog(thread.History, sign)
	s.countLog(thread.Redo.GetSteps(), sign)
}

// countEnvelopes does the same for outboxSize.
func (s *state) countEnvelopes(sign int, envelopes ...*pb.Envelope) {
	for _, envelope := range envelopes {
		switch envelope.Kind.(type) {
		case *pb.Envelope_Spawn, *pb.Envelope_Result, *pb.Envelope_Message:
			s.outboxSize += sign * envelope.SizeVT()
		}
	}
}
