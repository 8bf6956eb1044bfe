package shard

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"allstop/internal/base/ids"
	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
)

// assertf ends the schedule. runSchedule reports a panic of the shard in the same way.
func assertf(condition bool, format string, arguments ...any) {
	if !condition {
		panic(fmt.Sprintf(format, arguments...))
	}
}

// checkRestoredState checks that the state is a function of the event log.
func (i *instance) checkRestoredState() {
	image, records := i.log.readPrefix(len(i.log.records))
	restored, err := decodeState(ids.Shard(i.id), image, records)
	assertf(err == nil, "decode shard %d: %v", i.id, err)
	live := i.shard.state
	// A link without envelopes is equivalent to none, and is created without a record.
	lastID := uint32(len(i.simulation.owners) - 1)
	expected := proto.CloneOf(live.buildImage())
	for uint32(len(expected.Links)) <= lastID {
		expected.Links = append(expected.Links, &pb.LinkImage{})
	}
	restored.getLink(ids.Shard(lastID))
	assertf(proto.Equal(restored.buildImage(), expected) && restored.unsavedLogSize == live.unsavedLogSize &&
		restored.spillableSize == live.spillableSize && restored.outboxSize == live.outboxSize,
		"the image and records of shard %d differ from its live state", i.id)
}

func getCounter(counters []uint64, shard uint32) uint64 {
	if int(shard) < len(counters) {
		return counters[shard]
	}
	return 0
}

// channelID names the messages from one thread to another.
type channelID struct{ sender, receiver uint32 }

// checkCut checks the reports of a stop, which the shards made at different moments.
func (w *simulation) checkCut() {
	w.coverage["cuts"]++
	for _, from := range w.owners {
		present := from.shard.NewReport()
		assertf((&pb.ShardReport{Unacknowledged: present.Unacknowledged}).EqualVT(&pb.ShardReport{Unacknowledged: from.report.Unacknowledged}),
			"the outboxes of shard %d changed after its report", from.id)
		for _, to := range w.owners {
			sent, accepted := getCounter(from.report.Sent, to.id), getCounter(to.report.Accepted, from.id)
			assertf(accepted == to.shard.state.getLink(ids.Shard(from.id)).Accepted, "shard %d accepted an envelope after its report", to.id)
			var inFlightCount uint64
			for _, header := range from.report.Unacknowledged {
				if header.ToShard == to.id && header.LinkSequence > accepted {
					inFlightCount++
				}
			}
			assertf(sent == accepted+inFlightCount, "link %d to %d has sent %d, accepted %d, in flight %d", from.id, to.id, sent, accepted, inFlightCount)
		}
	}
	threads, envelopes := w.listThreadsAndEnvelopes()
	w.checkPendingMessages(threads)
	checkCredit(threads, envelopes)
}

// listThreadsAndEnvelopes returns the live threads, including those that travel, and the envelopes in flight.
func (w *simulation) listThreadsAndEnvelopes() (threads map[uint32]*pb.ThreadImage, envelopes []*pb.Envelope) {
	threads = map[uint32]*pb.ThreadImage{}
	addThread := func(thread *pb.ThreadImage) {
		assertf(threads[thread.Info.Id] == nil, "thread %d exists twice", thread.Info.Id)
		threads[thread.Info.Id] = thread
	}
	for _, from := range w.owners {
		for thread := range from.shard.IterateThreads() {
			addThread(thread)
		}
		for _, to := range w.owners {
			link := from.shard.state.getLink(ids.Shard(to.id))
			envelopes = append(envelopes, link.Outbox[to.shard.state.getLink(ids.Shard(from.id)).Accepted-link.Acknowledged:]...)
		}
	}
	for _, envelope := range envelopes {
		if thread := envelope.GetSpawn(); thread != nil {
			addThread(thread)
		}
	}
	return threads, envelopes
}

// checkPendingMessages checks that every message between live threads is either received or listed, once.
func (w *simulation) checkPendingMessages(threads map[uint32]*pb.ThreadImage) {
	pendingNumbers := map[channelID][]uint32{}
	for _, owner := range w.owners {
		messages := NewMessageIndex(owner.shard)
		for index := range messages.CountMessages() {
			message := messages.DescribeMessage(index)
			if !message.InFlight || message.LinkSequence > getCounter(w.owners[message.ToShard].report.Accepted, message.FromShard) {
				channel := channelID{message.From, message.To}
				pendingNumbers[channel] = append(pendingNumbers[channel], getMessageNumber(message.Value))
				w.coverage["pending messages"]++
			}
		}
	}
	stacks := map[uint32]variables{}
	for id, thread := range threads {
		stacks[id] = w.replayAllAttempts(thread)
	}
	for sender, senderStack := range stacks {
		for receiver, receiverStack := range stacks {
			received, sent := receiverStack.receivedCounts[sender], senderStack.sentCounts[receiver]
			var expected []uint32
			for number := received + 1; number <= sent; number++ {
				expected = append(expected, number)
			}
			actual := pendingNumbers[channelID{sender, receiver}]
			slices.Sort(actual)
			assertf(received <= sent && slices.Equal(actual, expected),
				"thread %d sent %d messages to thread %d, which received %d; pending are %v", sender, sent, receiver, received, actual)
		}
	}
}

