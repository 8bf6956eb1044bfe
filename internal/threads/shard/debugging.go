package shard

import (
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// This file logs what a debugger does to a thread, so that a recovery or a handover neither loses nor repeats it.

// RecordRestart notes that thread is to restart from its checkpoint. BeginAttempt ends the request.
func (s *Shard) RecordRestart(thread ids.Thread) Effects {
	return s.executeRecord(&pb.Record{Thread: uint32(thread), Kind: &pb.Record_Restart{Restart: true}})
}

// RecordConsumption notes that the epoch of the thread's unconsumed hit has ended.
func (s *Shard) RecordConsumption(thread ids.Thread) Effects {
	return s.executeRecord(&pb.Record{Thread: uint32(thread), Kind: &pb.Record_Consume{Consume: true}})
}

// RecordPass replaces the thread's pass of the same breakpoint at the same site count. line is the message of a logpoint, or nil.
// Both belong to the shard afterwards.
func (s *Shard) RecordPass(thread ids.Thread, pass *pb.BreakpointPass, line *pb.LogLine) Effects {
	return s.executeRecord(&pb.Record{Thread: uint32(thread), Kind: &pb.Record_Pass{Pass: &pb.PassRecord{Pass: pass, Line: line}}})
}

// RecordCrash notes that debuggers stop at a crash in the thread's command. crash belongs to the shard afterwards.
func (s *Shard) RecordCrash(thread ids.Thread, crash *pb.NativeCrash) Effects {
	return s.executeRecord(&pb.Record{Thread: uint32(thread), Kind: &pb.Record_ShownCrash{ShownCrash: crash}})
}

// MergeCrash adds crash to a list such as pb.ThreadImage.ShownCrashes, which it may modify.
func MergeCrash(crashes []*pb.NativeCrash, crash *pb.NativeCrash) []*pb.NativeCrash {
	index := slices.IndexFunc(crashes, func(other *pb.NativeCrash) bool { return other.Cause == crash.Cause })
	if index < 0 {
		return append(crashes, crash)
	}
	if crash.Count > crashes[index].Count {
		crashes[index] = crash
	}
	return crashes
}

// GetPassCount returns the highest ordinal of the shard's passes of a breakpoint.
func (s *Shard) GetPassCount(breakpointID uint32) uint64 { return s.state.passCounts[breakpointID] }

// CopyPass returns what thread has logged about its pass of a breakpoint at siteCount, which may be nothing.
func CopyPass(thread *pb.ThreadImage, breakpointID uint32, siteCount uint64) *pb.BreakpointPass {
	for _, pass := range thread.Passes {
		if pass.BreakpointId == breakpointID && pass.SiteCount == siteCount {
			return pass.CloneVT()
		}
	}
	return &pb.BreakpointPass{BreakpointId: breakpointID, SiteCount: siteCount}
}

func (s *state) applyPass(thread *pb.ThreadImage, record *pb.PassRecord) {
	pass := record.Pass
	thread.Passes = append(slices.DeleteFunc(thread.Passes, func(other *pb.BreakpointPass) bool {
		return other.SiteCount != pass.SiteCount || other.BreakpointId == pass.BreakpointId
	}), pass)
	if pass.Ordinal > 0 {
		s.passCounts[pass.BreakpointId] = max(s.passCounts[pass.BreakpointId], pass.Ordinal)
	}
	if pass.IsAnswered {
		s.answeredPassCounts[pass.BreakpointId] = max(s.answeredPassCounts[pass.BreakpointId], pass.Ordinal)
	}
	if pass.IsSatisfied && !pass.IsWritten {
		s.satisfiedPassCounts[pass.BreakpointId]++
	}
	if record.Line != nil {
		s.appendLine(thread, record.Line)
	}
}

// RecordPosition notes where thread is, so that a replay ends there. record belongs to the shard afterwards.
func (s *Shard) RecordPosition(thread ids.Thread, record *pb.PositionRecord) Effects {
	return s.executeRecord(&pb.Record{Thread: uint32(thread), Kind: &pb.Record_Position{Position: record}})
}

func applyPosition(thread *pb.ThreadImage, record *pb.PositionRecord) {
	if record.GetPosition() != nil {
		thread.Position, thread.Wait = record.Position, record.Wait
	}
}

// resetPosition follows a change of the history. position is that of its last step, or nil.
func resetPosition(thread *pb.ThreadImage, position *pb.ExecutionPoint) {
	thread.Position, thread.Wait, thread.UnconsumedHit, thread.Passes, thread.ShownCrashes = position, nil, nil, nil, nil
	thread.IsFailureTrapped = false
}

// IsBlockedAtPosition reports whether only another thread can end the logged wait of thread.
func (s *Shard) IsBlockedAtPosition(thread *pb.ThreadImage) bool {
	hasEnded := func(id uint32) bool { return s.HasResult(ids.Thread(id)) }
	return thread.Wait.GetBlocked() && !slices.ContainsFunc(thread.Wait.WaitsFor, hasEnded)
}
