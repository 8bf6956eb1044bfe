package shard

import (
	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// NewReport returns the counters and unacknowledged envelopes of the shard; the node adds its threads.
func (s *Shard) NewReport() *pb.ShardReport {
	links := s.state.links
	report := &pb.ShardReport{Shard: uint32(s.state.id), LineCount: s.state.lineCount, Sent: make([]uint64, len(links)), Accepted: make([]uint64, len(links))}
	for id, link := range links {
		report.Sent[id], report.Accepted[id] = getSentCount(link), link.Accepted
		for index, envelope := range link.Outbox {
			header := &pb.EnvelopeHeader{ToShard: uint32(id), LinkSequence: link.Acknowledged + uint64(index) + 1}
			if message := envelope.GetMessage(); message != nil {
				header.FromThread, header.ToThread, header.MessageSequence = message.From.Id, envelope.Thread, message.Sequence
			} else if spawn := envelope.GetSpawn(); spawn != nil {
				header.Spawn, header.MailboxCount = spawn.Info, uint32(len(spawn.Mailbox))
			} else if envelope.GetCredit() != nil {
				header.ToThread = envelope.Thread
			}
			report.Unacknowledged = append(report.Unacknowledged, header)
		}
	}
	return report
}

// AppendMessages appends the messages in mailboxes and outboxes.
func (s *Shard) AppendMessages(messages []*pb.PendingMessage) []*pb.PendingMessage {
	add := func(to ids.Thread, message *pb.ThreadMessage, toShard ids.Shard, linkSequence uint64) {
		messages = append(messages, &pb.PendingMessage{
			From: message.From.Id, To: uint32(to), Sequence: message.Sequence, Value: message.Value,
			InFlight: linkSequence != 0, FromShard: uint32(s.state.id), ToShard: uint32(toShard), LinkSequence: linkSequence,
		})
	}
	for id, image := range s.state.threads {
		for _, message := range image.Mailbox {
			add(id, message, s.state.id, 0)
		}
	}
	for id, link := range s.state.links {
		for index, envelope := range link.Outbox {
			linkSequence := link.Acknowledged + uint64(index) + 1
			if message := envelope.GetMessage(); message != nil {
				add(ids.Thread(envelope.Thread), message, ids.Shard(id), linkSequence)
			}
			for _, message := range envelope.GetSpawn().GetMailbox() {
				add(ids.Thread(envelope.GetSpawn().Info.Id), message, ids.Shard(id), linkSequence)
			}
		}
	}
	return messages
}
