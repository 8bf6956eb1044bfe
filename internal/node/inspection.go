package node

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"allstop/internal/ids"
	"allstop/internal/node/gate"
	"allstop/internal/pb"
	"allstop/internal/snapshot"
)

// messagePageSize is the encoded size at which a page of messages ends, unless the coordinator asks for less.
const messagePageSize = 256 << 10

// answerRequest serves a debugger's request from the stopped state, once recovery would restore that state.
func (b *build) answerRequest(request *pb.NodeRequest) {
	if request.GetRestartThread() == 0 && b.checkStopped(request.RunCount) == "" {
		for _, host := range b.shards.hosts {
			if host.isReported && !host.isCommitted() {
				host.runAfterCommit(func() { b.answerRequest(request) })
				return
			}
		}
	}
	response := &pb.NodeResponse{Id: request.Id}
	switch kind := request.Kind.(type) {
	case *pb.NodeRequest_RestartThread:
		if t := b.threads[ids.Thread(kind.RestartThread)]; t != nil {
			t.isRestartRequested = true
			t.wakeIfRunnable()
			// This precedes the response on the same link, and therefore any resume that follows the restart.
			t.host.applyEffects(t.host.shard.WithdrawPassive())
		} else {
			response.Error = fmt.Sprintf("thread %d has ended or has not started", kind.RestartThread)
		}
	case *pb.NodeRequest_Messages:
		if response.Error = b.checkStopped(request.RunCount); response.Error == "" {
			response.Messages, response.More = selectPage(b.listMessages(), kind.Messages)
		}
	case *pb.NodeRequest_Dump:
		if response.Error = b.checkStopped(request.RunCount); response.Error == "" {
			b.answerDumpRequest(kind.Dump, response)
			return
		}
	case *pb.NodeRequest_Query:
		t := b.threads[ids.Thread(kind.Query.Thread)]
		switch response.Error = b.checkStopped(request.RunCount); {
		case response.Error != "":
		case t == nil || t.getState() != pb.ThreadState_THREAD_STATE_STOPPED:
			response.Error = fmt.Sprintf("thread %d is not stopped on %s", kind.Query.Thread, b.node.record.Peer.Name)
		case kind.Query.GetCommand():
			response.Query = b.executor.QueryJob(cmp.Or(t.job, t.failedJob), kind.Query)
		case t.interpreter == nil:
			response.Query = &pb.QueryResult{Error: fmt.Sprintf("thread %d has not started", t.id)}
		default:
			t.getFrames()
			t.queryCount++
			go t.answerQuery(kind.Query, response)
			return
		}
	}
	b.sendResponse(response)
}

func (b *build) sendResponse(response *pb.NodeResponse) {
	b.link.sendFrame(&pb.NodeFrame{Kind: &pb.NodeFrame_Response{Response: response}})
}

// checkStopped returns why the state is not the one of the report with runCount, or "".
func (b *build) checkStopped(runCount uint64) string {
	if b.gate.GetPhase() != gate.Closed || b.participant.GetRunCount() != runCount {
		return fmt.Sprintf("%s has resumed since that stop", b.node.record.Peer.Name)
	}
	return ""
}

// listMessages returns the messages of the shards in the last report, sorted once for all pages.
func (b *build) listMessages() []*pb.PendingMessage {
	if b.sortedMessages == nil {
		for _, host := range b.shards.hosts {
			if host.isReported {
				b.sortedMessages = host.shard.AppendMessages(b.sortedMessages)
			}
		}
		slices.SortFunc(b.sortedMessages, snapshot.CompareMessages)
	}
	return b.sortedMessages
}

// selectPage never parts the two copies of a message that is in one shard's outbox and in another's
// mailbox, since the next page starts after both.
func selectPage(messages []*pb.PendingMessage, filter *pb.MessageFilter) (page []*pb.PendingMessage, hasMore bool) {
	start := sort.Search(len(messages), func(index int) bool {
		return filter.After == nil || snapshot.CompareMessages(messages[index], filter.After) > 0
	})
	size, memorySize := 0, 0
	for _, message := range messages[start:] {
		if filter.Thread != 0 && filter.Thread != message.To && filter.Thread != message.From {
			continue
		}
		isFull := size >= messagePageSize || filter.PageMemorySize > 0 && memorySize >= int(filter.PageMemorySize)
		if isFull && snapshot.CompareMessages(message, page[len(page)-1]) != 0 {
			return page, true
		}
		page = append(page, message)
		size += message.SizeVT()
		memorySize += snapshot.EstimateMessageMemory(message)
	}
	return page, false
}

// answerQuery evaluates without the lock, so that a slow expression holds up only its own thread.
func (t *thread) answerQuery(query *pb.Query, response *pb.NodeResponse) {
	t.queryMutex.Lock()
	response.Query = t.interpreter.AnswerQuery(query)
	t.queryMutex.Unlock()

	t.build.Lock()
	defer t.build.Unlock()
	t.build.sendResponse(response)
	t.endQuery()
}

func (t *thread) endQuery() {
	t.queryCount--
	t.wakeIfRunnable()
}
