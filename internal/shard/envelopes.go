package shard

import (
	"slices"

	"allstop/internal/limits"
	"allstop/internal/pb"
)

// creditThreshold is the received size at which a receiver returns credit to a sender.
const creditThreshold = limits.MessageWindow / 4

func (s *state) getLink(shard uint32) *pb.LinkImage {
	for uint32(len(s.links)) <= shard {
		s.links = append(s.links, &pb.LinkImage{})
	}
	return s.links[shard]
}

func getSentCount(link *pb.LinkImage) uint64 {
	return link.Acknowledged + uint64(len(link.Outbox))
}

func (s *state) enqueueEnvelope(toShard uint32, envelope *pb.Envelope) {
	link := s.getLink(toShard)
	link.Outbox = append(link.Outbox, envelope)
	s.changes.sentTo = append(s.changes.sentTo, toShard)
}

func (s *state) sendResult(toShard uint32, result *pb.ThreadResult) {
	if toShard != s.id {
		s.enqueueEnvelope(toShard, &pb.Envelope{Kind: &pb.Envelope_Result{Result: result}})
	}
}

func (s *state) discardEnvelopes(toShard uint32, sequence uint64) {
	link := s.getLink(toShard)
	link.Outbox = dropPrefix(link.Outbox, int(sequence-link.Acknowledged))
	link.Acknowledged = sequence
}

// canAccept is false for an envelope that has overtaken the spawn of its thread, which travels on
// another link. It then holds up its own link. That cannot deadlock, since the spawn was sent first.
func (s *state) canAccept(envelope *pb.Envelope) bool {
	id := envelope.Thread
	_, forwarded := s.forwards[id]
	return id == 0 || s.threads[id] != nil || s.ended[id] || forwarded
}

func (s *state) applyAccept(accept *pb.AcceptRecord) {
	link := s.getLink(accept.FromShard)
	link.Accepted++
	envelope := accept.Envelope
	if accept.FromShard == s.id {
		envelope = link.Outbox[0]
		s.discardEnvelopes(s.id, link.Accepted)
	}
	if toShard, forwarded := s.forwards[envelope.Thread]; forwarded {
		s.enqueueEnvelope(toShard, envelope)
		return
	}
	thread := s.threads[envelope.Thread]
	switch kind := envelope.Kind.(type) {
	case *pb.Envelope_Spawn:
		s.startThread(kind.Spawn)
	case *pb.Envelope_Result:
		s.addResult(kind.Result)
	case *pb.Envelope_Watch:
		if thread == nil {
			s.sendResult(kind.Watch, s.getResult(envelope.Thread))
		} else if !slices.Contains(thread.Watchers, kind.Watch) {
			thread.Watchers = append(thread.Watchers, kind.Watch)
		}
	case *pb.Envelope_Message:
		if thread == nil {
			s.dropMessages(envelope.Thread, kind.Message)
			return
		}
		thread.Mailbox = append(thread.Mailbox, kind.Message)
		s.changes.woken = envelope.Thread
	case *pb.Envelope_Cancel:
		if thread != nil {
			thread.Cancelled = true
			s.changes.woken = envelope.Thread
		}
	case *pb.Envelope_Credit:
		// A fenced owner can get the credit for messages that its successor sent.
		if channel := thread.GetChannels()[kind.Credit.Receiver]; channel != nil {
			channel.OutstandingSize -= kind.Credit.Size
			s.changes.woken = envelope.Thread
		}
	}
}

func getMessageSize(value *pb.Value) uint64 {
	return uint64(value.SizeVT()) + limits.MessageOverhead
}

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
	s.enqueueEnvelope(request.To.Shard, &pb.Envelope{Thread: request.To.Id, Kind: &pb.Envelope_Message{Message: message}})
}

func (s *state) takeMessage(thread *pb.ThreadImage) *pb.ThreadMessage {
	message := thread.Mailbox[0]
	thread.Mailbox = dropPrefix(thread.Mailbox, 1)
	if message.Credited {
		return message
	}
	size := thread.Uncredited[message.From.Id] + getMessageSize(message.Value)
	if size >= creditThreshold {
		delete(thread.Uncredited, message.From.Id)
		s.sendCredit(message.From, thread.Info.Id, size)
		return message
	}
	if thread.Uncredited == nil {
		thread.Uncredited = map[uint32]uint64{}
	}
	thread.Uncredited[message.From.Id] = size
	return message
}

// dropMessages counts messages to a thread that has ended, and unblocks their senders.
func (s *state) dropMessages(receiver uint32, messages ...*pb.ThreadMessage) {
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

func (s *state) sendCredit(sender *pb.ThreadRef, receiver uint32, size uint64) {
	credit := &pb.Credit{Receiver: receiver, Size: size}
	s.enqueueEnvelope(sender.Shard, &pb.Envelope{Thread: sender.Id, Kind: &pb.Envelope_Credit{Credit: credit}})
}

// HasCredit reports whether flow control lets thread send to receiver.
func HasCredit(thread *pb.ThreadImage, receiver uint32) bool {
	return thread.Channels[receiver].GetOutstandingSize() < limits.MessageWindow
}

// GetAddress returns the handle of thread.
func GetAddress(thread *pb.ThreadImage) *pb.ThreadRef {
	return &pb.ThreadRef{Id: thread.Info.Id, Shard: thread.Info.Shard}
}
