package node

import (
	"fmt"
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/language/interpreter"
	"allstop/internal/node/gate"
)

// answerRequest serves a debugger's request from the stopped state, once recovery would restore that state.
func (b *build) answerRequest(request *pb.NodeRequest) {
	respond := func(response *pb.NodeResponse) {
		response.Id = request.Id
		b.link.sendFrame(&pb.NodeFrame{Kind: &pb.NodeFrame_Response{Response: response}})
	}
	if t := b.threads[ids.Thread(request.GetQuery().GetThread())]; t != nil && b.gate.GetPhase() == gate.Closed {
		t.recordPosition()
	}
	uncommittedIndex := slices.IndexFunc(b.shards.hosts, func(host *shardHost) bool { return host.isReported && !host.isCommitted() })
	switch {
	case request.GetRestartThread() != 0:
		b.restartThread(ids.Thread(request.GetRestartThread()), respond)
	case b.gate.GetPhase() != gate.Closed || b.participant.GetRunCount() != request.RunCount:
		respond(&pb.NodeResponse{Error: fmt.Sprintf("%s has resumed since that stop", b.node.record.Peer.Name)})
	case uncommittedIndex >= 0:
		b.shards.hosts[uncommittedIndex].runAfterCommit(func() { b.answerRequest(request) })
	case request.GetMessages() != nil:
		var page *pb.NodeResponse
		b.readMessages(func(messages *pendingMessages) { page = messages.readPage(request.GetMessages()) }, func() { respond(page) })
	case request.GetDump() != nil:
		b.storeNodeDump(b.newNodeDump(ids.Thread(request.GetDump().Thread)), maxInlineDumpSize, respond)
	case request.GetQuery() != nil:
		b.answerQuery(request.GetQuery(), respond, func() { b.answerRequest(request) })
	}
}

// restartThread responds once a recovery would restore the request.
func (b *build) restartThread(id ids.Thread, respond func(*pb.NodeResponse)) {
	t := b.threads[id]
	if t != nil && t.host.handover.isFrozen() || t == nil && slices.ContainsFunc(b.shards.hosts, (*shardHost).isRestoring) {
		respond(&pb.NodeResponse{Error: fmt.Sprintf("thread %d is changing its node", id), IsRetryable: true})
		return
	}
	if t == nil {
		respond(&pb.NodeResponse{Error: fmt.Sprintf("thread %d has ended or has not started", id)})
		return
	}
	t.host.applyEffects(t.host.shard.RecordRestart(t.id))
	t.wakeIfRunnable()
	// This precedes the response on the same link, and therefore any resume that follows the restart.
	t.host.applyEffects(t.host.shard.WithdrawPassive())
	t.host.runAfterCommit(func() { respond(&pb.NodeResponse{}) })
}

// answerQuery calls retry instead of respond if it must first wait for a replay.
func (b *build) answerQuery(query *pb.Query, respond func(*pb.NodeResponse), retry func()) {
	refuse := func(reason string) {
		respond(&pb.NodeResponse{Query: &pb.QueryResult{Error: fmt.Sprintf("thread %d %s", query.Thread, reason)}})
	}
	switch t := b.threads[ids.Thread(query.Thread)]; {
	case t == nil || t.getReportedState() != pb.ThreadState_THREAD_STATE_STOPPED:
		respond(&pb.NodeResponse{Error: fmt.Sprintf("thread %d is not stopped on %s", query.Thread, b.node.record.Peer.Name)})
	case query.GetCommand():
		respond(&pb.NodeResponse{Query: interpreter.QueryCommand(t.recordCommand(), query)})
	case t.bypassesGate() && b.admitOnHost(t.host, nil):
		t.deferRequest(retry)
	case t.storedState == stateCatchingUp:
		refuse("has no variables, because it is about to end, restart or change its node before it has replayed its history")
	case t.hasFunctionEnded():
		refuse("has no variables, because its function has ended")
	case !t.hasCurrentStack():
		refuse("has not started")
	case t.isAtLoggedPosition() && !slices.Equal(t.getFrames(), t.image.Position.Frames):
		refuse("has no variables, because its replay has not reached its stack")
	default:
		t.getFrames()
		t.queryCount++
		go t.evaluateQuery(query, respond)
	}
}

// evaluateQuery runs without the lock, so that a slow expression holds up only its own thread.
func (t *thread) evaluateQuery(query *pb.Query, respond func(*pb.NodeResponse)) {
	t.queryMutex.Lock()
	result := t.interpreter.AnswerQuery(query)
	t.queryMutex.Unlock()

	t.build.Lock()
	defer t.build.Unlock()
	respond(&pb.NodeResponse{Query: result})
	t.endQuery()
}

func (t *thread) endQuery() {
	t.queryCount--
	t.wakeIfRunnable()
}
