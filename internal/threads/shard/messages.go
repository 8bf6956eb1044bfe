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
	if !HasCredit(thread, ids.Thread(request.To.Id)) {
		message.RequiredCredit = channel.OutstandingSize - limits.MessageWindow + 1
	}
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
	if ids.Shard(thread.Info.Shard) != s.id || len(thread.Channels) == 0 {
		setCounter(&thread.AcceptedSequences, message.From.GetId(), message.Sequence)
	}
	if message.RequiredCredit > 0 {
		setCounter(&thread.RequiredCredits, message.From.Id, message.RequiredCredit)
		s.returnCredit(thread, message.From)
	}
}

// setCounter removes a counter whose value is 0.
func setCounter(counters *map[uint32]uint64, id uint32, value uint64) {
	switch {
	case value == 0:
		delete(*counters, id)
	case *counters == nil:
		*counters = map[uint32]uint64{id: value}
	default:
		(*counters)[id] = value
	}
}

// returnCredit credits the messages that thread has received from sender: in batches, or at once if the sender's window is full.
func (s *state) returnCredit(thread *pb.ThreadImage, sender *pb.ThreadRef) {
	size, requiredSize := thread.Uncredited[sender.Id], thread.RequiredCredits[sender.Id]
	if size >= creditThreshold || size > 0 && requiredSize > 0 {
		delete(thread.Uncredited, sender.Id)
		setCounter(&thread.RequiredCredits, sender.Id, requiredSize-min(size, requiredSize))
		s.sendCredit(sender, GetThreadID(thread), size)
	}
}

// takeMessage removes the first message from the mailbox of thread, and returns credit to its sender.
func (s *state) takeMessage(thread *pb.ThreadImage) *pb.ThreadMessage {
	message := thread.Mailbox[0]
	thread.Mailbox = dropPrefix(thread.Mailbox, 1)
	if message.Credited {
		return message
	}
	setCounter(&thread.Uncredited, message.From.Id, thread.Uncredited[message.From.Id]+getMessageSize(message.Value))
	s.returnCredit(thread, message.From)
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
