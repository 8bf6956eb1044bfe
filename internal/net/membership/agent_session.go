package membership

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"allstop/internal/base/monotonic"
	"allstop/internal/base/pb"
	"allstop/internal/net/identity"
	"allstop/internal/net/transport"
)

// maxControlReportSize bounds the reports on the control link. Both ends process one frame of a link
// at a time, so a larger report uses the bulk link, where the reports of other builds do not wait for it.
const maxControlReportSize = 256 << 10

// Session is the node's end of one session with one controller.
type Session struct {
	controller string
	control    *transport.Link
	// bulk is set before the controller can send a frame of a build.
	bulk atomic.Pointer[transport.Link]
	// cancel closes both links.
	cancel context.CancelCauseFunc
	// removed closes when the last handler has returned.
	removed chan struct{}

	controlSilence, bulkSilence silenceTimer
	// hasSent and hasReceived cover the frames of builds on the control link since the last tick.
	hasSent, hasReceived atomic.Bool
	// delayEstimator has a sample of each heartbeat, the first of which precedes all frames of builds.
	delayEstimator monotonic.DelayEstimator

	// Agent.mu guards the following fields.
	ready                 bool
	sinceBulkHeartbeat    time.Duration
	skippedHeartbeatCount int
	sentImpairment        *pb.Impairment
}

// SendFrame encodes frame and queues it on the link for its kind. It never blocks, and drops the frame if
// the session has closed.
func (s *Session) SendFrame(frame *pb.NodeFrame) {
	var message transport.Message = &pb.NodeSessionFrame{Kind: &pb.NodeSessionFrame_Build{Build: frame}}
	send := s.bulk.Load().SendMessage
	switch frame.Kind.(type) {
	case *pb.NodeFrame_StopRequest, *pb.NodeFrame_Report:
		if frame.SizeVT() > maxControlReportSize {
			// The link would encode it with its mutex held, for which other builds wait with their locks held.
			encoded, _ := transport.AppendMessage(nil, message) // The generated encoder has no failure path.
			message = transport.RawMessage(encoded)
			break
		}
		send = s.control.SendInline
		s.hasSent.Store(true)
	case nil, *pb.NodeFrame_GateStatus, *pb.NodeFrame_StepBlocked:
		send = s.control.SendMessage
		s.hasSent.Store(true)
	default:
		if isProgressOnly(frame) {
			send = s.bulk.Load().SendLazily
		}
	}
	send(message)
}

// EstimateDelay returns the time since the controller's monotonic clock read sendTimeNs, less the lowest latency of the control link.
func (s *Session) EstimateDelay(sendTimeNs int64) time.Duration {
	return s.delayEstimator.EstimateDelay(sendTimeNs, time.Now())
}

// GetDelayError bounds the amount by which EstimateDelay is too low.
func (s *Session) GetDelayError() time.Duration { return s.delayEstimator.GetErrorBound() }

// isProgressOnly reports whether no thread, stop or successful end of a build waits for frame.
func isProgressOnly(frame *pb.NodeFrame) bool {
	shards := frame.GetEvents().GetShards()
	return len(shards) > 0 && !slices.ContainsFunc(shards, func(events *pb.ShardEvents) bool {
		progress := &pb.ShardEvents{
			Shard: events.Shard, Generation: events.Generation, DroppedMessageCount: events.DroppedMessageCount,
			Started: events.Started, Ended: events.Ended, Spans: events.Spans,
		}
		if events.Passive.GetThreadCount() > 0 {
			progress.Passive = events.Passive
		}
		return events.SizeVT() > progress.SizeVT()
	})
}

func (s *Session) sendSubscription(subscription *pb.ViewSubscription) {
	s.control.SendMessage(&pb.NodeSessionFrame{Kind: &pb.NodeSessionFrame_Subscription{Subscription: subscription}})
}

// handleTick sends the heartbeats that are due, and closes the session if a link is silent.
func (s *Session) handleTick(elapsed time.Duration, heartbeat *pb.NodeSessionFrame) {
	if s.controlSilence.advanceTime(elapsed) >= UnreachableTimeout {
		s.cancel(fmt.Errorf("control link silent for %v", UnreachableTimeout))
	}
	bulk := s.bulk.Load()
	if bulk == nil {
		return
	}
	// Other frames in both directions show that the link works, so they replace some heartbeats.
	isBusy := s.hasSent.Swap(false)
	isBusy = s.hasReceived.Swap(false) && isBusy
	impairment := heartbeat.GetHeartbeat().GetImpairment()
	if s.skippedHeartbeatCount++; !isBusy || s.skippedHeartbeatCount > maxSkippedHeartbeatCount || !impairment.EqualVT(s.sentImpairment) {
		s.skippedHeartbeatCount, s.sentImpairment = 0, impairment
		s.control.SendMessage(heartbeat)
	}
	if s.sinceBulkHeartbeat += elapsed; s.sinceBulkHeartbeat >= bulkHeartbeatInterval {
		s.sinceBulkHeartbeat = 0
		bulk.SendMessage(heartbeat)
	}
	if s.bulkSilence.advanceTime(elapsed) >= bulkSilenceTimeout {
		s.cancel(fmt.Errorf("bulk link silent for %v", bulkSilenceTimeout))
	}
}

