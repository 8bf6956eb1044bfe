package debugserver

import (
	"context"
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/control/eventloop"
)

// localsSender adds the locals of the hit thread to the stream of one session. A debugger shows them at every stop, and
// its own query would cost it a round trip after the snapshot. The goroutine that forwards the stream owns the sender.
type localsSender struct {
	server  *Server
	session *session
	stream  *eventStream
	user    string
	// count is AttachRequest.local_count.
	count     uint32
	lastEpoch ids.Epoch
}

// startQuery acts on the first snapshot or summary of each epoch. stopped may be nil.
func (l *localsSender) startQuery(ctx context.Context, stopped *pb.Snapshot) {
	if l.count == 0 || stopped == nil || stopped.Epoch == l.lastEpoch {
		return
	}
	l.lastEpoch = stopped.Epoch
	if slices.ContainsFunc(stopped.Hits, func(hit *pb.Hit) bool { return hit.Thread == stopped.FocusThread && hit.Native == nil }) {
		go l.sendLocals(ctx, stopped.Epoch, stopped.FocusThread)
	}
}

// sendLocals ignores errors, because the debugger's own query reports them.
func (l *localsSender) sendLocals(ctx context.Context, epoch ids.Epoch, thread uint32) {
	s, query := l.server, &pb.Query{Thread: thread, Root: &pb.Query_Locals{Locals: true}, Count: l.count}
	result, err := s.QueryThread(ctx, l.user, &pb.QueryThreadRequest{Epoch: epoch, Query: query})
	if err != nil || result.Error != "" {
		return
	}
	s.loop.PostEvent(eventloop.Control, func() {
		if l.session.stream == l.stream {
			s.enqueueEvent(l.session, &pb.DebugEvent{Kind: &pb.DebugEvent_HitLocals{HitLocals: &pb.HitLocals{Epoch: epoch, Thread: thread, Result: result}}})
		}
	})
}
