package shard

import (
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
)

// creditThreshold is the received size at which a receiver returns credit to a sender.
const creditThreshold = limits.MessageWindow / 4

// HasCredit reports whether flow control lets thread send to receiver.
func HasCredit(thread *pb.ThreadImage, receiver ids.Thread) bool {
	return thread.Channels[uint32(receiver)].GetOutstandingSize() < limits.MessageWindow
}

// sendMessage puts a message into the outbox of the link to its receiver's shard. It leaves once
// the record of the call is committed (release.go), and travels in a batch (links.go).
func (s *state) sendMessage(thread *pb.ThreadImage, request *pb.SendRequest) {
	channel := thread.Channels[request.To.Id]
	if channel == nil {
		channel = &pb.Channel{}
		if thread.Channels == nil {
			thread.Channels = map[uint32]*pb.Channel{}
		}
		thread.Channels[request.To.Id] = channel
	}
	channel.Sequence++
	channel.OutstandingSize += getMessageSize(request.Value)
	message := &pb.ThreadMessage{From: GetAddress(thread), Sequence: channel.Sequence, Value: request.Value}
	s.enqueueEnvelope(ids.Shard(request.To.Shard), &pb.Envelope{Thread: request.To.Id, Kind: &pb.Envelope_Message{Message: message}})
}

// deliverMessage puts the message of an accepted envelope into the mailbox of receiver, and wakes that.
func (s *state) deliverMessage(receiver ids.Thread, message *pb.ThreadMessage) {
	thread := s.threads[receiver]
	if thread == nil {
		s.dropMessages(receiver, message)
		return
	}
	thread.Mailbox = append(thread.Mailbox, message)
	s.changes.woken = receiver
}

// takeMessage removes the first message from the mailbox of thread, and returns credit to its sender in batches.
func (s *state) takeMessage(thread *pb.ThreadImage) *pb.ThreadMessage {
	message := thread.Mailbox[0]
	thread.Mailbox = dropPrefix(thread.Mailbox, 1)
	if message.Credited {
		return message
	}
	size := thread.Uncredited[message.From.Id] + getMessageSize(message.Value)
	if size >= creditThreshold {
		delete(thread.Uncredited, message.From.Id)
		s.sendCredit(message.From, GetThreadID(thread), size)
		return message
	}
	if thread.Uncredited == nil {
		thread.Uncredited = map[uint32]uint64{}
	}
	thread.Uncredited[message.From.Id] = size
	return message
}

// dropMessages counts messages to a thread that has ended, and unblocks their senders.
func (s *state) dropMessages(receiver ids.Thread, messages ...*pb.ThreadMessage) {
	s.droppedMessageCount += uint64(len(messages))
	var senders []*pb.ThreadRef
	sizes := map[uint32]uint64{}
	for _, message := range messages {
		if message.Credited {
			continue
		}
		if sizes[message.From.Id] == 0 {
			senders = append(senders, message.From)
		}
		sizes[message.From.Id] += getMessageSize(message.Value)
	}
	for _, sender := range senders {
		s.sendCredit(sender, receiver, sizes[sender.Id])
	}
}

func (s *state) sendCredit(sender *pb.ThreadRef, receiver ids.Thread, size uint64) {
	credit := &pb.Credit{Receiver: uint32(receiver), Size: size}
	s.enqueueEnvelope(ids.Shard(sender.Shard), &pb.Envelope{Thread: sender.Id, Kind: &pb.Envelope_Credit{Credit: credit}})
}

func getMessageSize(value *pb.Value) uint64 {
	return uint64(value.SizeVT()) + limits.MessageOverhead
}

// maxMovedImageSize keeps the envelope of a thread that moves within one frame.
const maxMovedImageSize = 48 << 20

// trimMailbox removes and returns the last messages of thread, as far as its image exceeds maxMovedImageSize.
func trimMailbox(thread *pb.ThreadImage) (overflow []*pb.ThreadMessage) {
	count := len(thread.Mailbox)
	for size := thread.SizeVT(); count > 0 && size > maxMovedImageSize; count-- {
		size -= thread.Mailbox[count-1].SizeVT()
	}
	thread.Mailbox, overflow = slices.Clip(thread.Mailbox[:count]), thread.Mailbox[count:]
	return overflow
}
