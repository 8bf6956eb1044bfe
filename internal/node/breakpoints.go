package node

import (
	"allstop/internal/base/pb"
)

// CountHit asks the coordinator, which counts the passes of a breakpoint on all nodes.
func (t *threadRun) CountHit(breakpointID uint32) bool {
	b := t.build
	b.Lock()
	defer b.Unlock()
	var response *pb.HitCountResponse
	request := &pb.HitCountRequest{BreakpointId: breakpointID}
	b.link.sendRequest(&pb.NodeFrame{Kind: &pb.NodeFrame_HitCountRequest{HitCountRequest: request}}, &request.Id, func(frame *pb.ControllerFrame) {
		response = frame.GetHitCountResponse()
		t.wakeIfRunnable()
	})
	defer delete(b.link.requests, request.Id)
	return t.waitUntil(pb.Activity_ACTIVITY_CODE, condition{isMet: func() bool { return response != nil }}) == nil && response.Satisfied
}

func (t *threadRun) WriteLogpoint(breakpointID uint32, text string) {
	t.build.Lock()
	defer t.build.Unlock()
	if t.passGate(pb.Activity_ACTIVITY_CODE) == nil {
		output := &pb.LogpointOutput{BreakpointId: breakpointID, Thread: t.image.Info.Id, Text: text}
		t.host.releaseOutput(func() { t.build.link.sendEvents(&pb.BuildEvents{LogpointOutput: output}) })
	}
}
