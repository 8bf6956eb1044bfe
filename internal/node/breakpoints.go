package node

import (
	"allstop/internal/base/pb"
	"allstop/internal/threads/shard"
)

// CountHit asks the coordinator, which counts the passes of a breakpoint on all nodes. The event log has the ordinal of
// the pass in its shard, so the coordinator counts it once even if a recovered thread asks again.
func (t *threadRun) CountHit(breakpointID uint32) bool {
	b, h := t.build, t.host
	b.Lock()
	defer b.Unlock()
	pass := shard.CopyPass(t.image, breakpointID, t.interpreter.GetSiteCount())
	if pass.IsAnswered {
		return pass.IsSatisfied
	}
	// The wait for the coordinator is part of the thread's time slice, so that concurrent passes hit in one epoch.
	waker := t.waker
	t.setPassConcurrent(t.task.IsFresh())
	defer t.setPassConcurrent(false)
	if t.passGate(pb.Activity_ACTIVITY_CODE) != nil {
		return false
	}
	if pass.Ordinal == 0 {
		t.recordPositionIn(pb.Activity_ACTIVITY_CODE)
		pass.Ordinal = h.shard.GetPassCount(breakpointID) + 1
		h.applyEffects(h.shard.RecordPass(t.id, pass.CloneVT(), nil))
	}
	var response *pb.HitCountResponse
	request := &pb.HitCountRequest{BreakpointId: breakpointID, Shard: uint32(h.id), Ordinal: pass.Ordinal}
	b.link.sendRequest(&pb.NodeFrame{Kind: &pb.NodeFrame_HitCountRequest{HitCountRequest: request}}, &request.Id, func(frame *pb.ControllerFrame) {
		if response = frame.GetHitCountResponse(); !t.isInterrupted() {
			pass.IsAnswered, pass.IsSatisfied = true, response.Satisfied
			h.applyEffects(h.shard.RecordPass(t.id, pass, nil))
		}
		t.wakeIfRunnable()
	})
	defer delete(b.link.requests, request.Id)
	err := t.waitUntil(pb.Activity_ACTIVITY_CODE, condition{isMet: func() bool { return response != nil }})
	t.waker = waker
	t.task.SetFresh(false)
	return err == nil && response.Satisfied
}

func (t *thread) setPassConcurrent(isConcurrent bool) {
	t.build.concurrentPassCount += toCount(isConcurrent) - toCount(t.isPassConcurrent)
	t.isPassConcurrent = isConcurrent
}

func (b *build) HasConcurrentPasses() bool { return b.concurrentPassCount > 0 }

// WriteLogpoint adds text to the shard's log lines, and so has their order, durability and flow control.
func (t *threadRun) WriteLogpoint(breakpointID uint32, text string) {
	t.build.Lock()
	defer t.build.Unlock()
	pass := shard.CopyPass(t.image, breakpointID, t.interpreter.GetSiteCount())
	if !pass.IsWritten && t.waitForLogCapacity() == nil {
		t.recordPositionIn(pb.Activity_ACTIVITY_CODE)
		pass.IsWritten = true
		line := &pb.LogLine{Node: t.build.node.record.Peer.Name, ClockNs: t.build.clock.ReadNs(), Text: []byte(text), LogpointId: breakpointID}
		t.host.applyEffects(t.host.shard.RecordPass(t.id, pass, line))
	}
}

// waitForLogCapacity passes the gate once the coordinator has saved enough of the shard's lines.
func (t *thread) waitForLogCapacity() error {
	hasCapacity := func() bool { return t.host.shard.GetUnsavedLogSize() < maxUnsavedLogSize }
	return t.waitUntil(pb.Activity_ACTIVITY_CODE, condition{isMet: hasCapacity, waiters: &t.host.lineWaiters})
}
