package debugger

import (
	"context"
	"slices"

	"allstop/internal/base/pb"
)

// StepFrame is StepThread for the native thread of the frame at position. For any other frame, without a live command, or at a crash, it is StepThread.
func (s *Session) StepFrame(ctx context.Context, stop *Stop, thread uint32, position NativePosition, kind pb.StepKind) error {
	found, err := stop.GetThread(thread)
	hit := stop.GetHit(thread)
	if err != nil || !position.IsNative() || stop.IsInPast(thread) || found.Activity != pb.Activity_ACTIVITY_COMMAND || hit.GetReason() == pb.HitReason_HIT_REASON_FAILURE {
		return s.StepThread(ctx, stop, thread, kind)
	}
	native := &pb.NativeHit{Tid: position.tid}
	for _, other := range stop.ListHits(thread) {
		if other.Native.GetTid() == position.tid {
			native = other.Native
		}
	}
	return s.requestResume(ctx, &resumeRequest{stop: stop.GetPresent(), thread: thread, kind: kind, native: native})
}

// StepFirstFrame is StepFrame for a client that selects only a thread. It steps the native thread that has hit, or else the first
// one that has a frame with a line.
func (s *Session) StepFirstFrame(ctx context.Context, stop *Stop, thread *Thread, kind pb.StepKind) error {
	var position NativePosition
	if native := stop.GetHit(thread.ID).GetNative(); native != nil {
		position.tid = native.Tid
	} else if thread.Activity == pb.Activity_ACTIVITY_COMMAND && !s.IsPostMortem() {
		frames, err := stop.ListNativeFrames(ctx, thread)
		if err != nil {
			return err
		}
		if index := slices.IndexFunc(frames, func(frame NativeFrame) bool { return frame.Line > 0 }); index >= 0 {
			position = frames[index].Position
		}
	}
	return s.StepFrame(ctx, stop, thread.ID, position, kind)
}
