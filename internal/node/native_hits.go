package node

import (
	"context"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/exec/breakpoints"
	"allstop/internal/language/interpreter"
	"allstop/internal/node/executor"
	"allstop/internal/node/gate"
)

// nativeHits passes the hits of one command to the gate. Only crashes are logged, because a recovered thread runs its command anew.
type nativeHits struct {
	thread *thread
	job    *executor.Job
}

// setNativeBreakpoints applies b.breakpoints to the build's commands.
func (b *build) setNativeBreakpoints() {
	b.commands.SetBreakpoints(b.breakpoints, func(status *pb.BreakpointStatus) {
		b.runLocked(func() {
			b.link.sendFrame(&pb.NodeFrame{Kind: &pb.NodeFrame_BreakpointStatus{BreakpointStatus: status}})
		})
	})
}

// NewHitHandler implements executor.Host.
func (b *build) NewHitHandler(job *executor.Job) func(context.Context, *pb.Hit) {
	b.Lock()
	defer b.Unlock()
	if t := b.threads[ids.Thread(job.Producer.GetId())]; t != nil && t.job == job {
		return nativeHits{t, job}.handleHit
	}
	return nil
}

// bypassCacheForBreakpoints makes job run if there is a native breakpoint, since only a run shows which code a command loads.
func (t *threadRun) bypassCacheForBreakpoints(job *executor.Job) {
	if job.ForceReason == "" && !t.build.commands.GetBreakpoints().IsEmpty() {
		job.ForceReason = "the build has a breakpoint in native code"
	}
}

// isCurrent reports whether the thread still waits for the command. The build's lock must be held.
func (h nativeHits) isCurrent() bool { return h.thread.job == h.job && !h.thread.isInterrupted() }

// handleHit is a breakpoints.HitHandler.
func (h nativeHits) handleHit(ctx context.Context, hit *pb.Hit) {
	b := h.thread.build
	crash := hit.Native.GetCrash().CloneVT()
	if crash != nil {
		if crash.Count = h.job.ShownCrashes.CountCrash(crash.Cause); !b.commands.GetBreakpoints().StopsAtFailures() {
			return
		}
		hit.Text = interpreter.DescribeCrash(hit.Text, b.executor.RecordJob(h.job))
		crash.Node, crash.Text = b.node.record.Peer.Name, hit.Text
	} else if !b.commands.GetBreakpoints().FilterHit(ctx, hit, h) {
		return
	}
	// The command of an interrupted thread is about to be killed, and stays at its breakpoint until then.
	var released <-chan struct{}
	isSkipped := false
	b.runLocked(func() {
		// A frozen shard cannot log a crash, so no debugger may see it.
		if isSkipped = crash != nil && h.thread.host.handover.isFrozen(); isSkipped || !h.isCurrent() {
			return
		}
		if hit.Thread, released = uint32(h.thread.id), b.heldHits.HoldHit(hit); crash != nil {
			h.thread.recordShownCrash(crash)
		}
		b.gate.AddHit(hit, nil)
		b.gate.AdvanceStop()
	})
	if !isSkipped {
		breakpoints.AwaitRelease(ctx, released)
	}
}

// TryWriteMessage implements breakpoints.PassHandler, as threadRun.WriteLogpoint does for Starlark.
func (h nativeHits) TryWriteMessage(_ context.Context, message *pb.NativeMessage) bool {
	t, b := h.thread, h.thread.build
	b.Lock()
	defer b.Unlock()
	if t.host.handover.isFrozen() {
		return false
	}
	if !h.isCurrent() {
		return true
	}
	isStepping := b.gate.GetPhase() == gate.Stepping && ids.Thread(b.participant.GetStep().GetThread()) == t.id
	if !isStepping && !b.gate.AdmitsThread(t.id, true) || t.host.isCongested() || t.host.shard.GetUnsavedLogSize() >= maxUnsavedLogSize {
		return false
	}
	pass := &pb.BreakpointPass{BreakpointId: message.BreakpointId, SiteCount: t.interpreter.GetSiteCount(), IsWritten: true}
	line := &pb.LogLine{Node: b.node.record.Peer.Name, ClockNs: b.clock.ReadNs(), Text: []byte(message.Text), LogpointId: message.BreakpointId}
	t.host.applyEffects(t.host.shard.RecordPass(t.id, pass, line))
	return true
}

// CountPass implements breakpoints.PassHandler, as threadRun.CountHit does for Starlark.
func (h nativeHits) CountPass(ctx context.Context, breakpointID uint32) bool {
	answer := make(chan bool, 1)
	for !h.tryRequestCount(breakpointID, answer) {
		if !wakeup.SleepFor(ctx, commandPollInterval) {
			return false
		}
	}
	select {
	case isSatisfied := <-answer:
		return isSatisfied
	case <-ctx.Done():
		return false
	}
}

// tryRequestCount returns false, without an effect, while the shard is frozen and so cannot log the pass.
func (h nativeHits) tryRequestCount(breakpointID uint32, answer chan<- bool) (isDone bool) {
	t := h.thread
	t.build.runLocked(func() {
		if isDone = !t.host.handover.isFrozen(); !isDone || !h.isCurrent() {
			return
		}
		pass := &pb.BreakpointPass{BreakpointId: breakpointID, SiteCount: t.interpreter.GetSiteCount(), Ordinal: t.host.shard.GetPassCount(breakpointID) + 1}
		t.host.applyEffects(t.host.shard.RecordPass(t.id, pass.CloneVT(), nil))
		request := &pb.HitCountRequest{BreakpointId: breakpointID, Shard: uint32(t.host.id), Ordinal: pass.Ordinal}
		t.build.link.sendRequest(&pb.NodeFrame{Kind: &pb.NodeFrame_HitCountRequest{HitCountRequest: request}}, &request.Id, func(frame *pb.ControllerFrame) {
			if pass.IsAnswered, pass.IsSatisfied = true, frame.GetHitCountResponse().Satisfied; h.isCurrent() {
				t.host.applyEffects(t.host.shard.RecordPass(t.id, pass, nil))
			}
			answer <- pass.IsSatisfied
		})
	})
	return isDone
}
