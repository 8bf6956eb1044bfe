package replay

import (
	"context"
	"fmt"
	"slices"

	"allstop/internal/base/pb"
	"allstop/internal/threads/shard"
)

// Input is a value that has reached a thread from another.
type Input struct {
	// Operation is OPERATION_RECEIVE_MESSAGE, OPERATION_JOIN_THREAD for a result, or OPERATION_SPAWN_THREAD for the thread's arguments.
	Operation pb.Operation
	From, To  uint32
	// Sequence is that of a message.
	Sequence uint64
	// Value is nil for a joined thread that has failed, and for no arguments.
	Value *pb.Value
}

// ListInputs returns up to maxCount of the inputs that the thread has got before position or in its statement, the newest first.
func (t *Timeline) ListInputs(ctx context.Context, position Position, maxCount int) ([]Input, error) {
	defer t.replayer.lockFor(ctx)()
	if err := t.indexCalls(ctx); err != nil {
		return nil, err
	}
	var inputs []Input
	reader := t.newReader(ctx, t.recording.History)
	for _, c := range slices.Backward(t.calls) {
		isInput := c.operation == pb.Operation_OPERATION_RECEIVE_MESSAGE || c.operation == pb.Operation_OPERATION_JOIN_THREAD
		if !isInput || c.position == 0 || c.position > position {
			continue
		}
		step := &pb.HistoryStep{}
		if _, err := reader.ReadEntry(c.offset, step); err != nil {
			return nil, err
		}
		input := Input{Operation: c.operation, From: c.peer, To: t.getThreadID(), Sequence: step.Message.GetSequence(), Value: shard.GetOutcome(step).Value}
		if inputs = append(inputs, input); len(inputs) == maxCount {
			return inputs, nil
		}
	}
	if parent := t.recording.GetInfo().GetParent(); parent != 0 && !t.recording.HasContinued {
		inputs = append(inputs, Input{Operation: pb.Operation_OPERATION_SPAWN_THREAD, From: parent, To: t.getThreadID(), Value: t.recording.Entry.GetArguments()})
	}
	return inputs, nil
}

func (t *Timeline) indexCalls(ctx context.Context) (err error) {
	if t.calls == nil {
		_, err = t.restorePosition(ctx, t.end)
	}
	return err
}

// FindOrigin returns the position of the statement that has sent, returned or passed input. The timeline must be that of input.From.
func (t *Timeline) FindOrigin(ctx context.Context, input Input) (Position, error) {
	if input.Operation == pb.Operation_OPERATION_JOIN_THREAD {
		return t.end, nil
	}
	defer t.replayer.lockFor(ctx)()
	if err := t.indexCalls(ctx); err != nil {
		return 0, err
	}
	operation, laterCount, action := input.Operation, uint64(0), fmt.Sprintf("spawned thread %d", input.To)
	if operation == pb.Operation_OPERATION_RECEIVE_MESSAGE {
		var sentCount uint64
		if index, found := slices.BinarySearch(t.recording.Receivers, input.To); found && index < len(t.recording.SentCounts) {
			sentCount = t.recording.SentCounts[index]
		}
		if input.Sequence == 0 || input.Sequence > sentCount {
			return 0, fmt.Errorf("thread %d has sent %d messages to thread %d, so there is no message #%d", input.From, sentCount, input.To, input.Sequence)
		}
		operation, laterCount = pb.Operation_OPERATION_SEND_MESSAGE, sentCount-input.Sequence
		action = fmt.Sprintf("sent message #%d to thread %d", input.Sequence, input.To)
	}
	for _, c := range slices.Backward(t.calls) {
		switch {
		case c.operation != operation || c.peer != input.To:
		case laterCount > 0:
			laterCount--
		case c.position == 0:
			return 0, fmt.Errorf("thread %d %s before it was restarted or recovered, and has not repeated that yet", input.From, action)
		default:
			return c.position, nil
		}
	}
	return 0, fmt.Errorf("thread %d %s before its last continue_as, which discards the history", input.From, action)
}
