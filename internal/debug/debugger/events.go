package debugger

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/ids"
	"allstop/internal/base/pages"
	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/client"
	"allstop/internal/client/clientagent"
	"allstop/internal/net/transport"
)

const (
	// reconnectTimeout bounds the attempts after errors other than an outage, for which the client has its own timeout.
	reconnectTimeout = 5 * time.Minute
	reconnectDelay   = 250 * time.Millisecond
	// abandonTimeout bounds the attempt to release a build whose session has failed to open.
	abandonTimeout = time.Second
)

// EventKind specifies which fields of an Event are set.
type EventKind int

// EventStopped and EventRunning alternate, starting with EventStopped. EventRevised and EventRenumbered occur only
// during a stop, and EventLogs never does. EventEnded or EventDisconnected is the last event.
const (
	// EventStopped announces a new epoch, in Stop.
	EventStopped EventKind = iota + 1
	// EventListed gives the threads of a stop whose EventStopped had a summary, in Stop. After a failover,
	// any event that ends, revises or renumbers the stop may come instead.
	EventListed
	// EventRevised announces a new revision of the same epoch, in Stop.
	EventRevised
	// EventRenumbered gives the same stop under the epoch of the coordinator's successor, with its threads, in Stop.
	// Nothing has run, and it has no new hit.
	EventRenumbered
	// EventRunning announces that the epoch has ended, by a resume or a step of any session. Err is set
	// if the session has reconnected and found another stop in its place, with no evidence of a resume.
	EventRunning
	// EventLogs carries the build's log lines, each once, in Lines.
	EventLogs
	// EventLogpoint carries the message of a logpoint, in Text and Thread.
	EventLogpoint
	// EventNotice carries a line for the console, in Text.
	EventNotice
	// EventBreakpointStatus carries the BreakpointStatus of a native breakpoint, with this session's id of that.
	EventBreakpointStatus
	// EventEnded carries the build's final Status.
	EventEnded
	// EventDisconnected carries the Err for which the session stopped reconnecting.
	EventDisconnected
)

// Event is something that a Session reports. Text and Lines are not escaped.
type Event struct {
	Kind   EventKind
	Stop   *Stop
	Lines  []*pb.LogLine
	Text   string
	Thread uint32
	Status *pb.BuildStatus
	Err    error
	// BreakpointStatus without a problem says that a process has the code of the breakpoint.
	BreakpointStatus *pb.BreakpointStatus
	// IsReplayed is set in an EventStopped that follows a move through the past. The build has not run.
	IsReplayed bool
}

// eventStream turns the coordinator's streams, one for each connection, into a session's events.
// One goroutine owns it, until the build ends or the session closes.
type eventStream struct {
	session *Session
	build   ids.Build
	handle  func(Event)
	// described closes once session has its status and program. Until then the stream uses neither.
	described chan struct{}
	// hasAnswer is set once a coordinator has accepted the session.
	hasAnswer atomic.Bool
	// attached receives the outcome of the first connection.
	attached    chan error
	isAttached  bool
	hasEnded    bool
	lastContact time.Time
	// lineCounts holds the sequence of the last log line of each shard.
	lineCounts map[uint32]uint64
	// heldLines were recovered during a stop, after a failover, and wait for the resume.
	heldLines []*pb.LogLine
	// endedEpoch is the epoch that repeatResume has ended on this connection, or 0. The stream may still hold revisions of it.
	endedEpoch ids.Epoch
	// earlierResume is the last resume or step before this connection, or nil. A failover may have undone it.
	earlierResume *resumeRequest
	shownHits     shownHits
	// confirmMessage does not block.
	confirmMessage func(sequence uint64)
}

// startStream returns at once. No event precedes waitUntilAttached.
func (s *Session) startStream(ctx context.Context, build ids.Build, handle func(Event)) *eventStream {
	streamContext := client.WithLongOutageTimeout(s.startEvents(ctx, handle))
	stream := &eventStream{
		session: s, build: build, handle: s.events.deliverEvent, described: make(chan struct{}), attached: make(chan error, 1), lineCounts: map[uint32]uint64{},
		shownHits: shownHits{},
	}
	stream.confirmMessage = func(sequence uint64) { go s.confirmMessage(streamContext, sequence) }
	s.watchStatus = sync.OnceFunc(func() { go s.reportWaitingReasons(streamContext, stream.handle) })
	go stream.runStream(streamContext)
	return stream
}

