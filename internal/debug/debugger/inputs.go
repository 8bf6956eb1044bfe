package debugger

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"

	"allstop/internal/base/pb"
	"allstop/internal/debug/replay"
	"allstop/internal/language/interpreter"
)

// listedInputCount is the number of inputs that DescribeInputs lists.
const listedInputCount = 20

// The commands of both front ends that follow a value from one thread to another.
var (
	ReceivedCommand = Report{Name: "received", Summary: "list the messages, results and arguments that the selected thread has got, the newest first"}
	SenderCommand   = Report{Name: "sender", Arguments: "[N | THREAD#SEQUENCE]", Summary: "go back to where the newest of those, the Nth, or any message to this thread came from"}
	PresentCommand  = Report{Name: "present", Summary: "take every thread out of its past"}
)

// DescribeInputs lists the latest values that have reached thread from others, up to and including its present statement.
func (s *Stop) DescribeInputs(ctx context.Context, thread uint32) (string, error) {
	inputs, err := s.listInputs(ctx, thread, listedInputCount)
	var text strings.Builder
	for index, input := range inputs {
		fmt.Fprintf(&text, "%-2d %s\n", index+1, s.describeInput(input))
	}
	return text.String(), err
}

// listInputs returns at least one input, or an error.
func (s *Stop) listInputs(ctx context.Context, thread uint32, maxCount int) ([]replay.Input, error) {
	s.preparation.waitForRerun(ctx, thread)
	timeline, position, err := s.findPosition(ctx, thread)
	if err != nil {
		return nil, err
	}
	inputs, err := timeline.ListInputs(ctx, position, maxCount)
	if err == nil && len(inputs) == 0 {
		err = fmt.Errorf("the history of thread %d has no value from another thread up to this statement", thread)
	}
	return inputs, err
}

func (s *Stop) describeInput(input replay.Input) string {
	description, value := fmt.Sprintf("message #%d from", input.Sequence), ""
	switch input.Operation {
	case pb.Operation_OPERATION_JOIN_THREAD:
		description, value = "result of", "a failure"
	case pb.Operation_OPERATION_SPAWN_THREAD:
		description, value = "arguments from", "()"
	}
	if input.Value != nil {
		result := interpreter.QueryValue(input.Value, s.program.Functions, &pb.Query{})
		value = result.Error + result.Variable.GetValue()
	}
	return fmt.Sprintf("%s thread %s: %s", description, s.FormatThread(input.From), value)
}

// ShowSender moves the thread from which an input of thread came to the statement that sent it. selection is the
// argument of SenderCommand. The events of a step follow, as for ReverseThread.
func (s *Session) ShowSender(ctx context.Context, stop *Stop, thread uint32, selection string) error {
	input, err := stop.selectInput(ctx, thread, selection)
	if err != nil {
		return err
	}
	timeline, err := stop.findTimeline(ctx, input.From)
	if err != nil {
		return err
	}
	position, err := timeline.FindOrigin(ctx, input)
	if err != nil {
		return err
	}
	text := fmt.Sprintf("This statement sends message #%d to thread %s.", input.Sequence, stop.FormatThread(thread))
	switch input.Operation {
	case pb.Operation_OPERATION_JOIN_THREAD:
		text = describeEnd(timeline)
	case pb.Operation_OPERATION_SPAWN_THREAD:
		text = fmt.Sprintf("This statement spawns thread %s.", stop.FormatThread(thread))
	}
	return s.showPosition(ctx, stop, timeline, position, newMoveHit(input.From, text))
}

func (s *Stop) selectInput(ctx context.Context, thread uint32, selection string) (replay.Input, error) {
	fromText, numberText, isMessage := strings.Cut(selection, "#")
	if !isMessage {
		numberText = cmp.Or(selection, "1")
	}
	number, err := strconv.ParseUint(strings.TrimSpace(numberText), 10, 63)
	if err != nil || number == 0 {
		return replay.Input{}, fmt.Errorf("invalid argument %.40q, expected a number that `%s` lists, or THREAD#SEQUENCE", selection, ReceivedCommand.Name)
	}
	if isMessage {
		from, err := ParseThreadID(strings.TrimSpace(fromText))
		return replay.Input{Operation: pb.Operation_OPERATION_RECEIVE_MESSAGE, From: from, To: thread, Sequence: number}, err
	}
	inputs, err := s.listInputs(ctx, thread, int(number))
	if err != nil {
		return replay.Input{}, err
	}
	if uint64(len(inputs)) < number {
		return replay.Input{}, fmt.Errorf("number %d is out of range: thread %d has got %s", number, thread, FormatCount(len(inputs), "value"))
	}
	return inputs[number-1], nil
}
