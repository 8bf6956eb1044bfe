package clientagent

import (
	"context"
	"fmt"
	"math"
	"strings"
	"sync"

	"go.starlark.net/starlark"

	"allstop/internal/base/ids"
	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/exec/command"
	"allstop/internal/language/interpreter/value"
	"allstop/internal/threads/shard"
)

// Call is one call of call_client or run_on_client. A thread that is recovered on another node repeats the same call,
// which its handler does not see. One that is restarted makes new calls.
type Call struct {
	Thread     ids.Thread
	ThreadName string
	// Node is where the thread was when it made the call.
	Node ids.Node
	// MainShard is the shard of a calling main thread. It rises if the pool has lost all earlier threads.
	MainShard ids.Shard
	// IsCommand is set for run_on_client.
	IsCommand bool
	// Payload comes from the pool, and must not be trusted to name a program.
	Payload starlark.Value

	// followsShownCrash is as in pb.ClientCall.
	followsShownCrash bool
	cancel            context.CancelFunc
	// done closes once answer is set.
	done   chan struct{}
	answer *pb.ClientAnswer
	// callTable.mutex guards the following fields.
	command     *localCommand
	hasReturned bool
	// successor is the call to which MoveCommand has given the command, or nil.
	successor *Call
}

// threadEntry is the latest call of one thread. A thread begins a call only once the event log has committed the end of
// its earlier ones, so those are never needed again.
type threadEntry struct {
	sequence uint64
	// call is nil once the call with that sequence has been abandoned and its handler has returned.
	call        *Call
	isAbandoned bool
}

// callTable runs each call once, whatever the order and number of its deliveries. It changes only while the gate is open.
// It keeps one answer for each live thread, and only a sequence for one that has ended.
type callTable struct {
	mutex   sync.Mutex
	threads map[ids.Thread]threadEntry
	// commandThreads has the thread of each command that has not ended.
	commandThreads map[*command.Command]ids.Thread
}

func newCallTable() *callTable {
	return &callTable{threads: map[ids.Thread]threadEntry{}, commandThreads: map[*command.Command]ids.Thread{}}
}

// answerRequest returns nil if no answer is to be sent, because the stream of ctx or the agent has ended.
func (a *Agent) answerRequest(ctx context.Context, request *pb.ClientRequest) (answer *pb.ClientAnswer) {
	switch kind := request.Kind.(type) {
	case *pb.ClientRequest_Call:
		answer = a.answerCall(ctx, kind.Call)
	case *pb.ClientRequest_Cancellation:
		if a.RunEffect(ctx, func() { a.calls.abandonCalls(ids.Thread(kind.Cancellation.Thread), kind.Cancellation.Sequence) }) == nil {
			answer = &pb.ClientAnswer{}
		}
	case *pb.ClientRequest_Query:
		answer = newAnswer(a.config.HandleQuery(a.ctx, kind.Query))
	case *pb.ClientRequest_Inspection:
		answer = &pb.ClientAnswer{Commands: a.inspectCommands(ctx, kind.Inspection)}
	}
	if a.ctx.Err() != nil {
		return nil
	}
	return answer
}

func newAnswer(payload []byte, err error) *pb.ClientAnswer {
	if err == nil && len(payload) > limits.ValueSize {
		err = fmt.Errorf("the client's answer has %d bytes, which exceeds the limit of %d", len(payload), limits.ValueSize)
	}
	if err != nil {
		return &pb.ClientAnswer{Error: replaceInvalidUTF8(err.Error())}
	}
	return &pb.ClientAnswer{Payload: payload}
}

func replaceInvalidUTF8(text string) string { return strings.ToValidUTF8(text, "\uFFFD") }