// waitUntilAttached returns once the coordinator knows the session, which must have its status and program.
func (e *eventStream) waitUntilAttached(ctx context.Context) error {
	close(e.described)
	select {
	case err := <-e.attached:
		if err != nil {
			e.session.Close()
		}
		return err
	case <-ctx.Done():
		e.session.Close()
		return ctx.Err()
	}
}

// confirmMessage releases the local process that has written the message of a logpoint. Without its session, the coordinator does that itself.
func (s *Session) confirmMessage(ctx context.Context, sequence uint64) {
	request := &pb.ConfirmMessageRequest{Build: s.GetBuild(), Session: s.id, Sequence: sequence}
	for {
		_, err := callMethod(ctx, s.pool, s.GetBuild(), pb.DebugServiceClient.ConfirmMessage, request)
		if err == nil || status.Code(err) == codes.NotFound || !wakeup.SleepFor(ctx, reconnectDelay) {
			return
		}
	}
}

// reportWaitingReasons explains why a build does not proceed, as when no live node has a thread's labels.
func (s *Session) reportWaitingReasons(ctx context.Context, handle func(Event)) {
	var lastReason string
	// The event stream reports a lost connection.
	_, _ = s.pool.WatchBuild(ctx, &pb.WatchBuildRequest{Build: s.GetBuild(), Follow: true}, func(progress *pb.BuildProgress) {
		if progress.Status == nil || progress.Status.WaitingReason == lastReason {
			return
		}
		if lastReason = progress.Status.WaitingReason; lastReason != "" {
			handle(Event{Kind: EventNotice, Text: "The build is waiting: " + lastReason})
		}
	})
}

func (e *eventStream) runStream(ctx context.Context) {
	session := e.session
	for {
		err := session.pool.CallBuild(ctx, e.build, e.receiveEvents)
		if e.hasEnded || ctx.Err() != nil {
			return
		}
		if !e.isAttached {
			e.attached <- err
			return
		}
		// The build may have ended while the session had no connection.
		if build, err := session.pool.GetBuild(client.WithBriefOutageTimeout(ctx), session.GetBuild()); err == nil && build.End != nil {
			e.recoverLines(ctx)
			e.handleEnd(build)
			return
		}
		code := status.Code(err)
		if code == codes.PermissionDenied || code == codes.Unauthenticated || code == codes.NotFound || time.Since(e.lastContact) > reconnectTimeout {
			e.handle(Event{Kind: EventDisconnected, Err: fmt.Errorf("lost the connection to build %s: %w", client.FormatBuildID(session.GetBuild()), err)})
			return
		}
		if !wakeup.SleepFor(ctx, reconnectDelay) {
			return
		}
	}
}

// mergedEventStream returns the pages of each snapshot as one event.
type mergedEventStream struct {
	grpc.ServerStreamingClient[pb.DebugEvent]
}

func (s mergedEventStream) Recv() (*pb.DebugEvent, error) {
	return pages.ReceiveEvent(s.ServerStreamingClient.Recv)
}

