package debugger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"google.golang.org/grpc"

	"allstop/internal/base/pb"
	"allstop/internal/language/interpreter"
)

// UnavailableMessageValue is displayed for a pending message without a value.
const UnavailableMessageValue = "<unavailable: its node has failed>"

// Message is a message that was sent and not yet returned by receive_message.
type Message struct {
	From     uint32 `json:"from"`
	To       uint32 `json:"to"`
	Sequence uint64 `json:"sequence"`
	// Location is "mailbox" or "in_flight".
	Location string `json:"location"`
	// Value is the Starlark repr, or UnavailableMessageValue.
	Value string `json:"value"`
}

// ListMessages returns the pending messages to or from thread, or all of them if thread is 0,
// sorted by receiver, sender and sequence.
func (s *Stop) ListMessages(ctx context.Context, thread uint32) ([]Message, error) {
	pending, err := s.fetchMessages(ctx, thread)
	if err != nil {
		return nil, err
	}
	messages := make([]Message, len(pending))
	for index, message := range pending {
		value := UnavailableMessageValue
		if message.Value != nil {
			value, err = interpreter.FormatValue(message.Value, s.program.Functions)
		}
		if err != nil {
			return nil, fmt.Errorf("format message %d from thread %d to thread %d: %w", message.Sequence, message.From, message.To, err)
		}
		messages[index] = Message{From: message.From, To: message.To, Sequence: message.Sequence, Location: formatLocation(message), Value: value}
	}
	return messages, nil
}

// GroupMessages returns the pending messages of each receiver, in one list for each sender, the longest first.
// It decodes no value. The messages are shared and must not be mutated.
func (s *Stop) GroupMessages(ctx context.Context) (map[uint32][][]*pb.PendingMessage, error) {
	messages, err := s.fetchMessages(ctx, 0)
	lists := groupBy(messages, func(message *pb.PendingMessage) [2]uint32 { return [2]uint32{message.To, message.From} })
	slices.SortStableFunc(lists, func(a, b []*pb.PendingMessage) int { return cmp.Compare(len(b), len(a)) })
	listsByReceiver := map[uint32][][]*pb.PendingMessage{}
	for _, list := range lists {
		listsByReceiver[list[0].To] = append(listsByReceiver[list[0].To], list)
	}
	return listsByReceiver, err
}

// ListMailboxes returns the threads that have pending messages, the fullest mailbox first.
func (s *Stop) ListMailboxes() []*Thread {
	var receivers []*Thread
	for _, thread := range s.ListThreads(Filter{}) {
		if thread.PendingCount > 0 {
			receivers = append(receivers, thread)
		}
	}
	slices.SortStableFunc(receivers, func(a, b *Thread) int { return cmp.Compare(b.PendingCount, a.PendingCount) })
	return receivers
}

// DescribeMissingMessages says in one sentence which messages the stop cannot list. It is empty for a complete stop.
func (s *Stop) DescribeMissingMessages() string {
	if s.snapshot.Complete {
		return ""
	}
	return "The stop is partial, so mailboxes and messages in flight may be missing: " + s.DescribeUnstoppedThreads() + "."
}

// FormatMessageCount formats a number of listed messages, which is only a lower bound in a partial stop.
func (s *Stop) FormatMessageCount(messageCount int) string {
	if s.snapshot.Complete {
		return FormatCount(messageCount, "pending message")
	}
	return "at least " + FormatCount(messageCount, "pending message")
}

func (s *Stop) countPendingMessages() int {
	messageCount := 0
	for _, thread := range s.snapshot.Threads {
		messageCount += int(thread.PendingCount)
	}
	return messageCount
}

func formatLocation(message *pb.PendingMessage) string {
	if message.InFlight {
		return "in_flight"
	}
	return "mailbox"
}

func (s *Stop) fetchMessages(ctx context.Context, thread uint32) ([]*pb.PendingMessage, error) {
	if s.dump != nil {
		return s.selectDumpMessages(thread), nil
	}
	return s.GetPresent().messages.getValue(thread, func() (messages []*pb.PendingMessage, err error) {
		err = s.callInEpoch(ctx, func(id revisionID) error {
			request := &pb.ListMessagesRequest{Build: s.snapshot.Build, Epoch: id.epoch, Revision: id.revision, Thread: thread}
			return s.caller.CallBuild(ctx, request.Build, func(ctx context.Context, connection grpc.ClientConnInterface) error {
				messages = nil
				stream, err := pb.NewDebugServiceClient(connection).ListMessages(ctx, request)
				if err != nil {
					return err
				}
				return readStream(stream, func(part *pb.MessageList) { messages = append(messages, part.Messages...) })
			})
		})
		return messages, err
	})
}

// readStream passes each response to handle, and returns nil at the end of the stream.
func readStream[Response any](stream grpc.ServerStreamingClient[Response], handle func(*Response)) error {
	for {
		response, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		handle(response)
	}
}
