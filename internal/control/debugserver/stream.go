package debugserver

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/control/eventloop"
)

const (
	// maxQueueSize bounds the memory that the unread events of one session keep alive.
	maxQueueSize = 32 << 20
	// eventOverhead and snapshotThreadSize approximate that memory without encoding a snapshot.
	eventOverhead      = 256
	snapshotThreadSize = 256
)

// eventStream is the queue of one Attach call. The event loop fills it. The call's goroutine empties it
// independently, so that a summary is on its way while the loop lists the threads.
type eventStream struct {
	carriesLogs bool

	mutex  sync.Mutex
	events []*pb.DebugEvent
	size   int
	// endError ends the call once events is empty; finished does so without an error.
	endError error
	finished bool
	ready    wakeup.Signal
}

func (e *eventStream) pushEventLocked(event *pb.DebugEvent) {
	e.events = append(e.events, event)
	e.size += estimateEventSize(event)
	e.finished = e.finished || event.GetEnded() != nil
	e.ready.NotifyReceiver()
}

// endStream ends the call. With an error it also drops the unread events.
func (e *eventStream) endStream(err error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if err != nil {
		e.events = nil
	}
	e.finished, e.endError = true, err
	e.ready.NotifyReceiver()
}

func estimateEventSize(event *pb.DebugEvent) int {
	if stopped := event.GetStopped(); stopped != nil {
		return eventOverhead + len(stopped.Threads)*snapshotThreadSize
	}
	return eventOverhead + event.SizeVT()
}

// broadcastEvent sends event to all sessions, and after a summary its snapshot.
func (s *Server) broadcastEvent(event *pb.DebugEvent) {
	for _, session := range s.sessions {
		s.enqueueEvent(session, event)
		if session.resumeNotice != nil {
			s.enqueueEvent(session, session.resumeNotice)
			session.resumeNotice = nil
		}
	}
	if stopped := event.GetStopped(); stopped.GetIsSummary() {
		s.broadcastEvent(s.describeState())
	} else if stopped != nil {
		scheduleCollection(stopped)
	}
}

// enqueueEvent never waits. At the limit it drops the queued log lines, which the session then reads from the log.
// If other events fill the queue, it replaces those with a notice and the present state.
func (s *Server) enqueueEvent(session *session, event *pb.DebugEvent) {
	stream := session.stream
	if stream == nil || stream.finished {
		return
	}
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	if stream.size > maxQueueSize && slices.ContainsFunc(stream.events, hasLoggedLines) {
		stream.omitLinesLocked()
	}
	if stream.size <= maxQueueSize || event.GetEnded() != nil {
		stream.pushEventLocked(event)
		return
	}
	queueOverflowCounter.Inc()
	notice := newNotice("This debugger reads too slowly: %d events were dropped at the limit of %d MiB.", len(stream.events)+1, maxQueueSize>>20)
	kept := slices.DeleteFunc(append(stream.events, event), func(event *pb.DebugEvent) bool {
		lines := event.GetLogs().GetLines()
		return !event.GetOmitsLines() && !hasLoggedLines(event) && (len(lines) == 0 || !s.isClientMessageAwaited(lines[0].Sequence))
	})
	stream.events, stream.size = nil, 0
	for _, event := range append(kept, notice, s.describeState()) {
		stream.pushEventLocked(event)
	}
	stream.omitLinesLocked()
}

// hasLoggedLines is false for the message of a logpoint on the client, which is in no log.
func hasLoggedLines(event *pb.DebugEvent) bool {
	lines := event.GetLogs().GetLines()
	return len(lines) > 0 && ids.Shard(lines[0].Shard) != ids.ClientShard
}

// omitLinesLocked replaces the queued events that have lines of the log with one marker, at the position of the first.
func (e *eventStream) omitLinesLocked() {
	events, hasMarker := e.events, false
	e.events, e.size = nil, 0
	for _, event := range events {
		if !hasLoggedLines(event) && !event.GetOmitsLines() {
			e.pushEventLocked(event)
		} else if !hasMarker {
			e.pushEventLocked(&pb.DebugEvent{Kind: &pb.DebugEvent_OmitsLines{OmitsLines: true}})
			hasMarker = true
		}
	}
}

func (s *Server) releaseStreams() {
	if !s.areStreamsHeld.Swap(false) {
		return
	}
	for _, session := range s.sessions {
		if session.stream != nil {
			session.stream.ready.NotifyReceiver()
		}
	}
}

func (s *Server) describeState() *pb.DebugEvent {
	if s.finalStatus != nil {
		return &pb.DebugEvent{Kind: &pb.DebugEvent_Ended{Ended: s.finalStatus}}
	}
	if revision := s.GetRevision(); revision != nil {
		return &pb.DebugEvent{Kind: &pb.DebugEvent_Stopped{Stopped: revision.Snapshot}}
	}
	return &pb.DebugEvent{Kind: &pb.DebugEvent_Running{Running: s.GetEndedEpoch()}}
}

// forwardEvents passes the stream's events to send until it ends. It delivers the end of the build even if the server has closed.
func (s *Server) forwardEvents(ctx context.Context, stream *eventStream, send func(*pb.DebugEvent) error) error {
	for {
		event, done, err := s.takeEvent(stream)
		switch {
		case done:
			return err
		case event != nil:
			if err := send(event); err != nil {
				return err
			}
		default:
			select {
			case <-stream.ready:
			case <-s.loop.GetStopped():
			case <-ctx.Done():
				return status.FromContextError(ctx.Err()).Err()
			}
		}
	}
}

func (s *Server) takeEvent(stream *eventStream) (event *pb.DebugEvent, done bool, err error) {
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	if !stream.finished && wakeup.IsClosed(s.loop.GetStopped()) {
		return nil, true, eventloop.ErrStopped
	}
	if len(stream.events) == 0 || s.areStreamsHeld.Load() {
		return nil, stream.finished, stream.endError
	}
	event, stream.events[0] = stream.events[0], nil
	stream.events = stream.events[1:]
	stream.size -= estimateEventSize(event)
	return event, false, nil
}

func newNotice(format string, arguments ...any) *pb.DebugEvent {
	return &pb.DebugEvent{Kind: &pb.DebugEvent_Notice{Notice: fmt.Sprintf(format, arguments...)}}
}

var errStreamReplaced = status.Error(codes.Aborted, "another connection has attached to this debug session")
