package shard

import (
	"slices"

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
				header.Spawn, header.MailboxCount = spawn.Info, uint32(CountUnreceivedMessages(spawn))
				if spawn.Position == nil {
					header.EntryFunction = new(spawn.Entry.GetFunction())
				}
			} else if envelope.GetCredit() != nil {
				header.ToThread = envelope.Thread
			}
			header.EndedThread = envelope.GetResult().GetThread()
			report.Unacknowledged = append(report.Unacknowledged, header)
		}
	}
	return report
}

// HasUncommittedLines reports whether a log line waits for its commit before it goes to the coordinator.
func (s *Shard) HasUncommittedLines() bool {
	return slices.ContainsFunc(s.pendingEvents, func(pending pendingEvent) bool { return len(pending.events.Lines) > 0 })
}

// messageLocation is a mailbox if linkSequence is 0, and otherwise an envelope.
type messageLocation struct {
	receiver           ids.Thread
	fromShard, toShard ids.Shard
	linkSequence       uint64
}

func (l messageLocation) describeMessage(message *pb.ThreadMessage) *pb.PendingMessage {
	return &pb.PendingMessage{
		From: message.From.Id, To: uint32(l.receiver), Sequence: message.Sequence, Value: message.Value,
		InFlight: l.linkSequence != 0, FromShard: uint32(l.fromShard), ToShard: uint32(l.toShard), LinkSequence: l.linkSequence,
	}
}

// visitMailboxes visits the threads of the shard, and those in its outboxes.
func (s *Shard) visitMailboxes(visit func(*pb.ThreadImage, messageLocation)) {
	for id, thread := range s.state.threads {
		visit(thread, messageLocation{id, s.state.id, s.state.id, 0})
	}
	s.visitOutboxes(func(envelope *pb.Envelope, location messageLocation) {
		if thread := envelope.GetSpawn(); thread != nil {
			location.receiver = GetThreadID(thread)
			visit(thread, location)
		}
	})
}

func (s *Shard) visitOutboxes(visit func(*pb.Envelope, messageLocation)) {
	for id, link := range s.state.links {
		for index, envelope := range link.Outbox {
			visit(envelope, messageLocation{ids.Thread(envelope.Thread), s.state.id, ids.Shard(id), link.Acknowledged + uint64(index) + 1})
		}
	}
}
