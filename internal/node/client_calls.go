package node

import (
	"context"
	"errors"

	"allstop/internal/base/pb"
)

// This file sends the calls of threads, and the queries of the node, to the build's client agent.

// clientCallState is the state of the client calls of one attempt of a thread.
type clientCallState struct {
	// abandonedSequence is the sequence number of a call whose wait was interrupted, or 0.
	abandonedSequence uint64
	// failedCommand is the thread's last command, if that ran on the client and has failed.
	failedCommand *pb.RecordedCommand
}

// sendClientRequest sends request until it is answered, or until withdraw is called with the build's lock held.
func (l *coordinatorLink) sendClientRequest(request *pb.ClientRequest, handleAnswer func(*pb.ClientAnswer)) (withdraw func()) {
	frame := &pb.NodeFrame{Kind: &pb.NodeFrame_ClientRequest{ClientRequest: request}}
	l.sendRequest(frame, &request.Id, func(response *pb.ControllerFrame) { handleAnswer(response.GetClientAnswer()) })
	return func() { delete(l.requests, request.Id) }
}

// QueryClient returns the client agent's answer to query. It repeats the query across reconnects and failovers, and also
// works during a stop. The build's lock must not be held.
func (b *build) QueryClient(ctx context.Context, query []byte) ([]byte, error) {
	answers := make(chan *pb.ClientAnswer, 1)
	b.Lock()
	withdraw := b.link.sendClientRequest(&pb.ClientRequest{Kind: &pb.ClientRequest_Query{Query: query}}, func(answer *pb.ClientAnswer) { answers <- answer })
	b.Unlock()
	select {
	case answer := <-answers:
		return answer.Payload, getAnswerError(answer)
	case <-ctx.Done():
		b.runLocked(withdraw)
		return nil, ctx.Err()
	case <-b.ctx.Done():
		return nil, b.ctx.Err()
	}
}

func getAnswerError(answer *pb.ClientAnswer) error {
	if answer.Error == "" {
		return nil
	}
	return errors.New(answer.Error)
}

// callClient waits for the client's answer to request, and sets the outcome of call.
func (t *threadRun) callClient(request *pb.ClientCallRequest, call *pb.CallRecord) error {
	h := t.host
	activity := pb.Activity_ACTIVITY_RECEIVE
	if request.IsCommand {
		activity = pb.Activity_ACTIVITY_COMMAND
	} else if request.AwaitsArtifacts {
		activity = pb.Activity_ACTIVITY_ARTIFACT
	}
	if isRepeated := t.image.OpenClientCall != pb.Operation_OPERATION_UNSPECIFIED; !isRepeated {
		if err := t.passGate(pb.Activity_ACTIVITY_CODE); err != nil {
			return err
		}
		t.recordWakeup()
		// A recovered thread must not stop at a breakpoint before a call that the client is already serving.
		t.recordPositionIn(activity)
		h.applyEffects(h.shard.BeginClientCall(t.id, call.Operation))
	}
	if request.IsCommand {
		t.client.failedCommand = nil
		defer h.trace.EndSpan(h.trace.StartSpan(pb.SpanKind_SPAN_KIND_COMMAND, t.image.Info.Id, "command on the client"), "")
	}
	sent := &pb.ClientCall{
		Thread: t.image.Info.Id, Sequence: t.image.ClientCallCount, ThreadName: t.image.Info.Name, Node: t.build.node.record.Peer.Name,
		IsCommand: request.IsCommand, Payload: request.Payload, FollowsShownCrash: t.crashes.isShown,
	}
	answer, err := t.awaitClientAnswer(sent, activity)
	if err != nil {
		t.client.abandonedSequence = sent.Sequence
		return err
	}
	if request.IsCommand {
		t.client.failedCommand = answer.FailedCommand
		t.recordClientCommandEnd(answer.FailedCommand)
	}
	call.Outcome = &pb.Outcome{ClientAnswer: answer.Payload}
	return getAnswerError(answer)
}

// awaitClientAnswer sends call once the event log has committed the records before it,
// and waits for the answer. Its only error is errInterrupted.
func (t *thread) awaitClientAnswer(call *pb.ClientCall, activity pb.Activity) (answer *pb.ClientAnswer, err error) {
	isWithdrawn := false
	withdraw := func() { isWithdrawn = true }
	defer func() { withdraw() }()
	t.host.runAfterCommit(func() {
		if !isWithdrawn {
			withdraw = t.build.link.sendClientRequest(&pb.ClientRequest{Kind: &pb.ClientRequest_Call{Call: call}}, func(received *pb.ClientAnswer) {
				answer = received
				t.wakeIfRunnable()
			})
		}
	})
	err = t.waitUntil(activity, condition{isMet: func() bool { return answer != nil }, needsBuild: true})
	return answer, err
}

// resetClientCalls must follow each attempt. It cancels an abandoned call, but only once the event log has committed
// the restart or the end of the thread, because until then a recovery would need the call's answer. If this node
// fails before that, the thread's next call or its end cancels the abandoned call.
func (t *thread) resetClientCalls() {
	sequence := t.client.abandonedSequence
	if t.client = (clientCallState{}); sequence == 0 || t.host.ctx.Err() != nil {
		return
	}
	request := &pb.ClientRequest{Kind: &pb.ClientRequest_Cancellation{Cancellation: &pb.ClientCall{Thread: t.image.Info.Id, Sequence: sequence}}}
	t.host.runAfterCommit(func() { t.build.link.sendClientRequest(request, func(*pb.ClientAnswer) {}) })
}