// answerCall waits for the answer to request. The handler outlives ctx.
func (a *Agent) answerCall(ctx context.Context, request *pb.ClientCall) (answer *pb.ClientAnswer) {
	var call *Call
	if a.RunEffect(ctx, func() { call = a.admitCall(request) }) != nil {
		return nil
	}
	if call == nil {
		// Only a node that has lost the thread can still wait for this.
		return &pb.ClientAnswer{Error: fmt.Sprintf("thread %d has abandoned its call %d of the client", request.Thread, request.Sequence)}
	}
	select {
	case <-call.done:
		_ = a.RunEffect(ctx, func() {
			answer = &pb.ClientAnswer{Payload: call.answer.Payload, Error: call.answer.Error, FailedCommand: call.answer.FailedCommand}
		})
	case <-ctx.Done():
	}
	return answer
}

// admitCall returns the call of request, which it starts unless it is a repetition. It returns nil for an abandoned call.
func (a *Agent) admitCall(request *pb.ClientCall) *Call {
	t, thread := a.calls, ids.Thread(request.Thread)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous := t.threads[thread]
	switch {
	case request.Sequence == previous.sequence && !previous.isAbandoned:
		return previous.call
	case request.Sequence <= previous.sequence || a.ctx.Err() != nil:
		return nil
	}
	ctx, cancel := context.WithCancel(a.ctx)
	call := &Call{
		Thread: thread, ThreadName: request.ThreadName, Node: request.Node, IsCommand: request.IsCommand, MainShard: shard.GetMainShard(request.Sequence),
		followsShownCrash: request.FollowsShownCrash,
		cancel:            cancel, done: make(chan struct{}),
	}
	t.threads[thread] = threadEntry{sequence: request.Sequence, call: call}
	go a.runCall(ctx, call, request.Payload, previous.call)
	return call
}

// runCall runs the handler of call once that of previous, which may be nil, has returned.
func (a *Agent) runCall(ctx context.Context, call *Call, payload []byte, previous *Call) {
	defer close(call.done)
	defer call.cancel()
	if previous != nil {
		previous.cancel()
		<-previous.done
	}
	call.answer = newAnswer(a.runHandler(ctx, call, payload))
	a.calls.mutex.Lock()
	defer a.calls.mutex.Unlock()
	if call.hasReturned = true; call.command.hasFailed() {
		call.answer.FailedCommand = call.command.final
	}
	if entry := a.calls.threads[call.Thread]; entry.call == call && entry.isAbandoned {
		entry.call = nil
		a.calls.threads[call.Thread] = entry
	}
}

// runHandler returns the encoded answer to call, whose encoded payload is given.
func (a *Agent) runHandler(ctx context.Context, call *Call, payload []byte) (_ []byte, err error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	codec := value.Codec{IsDataOnly: true}
	if call.Payload, err = codec.DecodeValue(&pb.Value{Data: payload}); err != nil {
		return nil, err
	}
	answer, err := a.config.HandleCall(ctx, call)
	if err != nil || answer == nil {
		return nil, err
	}
	encoded, err := codec.EncodeValue(answer)
	return encoded.GetData(), err
}

// abandonCalls cancels the calls of thread up to sequence, also those that have yet to arrive.
func (t *callTable) abandonCalls(thread ids.Thread, sequence uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry := t.threads[thread]
	if sequence < entry.sequence {
		return
	}
	if entry.call != nil {
		if entry.call.cancel(); entry.call.hasReturned {
			entry.call = nil
		}
	}
	entry.sequence, entry.isAbandoned = sequence, true
	t.threads[thread] = entry
}

func (a *Agent) endThreads(threads []uint32) {
	// Once the agent has ended, all calls are cancelled anyway.
	_ = a.RunEffect(a.ctx, func() {
		for _, thread := range threads {
			if ids.Thread(thread) == ids.MainThread {
				continue // Main starts again if its shard is lost before the end of the build.
			}
			if a.calls.abandonCalls(ids.Thread(thread), math.MaxUint64); a.config.HandleThreadEnd != nil {
				a.config.HandleThreadEnd(ids.Thread(thread))
			}
		}
	})
}
