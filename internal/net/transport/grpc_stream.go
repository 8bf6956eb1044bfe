package transport

import (
	"errors"
	"io"
	"slices"

	"google.golang.org/grpc"
)

// BatchSize is the size at which a message of a gRPC stream takes no further element of a list.
const BatchSize = 1 << 20

// SplitBatches divides elements into consecutive batches. A batch ends with the element that brings its encoded size to batchSize.
func SplitBatches[Element Message](elements []Element, batchSize int) (batches [][]Element) {
	startIndex, size := 0, 0
	for index, element := range elements {
		if size += element.SizeVT(); size >= batchSize || index == len(elements)-1 {
			batches = append(batches, slices.Clip(elements[startIndex:index+1]))
			startIndex, size = index+1, 0
		}
	}
	return batches
}

// ForwardStream passes the messages of a gRPC stream to send. It returns nil at the regular end of the stream.
func ForwardStream[Message any](receive func() (Message, error), send func(Message) error) error {
	for {
		message, err := receive()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			err = send(message)
		}
		if err != nil {
			return err
		}
	}
}

// ReceiveAll returns the messages of stream.
func ReceiveAll[Message any](stream grpc.ServerStreamingClient[Message]) (messages []*Message, err error) {
	err = ForwardStream(stream.Recv, func(message *Message) error {
		messages = append(messages, message)
		return nil
	})
	return messages, err
}