// receiveEvents reads one connection's stream. It returns nil only if the build has ended.
func (e *eventStream) receiveEvents(ctx context.Context, connection grpc.ClientConnInterface) error {
	request := &pb.AttachRequest{Build: e.build, Session: e.session.id, Logs: true, LocalCount: PageSize, ShownHits: e.shownHits.listIdentities()}
	stream, err := pb.NewDebugServiceClient(connection).Attach(ctx, request, transport.CompressCall)
	if err != nil {
		return err
	}
	stream = mergedEventStream{stream}
	event, err := stream.Recv()
	if err != nil {
		return err
	}
	e.hasAnswer.Store(true)
	select {
	case <-e.described:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { e.lastContact = time.Now() }()
	if e.isAttached {
		e.handleReconnection(ctx, event)
	} else {
		e.isAttached = true
		if !e.session.IsLaunched() {
			maps.Copy(e.lineCounts, event.LineCounts)
		}
		e.attached <- nil
		e.handleEvent(event)
	}
	err = readStream(stream, func(event *pb.DebugEvent) {
		if event.GetOmitsLines() {
			e.recoverLines(ctx)
		}
		e.handleEvent(event)
	})
	if e.hasEnded {
		return nil
	}
	if err == nil {
		err = status.Error(codes.Unavailable, "the coordinator closed the event stream")
	}
	return err
}

// handleReconnection repeats the requests that a failed coordinator may have acknowledged and not
// applied, and reports what the session missed. state is the first event of the new stream.
func (e *eventStream) handleReconnection(ctx context.Context, state *pb.DebugEvent) {
	session := e.session
	if state.GetEnded() == nil {
		e.handle(Event{Kind: EventNotice, Text: "Reconnected to the build's coordinator."})
		err := session.restoreBreakpoints(ctx)
		if err == nil && session.isStarted.Load() {
			err = session.StartBuild(ctx)
		}
		if err != nil {
			e.handle(Event{Kind: EventNotice, Text: "Could not restore the breakpoints: " + status.Convert(err).Message()})
		}
	}
	e.recoverLines(ctx)
	e.endedEpoch = 0
	if snapshot := state.GetStopped(); snapshot != nil {
		resume, stop := session.getLastResume(), session.GetStop()
		e.earlierResume = resume
		// A successor can restore an epoch that a step left without running anything. The user has then moved on to a later stop.
		isAnswered := resume == nil || stop != nil && resume.stop.classifySnapshot(stop.snapshot) != relationSame
		if !isAnswered && e.repeatResume(ctx, resume, snapshot) {
			e.endedEpoch = snapshot.Epoch
			e.handleRunning(nil)
			return
		}
		// A coordinator acknowledges a step before it is safe from a failover, but not a resume.
		hasResumed := !isAnswered && resume.thread == 0
		if !isAnswered && !hasResumed && !snapshot.StepCancelled && !slices.ContainsFunc(snapshot.Hits, func(hit *pb.Hit) bool { return hit.StepId != 0 }) {
			e.handle(Event{Kind: EventNotice, Text: "A failover of the coordinator has cancelled the step."})
		}
		if stop != nil && !hasResumed && stop.classifySnapshot(snapshot) == relationUnknown {
			err := stop.newReplacedError(snapshot)
			e.handle(Event{Kind: EventNotice, Text: "After the reconnection, " + err.Error() + "."})
			e.handleRunning(err)
		}
	}
	e.handleEvent(state)
	if slices.ContainsFunc(state.GetStopped().GetNodes(), isUnreachableClient) {
		// The session may have missed the coordinator's notice of the client's return.
		e.handle(Event{Kind: EventNotice, Text: "The client of the build was silent during this stop. Use refresh to see its threads once it is back."})
	}
}

func isUnreachableClient(node *pb.SnapshotNode) bool {
	return node.Name == ids.ClientNode && node.State == pb.ThreadState_THREAD_STATE_UNREACHABLE
}

// repeatResume repeats resume if snapshot still shows its stop, and reports whether that stop has ended now.
func (e *eventStream) repeatResume(ctx context.Context, resume *resumeRequest, snapshot *pb.Snapshot) bool {
	// snapshot may be partial and prove nothing, although a later revision has let the request follow the failover to its epoch.
	renumbered := resume.stop.renumbered.Load()
	if (renumbered == nil || renumbered.epoch != snapshot.Epoch) && resume.stop.classifySnapshot(snapshot) != relationSame {
		return false
	}
	if e.session.sendResume(ctx, resume) == nil {
		return true
	}
	present, err := fetchSnapshot(ctx, e.session.pool, e.session.GetBuild())
	return status.Code(err) == codes.FailedPrecondition || err == nil && present.Epoch != snapshot.Epoch
}

// recoverLines fetches the log lines that were published while the session had no connection or a full queue, with the messages of its logpoints.
func (e *eventStream) recoverLines(ctx context.Context) {
	request := &pb.WatchBuildRequest{Build: e.session.GetBuild(), Logs: true, ReceivedLineCounts: maps.Clone(e.lineCounts), LogpointIds: e.session.listLogpointIDs()}
	request.IncludesHeldLines = true
	_, err := e.session.pool.WatchBuild(ctx, request, func(progress *pb.BuildProgress) {
		if progress.LogLoss != "" {
			e.handle(Event{Kind: EventNotice, Text: "Log lines may be missing here: " + progress.LogLoss})
		}
		e.handleLines(progress.Lines)
	})
	if err != nil {
		e.handle(Event{Kind: EventNotice, Text: "Log lines may be missing here; `allstop logs` has all of them."})
	}
}

func (e *eventStream) handleEvent(event *pb.DebugEvent) {
	switch kind := event.Kind.(type) {
	case *pb.DebugEvent_Stopped:
		e.handleSnapshot(kind.Stopped)
	case *pb.DebugEvent_Running:
		e.handleRunning(nil)
	case *pb.DebugEvent_Logs:
		e.handleLines(kind.Logs.Lines)
	case *pb.DebugEvent_Notice:
		e.handle(Event{Kind: EventNotice, Text: kind.Notice})
	case *pb.DebugEvent_BreakpointStatus:
		if status := e.session.translateStatus(kind.BreakpointStatus); status != nil {
			e.handle(Event{Kind: EventBreakpointStatus, BreakpointStatus: status})
		}
	case *pb.DebugEvent_HitLocals:
		if stop := e.session.GetStop(); stop != nil {
			stop.storeHitLocals(kind.HitLocals)
		}
	case *pb.DebugEvent_Ended:
		e.handleEnd(kind.Ended)
	}
}

func (e *eventStream) handleSnapshot(snapshot *pb.Snapshot) {
	if snapshot.Epoch == e.endedEpoch || snapshot.IsSummary && !e.session.acceptsSummaries.Load() {
		return
	}
	kind := EventStopped
	switch previous := e.session.GetStop(); {
	case previous == nil:
	case previous.snapshot.Epoch == snapshot.Epoch && previous.snapshot.Revision != snapshot.Revision:
		// The lines of the nodes that a refresh has admitted precede its revision.
		e.releaseLines()
		kind = EventRevised
	case previous.snapshot.Epoch == snapshot.Epoch && previous.snapshot.IsSummary:
		kind = EventListed
	case previous.snapshot.Epoch == snapshot.Epoch:
		return
	case previous.classifySnapshot(snapshot) != relationSame:
		e.handleRunning(nil)
	case snapshot.IsSummary:
		return
	default:
		kind = EventRenumbered
	}
	stop := NewStop(e.session.pool, e.session.program, snapshot)
	e.session.events.deliverEventIf(Event{Kind: kind, Stop: stop}, func() bool {
		if kind == EventRevised && e.hasEndedEpoch(snapshot.Epoch) {
			return false
		}
		e.session.replaceStop(stop)
		e.shownHits.addSnapshot(snapshot)
		return true
	})
}

// hasEndedEpoch reports whether the session has ended epoch since the start of this connection. The answer to that request
// can precede a revision in the stream, which would show the hits again. It waits for a request in progress.
func (e *eventStream) hasEndedEpoch(epoch ids.Epoch) bool {
	resume := e.session.getLastResume()
	return resume != e.earlierResume && resume.endedEpoch == epoch
}

func (e *eventStream) handleRunning(err error) {
	if e.session.replaceStop(nil) != nil {
		e.handle(Event{Kind: EventRunning, Err: err})
		e.handleLines(nil)
	}
}

func (e *eventStream) handleLines(lines []*pb.LogLine) {
	for _, line := range lines {
		if ids.Shard(line.Shard) == ids.ClientShard {
			e.confirmMessage(line.Sequence)
		}
		if line.Sequence > e.lineCounts[line.Shard] {
			e.lineCounts[line.Shard] = line.Sequence
			e.heldLines = append(e.heldLines, line)
		}
	}
	if e.session.GetStop() == nil {
		e.releaseLines()
	}
}

// releaseLines reports the held lines in their order.
func (e *eventStream) releaseLines() {
	for lines := e.heldLines; len(lines) > 0; {
		count := slices.IndexFunc(lines, func(line *pb.LogLine) bool { return line.LogpointId != 0 })
		if count == 0 {
			text := string(lines[0].Text)
			if ids.Shard(lines[0].Shard) == ids.ClientShard {
				text = clientagent.OpenMessage(lines[0].Text)
			}
			e.handle(Event{Kind: EventLogpoint, Thread: lines[0].Thread, Text: text})
			lines = lines[1:]
			continue
		} else if count < 0 {
			count = len(lines)
		}
		e.handle(Event{Kind: EventLogs, Lines: lines[:count:count]})
		lines = lines[count:]
	}
	e.heldLines = nil
}

func (e *eventStream) handleEnd(build *pb.BuildStatus) {
	e.handleRunning(nil)
	e.hasEnded = true
	e.handle(Event{Kind: EventEnded, Status: build})
}
