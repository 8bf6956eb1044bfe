package clientagent

import (
	"context"
	"maps"
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/stop/epoch"
)

// clientPasses implements breakpoints.PassHandler for a command of thread.
type clientPasses struct {
	gate   *gate
	thread uint32
}

// CountPass asks the coordinator.
func (p clientPasses) CountPass(ctx context.Context, breakpointID uint32) bool {
	h := &p.gate.hits
	p.gate.mutex.Lock()
	h.passCounts[breakpointID]++
	answer := h.addRequest(&pb.HitCountRequest{BreakpointId: breakpointID, Ordinal: h.passCounts[breakpointID]})
	p.gate.mutex.Unlock()
	return awaitAnswer(ctx, answer)
}

// TryWriteMessage returns once the debug session has confirmed the sealed message.
func (p clientPasses) TryWriteMessage(ctx context.Context, message *pb.NativeMessage) bool {
	request := &pb.HitCountRequest{BreakpointId: message.BreakpointId, Thread: p.thread, SealedMessage: sealMessage(message.Text)}
	p.gate.mutex.Lock()
	state := p.gate.participant.GetGate()
	if state == epoch.GateClosed || state == epoch.GateStepping && p.gate.participant.GetStep().GetThread() != p.thread {
		p.gate.mutex.Unlock()
		return false
	}
	answer := p.gate.hits.addRequest(request)
	p.gate.mutex.Unlock()
	awaitAnswer(ctx, answer)
	return true
}

func (h *nativeHits) addRequest(request *pb.HitCountRequest) (answer chan bool) {
	h.lastRequestID++
	request.Id, request.Shard, answer = h.lastRequestID, uint32(ids.ClientShard), make(chan bool, 1)
	h.requests[request.Id] = hitCountRequest{request, answer}
	h.sendCountRequest(request.Id)
	return answer
}

func awaitAnswer(ctx context.Context, answer <-chan bool) bool {
	select {
	case isSatisfied := <-answer:
		return isSatisfied
	case <-ctx.Done():
		return false
	}
}

func (g *gate) handleCountResponse(response *pb.HitCountResponse) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	h := &g.hits
	request, isPending := h.requests[response.Id]
	if !isPending {
		return
	}
	delete(h.requests, response.Id)
	if h.answeredCounts[request.BreakpointId] = max(h.answeredCounts[request.BreakpointId], request.Ordinal); response.Satisfied {
		h.satisfiedCounts[request.BreakpointId]++
	}
	request.answer <- response.Satisfied
}

// addPassCounts completes status, which may be nil, for a new coordinator.
func (h *nativeHits) addPassCounts(status *pb.GateStatus) {
	if status != nil {
		status.AnsweredPassCounts, status.SatisfiedPassCounts = maps.Clone(h.answeredCounts), maps.Clone(h.satisfiedCounts)
	}
}

// setBreakpointsLocked leaves out the breakpoints through which another user would learn about the memory of a process on this machine.
func (g *gate) setBreakpointsLocked(set *pb.BreakpointSet) {
	g.commands.SetBreakpoints(&pb.BreakpointSet{
		Attached: set.Attached, StopOnFailure: set.StopOnFailure,
		Breakpoints: slices.DeleteFunc(slices.Clone(set.Breakpoints), func(breakpoint *pb.Breakpoint) bool {
			isRefused := breakpoint.IsNative && breakpoint.IsOfOtherUser && (breakpoint.Condition != "" || breakpoint.LogMessage != "")
			if isRefused {
				go g.sendBreakpointStatus(&pb.BreakpointStatus{BreakpointId: breakpoint.Id, Problem: "on the client, only the build's owner may use conditions and logpoints"})
			}
			return isRefused
		}),
	}, g.sendBreakpointStatus)
}
