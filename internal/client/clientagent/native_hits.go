package clientagent

import (
	"context"
	"maps"
	"slices"
	"time"

	"allstop/internal/base/pb"
	"allstop/internal/exec/breakpoints"
)

// nativeHits is the state of the breakpoints in local commands. gate.mutex guards it.
type nativeHits struct {
	held breakpoints.HeldHits
	// sendFrame uses the stream of the last directive. No command runs before the first.
	sendFrame func(*pb.NodeFrame)
	// The counts are indexed by the id of a breakpoint, and requests by that of an unanswered request.
	passCounts, answeredCounts, satisfiedCounts map[uint32]uint64
	requests                                    map[uint64]hitCountRequest
	lastRequestID                               uint64
}

type hitCountRequest struct {
	*pb.HitCountRequest
	answer chan bool
}

func newNativeHits() nativeHits {
	return nativeHits{passCounts: map[uint32]uint64{}, answeredCounts: map[uint32]uint64{}, satisfiedCounts: map[uint32]uint64{}, requests: map[uint64]hitCountRequest{}}
}

func (h *nativeHits) sendStopRequest(request *pb.StopRequest) {
	if request != nil {
		h.sendFrame(&pb.NodeFrame{Kind: &pb.NodeFrame_StopRequest{StopRequest: request}})
	}
}

func (h *nativeHits) sendCountRequest(id uint64) {
	h.sendFrame(&pb.NodeFrame{Kind: &pb.NodeFrame_HitCountRequest{HitCountRequest: h.requests[id].HitCountRequest}})
}

// adoptStream precedes each directive. One follows every reconnection, so it repeats the requests that may have been lost.
func (g *gate) adoptStream(sendFrame func(*pb.NodeFrame)) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.hits.sendFrame = sendFrame
	for _, id := range slices.Sorted(maps.Keys(g.hits.requests)) {
		g.hits.sendCountRequest(id)
	}
}

func (g *gate) sendBreakpointStatus(status *pb.BreakpointStatus) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.hits.sendFrame(&pb.NodeFrame{Kind: &pb.NodeFrame_BreakpointStatus{BreakpointStatus: status}})
}

// newHitHandler returns the handler for a command, whose thread can change.
func (g *gate) newHitHandler(getThread func() uint32) breakpoints.HitHandler {
	return func(ctx context.Context, hit *pb.Hit) {
		if hit.Thread = getThread(); g.commands.GetBreakpoints().FilterHit(ctx, hit, clientPasses{g, hit.Thread}) {
			breakpoints.AwaitRelease(ctx, g.addHit(hit))
		}
	}
}

// addHit closes the gate and asks for an epoch. The result closes once that has ended.
func (g *gate) addHit(hit *pb.Hit) (released <-chan struct{}) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	table := g.commands.GetBreakpoints()
	canStop := !table.IsEmpty() || g.isCurrentStepLocked(hit.StepId) || hit.Reason == pb.HitReason_HIT_REASON_FAILURE && table.StopsAtFailures()
	if released = g.hits.held.HoldHit(hit); !canStop {
		g.hits.held.ReleaseHits([]*pb.Hit{hit})
		return released
	}
	hit.TimeUnixNs = time.Now().UnixNano()
	g.hits.sendStopRequest(g.participant.AddHit(hit, 0))
	g.closeLocked()
	return released
}

// listHits returns the hits for a report.
func (g *gate) listHits() []*pb.Hit {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.participant.NewReport(0).Hits
}

// removeBreakpoints lets the commands handle the signal that ends them.
func (g *gate) removeBreakpoints() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.commands.SetBreakpoints(nil, nil)
	g.commands.SetStep(nil, nil)
	g.hits.held.ReleaseHits(slices.Collect(maps.Keys(g.hits.held)))
}
