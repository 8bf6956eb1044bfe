package node

import (
	"allstop/internal/pb"
)

// hitCount is a request to the coordinator, which counts the passes of a breakpoint on all nodes.
type hitCount struct {
	request  *pb.HitCountRequest
	response *pb.HitCountResponse
	thread   *thread
}

func (t *thread) CountHit(breakpointID uint32) bool {
	b := t.build
	b.mu.Lock()
	defer b.unlock()
	b.lastRequestID++
	count := &hitCount{request: &pb.HitCountRequest{Id: b.lastRequestID, BreakpointId: breakpointID}, thread: t}
	b.hitCounts[count.request.Id] = count
	defer delete(b.hitCounts, count.request.Id)
	b.sendFrame(&pb.NodeFrame{Kind: &pb.NodeFrame_HitCountRequest{HitCountRequest: count.request}})
	return t.waitUntil(pb.Activity_ACTIVITY_CODE, condition{isMet: func() bool { return count.response != nil }}) && count.response.Satisfied
}

func (b *build) applyHitCount(response *pb.HitCountResponse) {
	if count := b.hitCounts[response.Id]; count != nil {
		count.response = response
		count.thread.wakeIfRunnable()
	}
}

func (t *thread) WriteLogpoint(breakpointID uint32, text string) {
	t.build.mu.Lock()
	defer t.build.unlock()
	if t.waitUntil(pb.Activity_ACTIVITY_CODE, condition{}) {
		output := &pb.LogpointOutput{BreakpointId: breakpointID, Thread: t.getID(), Text: text}
		t.host.releaseOutput(func() { t.build.sendEvents(&pb.BuildEvents{LogpointOutput: output}) })
	}
}
