package debugserver

import (
	"context"
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// The message of a logpoint on the client is in no log. The client repeats its request to each new coordinator until it has an
// answer, and gets that only once the session of the logpoint has confirmed the message or has ended. So no failure loses one.

const (
	// maxClientMessageCount and maxClientMessageSize bound the messages that wait for their confirmation. Each holds one native thread on the client.
	maxClientMessageCount = 4096
	maxClientMessageSize  = maxQueueSize / 2
)

// addClientMessage also takes the repetition of a request. Beyond the limits, the oldest message has been sent but is awaited no longer.
func (s *Server) addClientMessage(request *pb.HitCountRequest) {
	if s.isClientMessageAwaited(request.Id) {
		return
	}
	s.clientMessages = append(s.clientMessages, request)
	s.sendClientMessages(request)
	size := 0
	for _, message := range s.clientMessages {
		size += len(message.SealedMessage)
	}
	for len(s.clientMessages) > maxClientMessageCount || size > maxClientMessageSize {
		size -= len(s.clientMessages[0].SealedMessage)
		s.answerRequest(ids.ClientNode, s.clientMessages[0], false)
		s.clientMessages = slices.Delete(s.clientMessages, 0, 1)
	}
}

func (s *Server) isClientMessageAwaited(id uint64) bool {
	return slices.ContainsFunc(s.clientMessages, func(message *pb.HitCountRequest) bool { return message.Id == id })
}

// sendClientMessages may repeat messages, since a session drops a repetition by its sequence.
func (s *Server) sendClientMessages(requests ...*pb.HitCountRequest) {
	for _, request := range requests {
		s.enqueueLines([]*pb.LogLine{{
			Shard: uint32(ids.ClientShard), Sequence: request.Id, Thread: request.Thread, Node: ids.ClientNode, Text: request.SealedMessage, LogpointId: request.BreakpointId,
		}})
	}
}

func (s *Server) answerClientMessages(isSelected func(*pb.HitCountRequest) bool) {
	s.clientMessages = slices.DeleteFunc(s.clientMessages, func(request *pb.HitCountRequest) bool {
		isAnswered := isSelected(request)
		if isAnswered {
			s.answerRequest(ids.ClientNode, request, false)
		}
		return isAnswered
	})
}

func (s *Server) hasLogpointSession(logpointID uint32) bool {
	for _, session := range s.sessions {
		if session.logpointIDs[logpointID] {
			return true
		}
	}
	return false
}

// ConfirmMessage lets the process that has written the message go on. It does nothing for a message that is not awaited.
func (s *Server) ConfirmMessage(ctx context.Context, user string, request *pb.ConfirmMessageRequest) error {
	return s.runAfterTakeover(ctx, func() error {
		session, err := s.findSession(user, request.Session)
		if err == nil {
			s.answerClientMessages(func(message *pb.HitCountRequest) bool {
				return message.Id == request.Sequence && session.logpointIDs[message.BreakpointId]
			})
		}
		return err
	})
}
