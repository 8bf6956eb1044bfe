package transport

import (
	"errors"
	"io"

	"google.golang.org/grpc"
)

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
