package coordinator

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/control/eventloop"
	"allstop/internal/net/transport"
)

// This file relays requests to the build's client agent, outside the event loop. The next coordinator needs none of
// its state, because the nodes repeat their requests and the client recognizes a repeated call.

// clientStream is the sending side of one stream of the client agent. The zero value discards frames.
type clientStream struct {
	queue  *transport.SendQueue[*pb.ControllerFrame]
	cancel context.CancelFunc
}

// clientLink is the coordinator's end of the two streams of the client agent.
type clientLink struct {
	build ids.Build
	term  ids.Term
	// silentTickCount counts the ticks of monitorClient since the last message on the control stream.
	silentTickCount atomic.Int64
	// hasLostState is set from a node's report that a thread lacks its stored history, until the restart of the threads.
	hasLostState atomic.Bool

	// mutex guards the following fields.
	mutex         sync.Mutex
	control, bulk clientStream
	lastRequestID uint64
	requests      map[uint64]relayedRequest

	// The event loop owns the following fields.
	member
	health pb.NodeHealth
	// isEndOrdered is set by endClient.
	isEndOrdered bool
}

// relayedRequest is a request that the client has not answered.
type relayedRequest struct {
	frame        *pb.ControllerFrame
	handleAnswer func(*pb.ClientAnswer)
}

// newClientLink returns nil for a build without a client agent.
func newClientLink(record *pb.BuildRecord) *clientLink {
	if len(record.Options.GetClientKeyDigest()) == 0 {
		return nil
	}
	return &clientLink{build: record.Id, term: record.Term, requests: map[uint64]relayedRequest{}, health: pb.NodeHealth_NODE_HEALTH_ALIVE}
}