// checkCredit checks that each byte of a sender's window is in a message, with the receiver, or in a credit.
func checkCredit(threads map[uint32]*pb.ThreadImage, envelopes []*pb.Envelope) {
	sizes := map[channelID]uint64{}
	addMessage := func(receiver uint32, message *pb.ThreadMessage) {
		if message != nil && !message.Credited {
			sizes[channelID{message.From.Id, receiver}] += getMessageSize(message.Value)
		}
	}
	for _, envelope := range envelopes {
		addMessage(envelope.Thread, envelope.GetMessage())
		if credit := envelope.GetCredit(); credit != nil {
			sizes[channelID{envelope.Thread, credit.Receiver}] += credit.Size
		}
	}
	for receiver, thread := range threads {
		for _, message := range thread.Mailbox {
			addMessage(receiver, message)
		}
		for sender, size := range thread.Uncredited {
			sizes[channelID{sender, receiver}] += size
		}
	}
	for sender, thread := range threads {
		for receiver, channel := range thread.Channels {
			size := sizes[channelID{sender, receiver}]
			// A receiver that ends keeps what it had not credited yet.
			missing := channel.OutstandingSize - size
			assertf(missing == 0 || threads[receiver] == nil && missing < creditThreshold,
				"thread %d has %d bytes outstanding to thread %d, of which %d are accounted for", sender, channel.OutstandingSize, receiver, size)
		}
	}
}

// endDeadlockedSender ends one thread of a quiescent build that waits for a live receiver to read
// its full mailbox. That is the only deadlock of which the model's threads are capable.
func (w *simulation) endDeadlockedSender() (found bool) {
	threads, _ := w.listThreadsAndEnvelopes()
	for id := uint32(ids.MainThread); id <= w.lastThreadID; id++ {
		for _, owner := range w.owners {
			send := owner.blocked[id].GetSend()
			if send != nil && !HasCredit(threads[id], ids.Thread(send.To.Id)) && len(threads[send.To.Id].GetMailbox())*w.messageSize >= limits.MessageWindow/2 {
				owner.endThread(threads[id])
				return true
			}
		}
	}
	return false
}

// checkEndedBuild checks that all threads have ended, and that every message and line took effect once.
func (w *simulation) checkEndedBuild() {
	var sentCount, consumedCount uint64
	logSizes := map[uint32]int64{}
	for _, owner := range w.owners {
		state := owner.shard.state
		assertf(len(state.threads) == 0, "shard %d is quiescent with the blocked threads %v", owner.id, len(owner.blocked))
		owner.checkRestoredState()
		consumedCount += state.droppedMessageCount
		for _, id := range state.ended {
			assertf(w.coordinator.ended[ids.Thread(id)], "the coordinator has not heard of the end of thread %d", id)
			_, hasEndedElsewhere := logSizes[id]
			assertf(!hasEndedElsewhere, "thread %d ended twice", id)
			var v variables
			call := &pb.CallRecord{}
			err := owner.shard.PrepareJoin(call, &pb.Request{Kind: &pb.Request_Join{Join: &pb.JoinRequest{Thread: &pb.ThreadRef{Id: id}}}}, w)
			assertf(err == nil, "read the result of thread %d: %v", id, err)
			v, logSizes[id] = w.decodeResult(call.Outcome)
			for _, count := range v.sentCounts {
				sentCount += uint64(count)
			}
			for _, count := range v.receivedCounts {
				consumedCount += uint64(count)
			}
		}
	}
	assertf(sentCount == consumedCount, "%d messages were sent, and %d received or dropped", sentCount, consumedCount)

	offsets, texts := map[uint32]int64{}, map[string]bool{}
	for _, line := range w.coordinator.lines {
		assertf(!texts[string(line.Text)], "the line %q is repeated", line.Text)
		assertf(line.ClockNs == offsets[line.Thread], "the line %q is at offset %d of its thread's log, expected %d", line.Text, offsets[line.Thread], line.ClockNs)
		texts[string(line.Text)] = true
		offsets[line.Thread] += int64(GetLineSize(line))
	}
	for id, size := range logSizes {
		assertf(offsets[id] == size, "the log has %d bytes of thread %d, expected %d", offsets[id], id, size)
		delete(offsets, id)
	}
	assertf(len(offsets) == 0, "the log has lines of threads that never existed: %v", offsets)
}
