package node

import (
	"context"

	"allstop/internal/base/pb"
	"allstop/internal/node/executor"
)

// nativeHits passes the hits of one command to the gate. They are not logged, because a recovered thread runs its command anew.
type nativeHits struct {
	run *threadRun
	job *executor.Job
}

// setNativeBreakpoints applies b.breakpoints to the build's commands.
func (b *build) setNativeBreakpoints() {
	b.commands.SetBreakpoints(b.breakpoints, func(status *pb.BreakpointStatus) {
		b.runLocked(func() {
			b.link.sendFrame(&pb.NodeFrame{Kind: &pb.NodeFrame_BreakpointStatus{BreakpointStatus: status}})
		})
	})
}

// enableNativeBreakpoints also keeps the cache from answering job, since only a run shows which code a command loads.
func (t *threadRun) enableNativeBreakpoints(job *executor.Job) {
	job.HandleHit = nativeHits{t, job}.handleHit
	if job.ForceReason == "" && !t.build.commands.GetBreakpoints().IsEmpty() {
		job.ForceReason = "the build has a breakpoint in native code"
	}
}

// isCurrent reports whether the thread still waits for the command. The build's lock must be held.
func (h nativeHits) isCurrent() bool { return h.run.job == h.job && !h.run.isInterrupted() }

// handleHit is a breakpoints.HitHandler.
func (h nativeHits) handleHit(ctx context.Context, hit *pb.Hit) {
	b := h.run.build
	if !b.commands.GetBreakpoints().ApplyHitConditions(hit, func(id uint32) bool { return h.countPass(ctx, id) }) {
		return
	}
	// The command of an interrupted thread is about to be killed, and stays at its breakpoint until then.
	var released <-chan struct{}
	b.runLocked(func() {
		if h.isCurrent() {
			hit.Thread, released = uint32(h.run.id), b.heldHits.HoldHit(hit)
			b.gate.AddHit(hit, nil)
			b.gate.AdvanceStop()
		}
	})
	select {
	case <-released:
	case <-ctx.Done():
	}
}

// countPass is threadRun.CountHit for a command.
func (h nativeHits) countPass(ctx context.Context, breakpointID uint32) bool {
	t, answer := h.run, make(chan bool, 1)
	t.build.runLocked(func() {
		if !h.isCurrent() {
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
	select {
	case isSatisfied := <-answer:
		return isSatisfied
	case <-ctx.Done():
		return false
	}
}