// sendFrame never blocks. It discards frame if l is nil, or the client has no stream for it.
func (l *clientLink) sendFrame(frame *pb.ControllerFrame) {
	if l == nil {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch frame.Kind.(type) {
	case *pb.ControllerFrame_Directive, *pb.ControllerFrame_TakeCut, *pb.ControllerFrame_End:
		l.control.queue.AddElement(frame)
	default:
		l.bulk.queue.AddElement(frame)
	}
}

// requestFromClient takes ownership of request, and sends it on each new bulk stream until the client has answered or
// withdraw is called. handleAnswer runs outside the event loop, at most once, and must not block.
func (c *Coordinator) requestFromClient(request *pb.ClientRequest, handleAnswer func(*pb.ClientAnswer)) (withdraw func()) {
	l := c.client
	if l == nil {
		handleAnswer(&pb.ClientAnswer{Error: "the build has no client agent; only a Ninja build has one"})
		return func() {}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastRequestID++
	request.Id = l.lastRequestID
	frame := &pb.ControllerFrame{Build: l.build, Term: l.term, Kind: &pb.ControllerFrame_ClientRequest{ClientRequest: request}}
	l.requests[request.Id] = relayedRequest{frame, handleAnswer}
	l.bulk.queue.AddElement(frame)
	return func() { l.takeRequest(request.Id) }
}

func (l *clientLink) takeRequest(id uint64) (request relayedRequest, isPending bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	request, isPending = l.requests[id]
	delete(l.requests, id)
	return request, isPending
}

// handleClientRequest relays a request of node. The reader goroutines of all links call it concurrently.
func (c *Coordinator) handleClientRequest(node ids.Node, request *pb.ClientRequest) {
	id := request.Id
	sendAnswer := func(answer *pb.ClientAnswer) {
		answer.Id = id
		c.sendFrame(&pb.ControllerFrame{Kind: &pb.ControllerFrame_ClientAnswer{ClientAnswer: answer}}, node)
	}
	switch kind := request.Kind.(type) {
	case *pb.ClientRequest_Call, *pb.ClientRequest_Cancellation:
		c.requestFromClient(request, sendAnswer)
	case *pb.ClientRequest_Query:
		go func() {
			// At the end of the term no answer is sent, and the node repeats the query to the next coordinator.
			if payload, err := c.fileQueries.AnswerQuery(c.done, node, kind.Query, c.queryClient); err == nil {
				sendAnswer(&pb.ClientAnswer{Payload: payload})
			} else if c.done.Err() == nil {
				sendAnswer(&pb.ClientAnswer{Error: err.Error()})
			}
		}()
	}
}

// queryClient returns the client's answer to a query of a node.
func (c *Coordinator) queryClient(ctx context.Context, query []byte) ([]byte, error) {
	answer, err := c.awaitClientAnswer(ctx, &pb.ClientRequest{Kind: &pb.ClientRequest_Query{Query: query}})
	return answer.GetPayload(), err
}

// awaitClientAnswer is requestFromClient for a goroutine that waits.
func (c *Coordinator) awaitClientAnswer(ctx context.Context, request *pb.ClientRequest) (*pb.ClientAnswer, error) {
	answers := make(chan *pb.ClientAnswer, 1)
	defer c.requestFromClient(request, func(answer *pb.ClientAnswer) { answers <- answer })()
	select {
	case answer := <-answers:
		if answer.Error != "" {
			return nil, errors.New(answer.Error)
		}
		return answer, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// announceEndedThreads lets the client discard the answers that it keeps for threads.
func (c *Coordinator) announceEndedThreads(threads []uint32) {
	if c.client != nil && len(threads) > 0 {
		c.sendFrame(&pb.ControllerFrame{Kind: &pb.ControllerFrame_EndedThreads{EndedThreads: &pb.EndedThreads{Threads: threads}}}, ids.ClientNode)
	}
}

// ServeClient serves a stream of the client agent until the stream or the term ends. The caller must have
// received and authorized its hello. The stream replaces any earlier one with the same isControl.
func (c *Coordinator) ServeClient(stream pb.ClientAgentService_JoinBuildServer, isControl bool) error {
	ctx, cancel := context.WithCancel(stream.Context())
	defer cancel()
	defer context.AfterFunc(c.done, cancel)()
	queue := transport.NewSendQueue[*pb.ControllerFrame]()
	defer c.client.installStream(clientStream{queue, cancel}, isControl)()
	if isControl {
		defer c.TrackClientConnection(ctx)()
	}
	c.loop.PostEvent(eventloop.Control, func() { c.resendClientState(isControl) })
	go func() {
		defer cancel()
		// The client opens another stream, whatever has ended this one.
		_ = transport.ForwardStream(stream.Recv, func(batch *pb.ClientFrameBatch) error {
			if isControl {
				c.recordClientContact()
			}
			for _, frame := range batch.Frames {
				c.handleClientFrame(frame)
			}
			return nil
		})
	}()
	// Send blocks while a suspended client reads nothing, and fails when ServeClient returns.
	go func() {
		defer cancel()
		_ = queue.SendBatches(ctx, func(frames []*pb.ControllerFrame) error { return stream.Send(&pb.ControllerFrameBatch{Frames: frames}) })
	}()
	<-ctx.Done()
	return eventloop.ErrStopped
}

// installStream makes added the control stream or the bulk stream, until remove is
// called. It queues the unanswered requests on a new bulk stream.
func (l *clientLink) installStream(added clientStream, isControl bool) (remove func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	current := &l.bulk
	if isControl {
		current = &l.control
	} else {
		for _, id := range slices.Sorted(maps.Keys(l.requests)) {
			added.queue.AddElement(l.requests[id].frame)
		}
	}
	// A stream that the client has abandoned can arrive after its replacement.
	// Cancelling the current one then makes the client reconnect.
	if current.queue != nil {
		current.cancel()
	}
	*current = added
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if current.queue == added.queue {
			*current = clientStream{}
		}
	}
}

func (c *Coordinator) handleClientFrame(frame *pb.NodeFrame) {
	if frame.Term != c.record.Term {
		return
	}
	if err := validateClientFrame(frame); err != nil {
		c.failBuild("the client has sent an invalid frame: " + err.Error())
	} else if answer := frame.GetClientAnswer(); answer == nil {
		c.loop.PostEvent(eventloop.Control, func() { c.applyClientFrame(frame) })
	} else if request, isPending := c.client.takeRequest(answer.Id); isPending {
		request.handleAnswer(answer)
	}
}

// InspectClientCommands returns the frozen and failed commands that the client agent has for request.Targets. If the
// client does not answer, it returns a command with an Error for each target on the client.
func (c *Coordinator) InspectClientCommands(ctx context.Context, request *pb.InspectCommandsRequest) (commands []*pb.NativeCommand) {
	if c.client == nil || len(request.Targets) == 0 {
		return nil
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		cancel(cmp.Or(c.loop.WaitUntil(ctx, eventloop.Condition{IsMet: c.client.isSilent}), errors.New("it sends no heartbeat")))
	}()
	answer, err := c.awaitClientAnswer(ctx, &pb.ClientRequest{Kind: &pb.ClientRequest_Inspection{Inspection: request}})
	if err == nil {
		return answer.Commands
	}
	for _, target := range request.Targets {
		if target.Node == ids.ClientNode {
			commands = append(commands, &pb.NativeCommand{Thread: target.Thread, Node: target.Node, Error: "the client does not answer: " + err.Error()})
		}
	}
	return commands
}