// runSession starts a session with the controller at address, and returns the reason why it ended.
func (a *Agent) runSession(ctx context.Context, address string) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	target := transport.Target{Address: address, Role: identity.RoleController}
	control, err := a.dialLink(ctx, target, transport.LaneControl)
	if err != nil {
		return err
	}
	target.Name = control.GetPeer().Name
	session := &Session{controller: target.Name, control: control, cancel: cancel, removed: make(chan struct{})}
	if existing := a.addSession(session); existing != nil {
		// Two addresses lead to one controller. This one is the fallback.
		control.Close()
		select {
		case <-ctx.Done():
		case <-existing.removed:
		}
		return errors.New("the session through the controller's other address ended")
	}
	defer a.removeSession(session)

	hello := &pb.SessionHello{Session: rand.Uint64(), Record: a.config.Self, History: a.getSessionHistory(), StartTimeUnixNs: a.startTime.UnixNano()}
	control.SendMessage(&pb.NodeSessionFrame{Kind: &pb.NodeSessionFrame_Hello{Hello: hello}})
	firstFrame, err := receiveFirstFrame[pb.ControllerSessionFrame](control)
	if err != nil {
		return fmt.Errorf("wait for the first heartbeat: %w", err)
	}
	if address := firstFrame.GetEarlierAgentAddress(); address != "" {
		return a.handleDuplicateRefusal(address)
	}
	if history := firstFrame.GetHistory(); history != nil {
		return errors.Join(errors.New("the controller refused the session"), a.checkControllerHistory(history))
	}
	session.controlSilence.resetSilence()
	bulk, err := a.dialBulkAndRouterLinks(ctx, target)
	if err != nil {
		return err
	}
	a.mu.Lock() // No heartbeat may precede the hello.
	session.bulk.Store(bulk)
	bulk.SendMessage(&pb.NodeSessionFrame{Kind: &pb.NodeSessionFrame_Hello{Hello: &pb.SessionHello{Session: hello.Session}}})
	a.mu.Unlock()
	control.SendMessage(a.buildHeartbeat())

	readLink := func(link *transport.Link, silence *silenceTimer) {
		dispatcher := newFrameDispatcher(func(frame *pb.ControllerFrame) { a.config.HandleFrame(session, frame) })
		defer dispatcher.waitForHandlers()
		cancel(readFrames(link, silence, func(frame *pb.ControllerSessionFrame) {
			if a.handleSessionFrame(session, link, frame); frame.GetBuild() != nil {
				dispatcher.dispatchFrame(frame.GetBuild())
			}
		}))
	}
	a.handleSessionFrame(session, control, firstFrame)
	var readers sync.WaitGroup
	readers.Go(func() { readLink(bulk, &session.bulkSilence) })
	readLink(control, &session.controlSilence)
	readers.Wait()
	return context.Cause(ctx)
}

// dialBulkAndRouterLinks returns the bulk link once the router link exists too, because the node must be able to receive
// envelopes before it is given a shard. target must have accepted the hello: its router keeps one link for each
// node name, so the link of a duplicate agent would replace that of the original.
func (a *Agent) dialBulkAndRouterLinks(ctx context.Context, target transport.Target) (*transport.Link, error) {
	routerResult := make(chan error, 1)
	go func() { routerResult <- a.config.ConnectRouter(ctx, target) }() // Concurrent, because both dials count toward UnreachableTimeout.
	bulk, err := a.dialLink(ctx, target, transport.LaneBulk)
	if routerErr := <-routerResult; routerErr != nil {
		return nil, fmt.Errorf("connect to the router: %w", routerErr)
	}
	return bulk, err
}

// dialLink returns a link that closes when ctx ends.
func (a *Agent) dialLink(ctx context.Context, target transport.Target, lane transport.Lane) (*transport.Link, error) {
	dialCtx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	link, err := a.config.Dialer.DialLink(dialCtx, target, lane)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, link.Close)
	return link, nil
}

// handleSessionFrame leaves the frame of a build to the link's frameDispatcher.
func (a *Agent) handleSessionFrame(session *Session, link *transport.Link, frame *pb.ControllerSessionFrame) {
	switch kind := frame.Kind.(type) {
	case nil: // See Registry.PingNode.
		link.SendMessage(&pb.NodeSessionFrame{})
	case *pb.ControllerSessionFrame_Build:
		if link == session.control {
			session.hasReceived.Store(true)
		}
	case *pb.ControllerSessionFrame_Heartbeat:
		session.delayEstimator.AddSample(kind.Heartbeat.GetRequestTimeNs(), kind.Heartbeat.GetSendTimeNs(), time.Now())
		a.recordCommandIndex(kind.Heartbeat)
		a.setReady(session, kind.Heartbeat.GetReady())
		if kind.Heartbeat.GetReady() && a.config.HandleShares != nil {
			a.config.HandleShares(kind.Heartbeat.Shares)
		}
	case *pb.ControllerSessionFrame_View:
		if a.acceptView(session, kind.View) {
			a.config.HandleViewChange()
		}
	}
}
