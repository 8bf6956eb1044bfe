package htmlreport

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"allstop/internal/base/pb"
	"allstop/internal/base/safetext"
	"allstop/internal/debug/debugger"
	"allstop/internal/language/interpreter"
)

const (
	// mailboxBudget is the size in bytes that the senders and messages of all mailboxes share.
	mailboxBudget = 4 << 20
	// entryOverhead is about the size of a sender or message without its text.
	entryOverhead = 40
)

type mailbox struct {
	Thread      uint32 `json:"thread"`
	SenderCount int    `json:"senderCount"`
	// Senders are those with the most messages.
	Senders []sender `json:"senders,omitempty"`
}

type sender struct {
	Name         string `json:"name"`
	MessageCount int    `json:"messageCount"`
	// Messages are the oldest ones.
	Messages []message `json:"messages,omitempty"`
}

type message struct {
	Sequence uint64 `json:"sequence"`
	InFlight bool   `json:"inFlight,omitempty"`
	Value    string `json:"value"`
}

// fetchMailboxes returns every mailbox with pending messages, the fullest first. After an error they have no senders.
func fetchMailboxes(ctx context.Context, stop *debugger.Stop) ([]mailbox, error) {
	receivers := stop.ListMailboxes()
	mailboxes := make([]mailbox, len(receivers))
	if len(receivers) == 0 {
		return mailboxes, nil
	}
	listsByReceiver, err := stop.GroupMessages(ctx)
	for index, receiver := range receivers {
		mailboxes[index].Thread = receiver.ID
	}
	if err == nil {
		fillMailboxes(stop.GetProgram(), newSenderFormatter(ctx, stop), mailboxes, listsByReceiver)
	}
	return mailboxes, err
}

// newSenderFormatter returns a function that names a thread. It fetches the names of ended threads at its first call for one.
func newSenderFormatter(ctx context.Context, stop *debugger.Stop) func(id uint32) string {
	fetchNames := sync.OnceValues(func() (map[uint32]string, error) { return stop.FetchThreadNames(ctx) })
	return func(id uint32) string {
		if _, err := stop.GetThread(id); err != nil {
			// After an error, the id still identifies the sender.
			if names, _ := fetchNames(); names[id] != "" {
				return fmt.Sprintf("%d (%s, ended)", id, safetext.EscapeLine(names[id]))
			}
		}
		return stop.FormatThread(id)
	}
}

// fillMailboxes fills the emptiest mailbox first, so the fuller ones get what it has left. Thousands of small ones would leave nothing,
// so only half of the budget is shared equally, and the other half in inverse proportion to the rank.
func fillMailboxes(program *pb.Program, formatSender func(uint32) string, mailboxes []mailbox, listsByReceiver map[uint32][][]*pb.PendingMessage) {
	rankWeight := 0.0
	for index := range mailboxes {
		rankWeight += 1 / float64(index+1)
	}
	remainingSize, remainingWeight := mailboxBudget, 2*rankWeight
	for index := len(mailboxes) - 1; index >= 0; index-- {
		weight := 1/float64(index+1) + rankWeight/float64(len(mailboxes))
		sizeLimit := int(float64(remainingSize) * weight / remainingWeight)
		remainingSize -= mailboxes[index].addSenders(program, formatSender, listsByReceiver[mailboxes[index].Thread], sizeLimit)
		remainingWeight -= weight
	}
}

// addSenders adds a sender for each of lists, and then their messages in round-robin order, until their size reaches sizeLimit.
func (m *mailbox) addSenders(program *pb.Program, formatSender func(uint32) string, lists [][]*pb.PendingMessage, sizeLimit int) (size int) {
	m.SenderCount = len(lists)
	for _, list := range lists {
		name := formatSender(list[0].From)
		m.Senders = append(m.Senders, sender{Name: name, MessageCount: len(list)})
		if size += len(name) + entryOverhead; size >= sizeLimit/2 {
			break
		}
	}
	for round := 0; len(lists) > 0 && round < len(lists[0]) && size < sizeLimit; round++ {
		for index := 0; index < len(m.Senders) && round < len(lists[index]) && size < sizeLimit; index++ {
			added := newMessage(lists[index][round], program)
			m.Senders[index].Messages = append(m.Senders[index].Messages, added)
			size += len(added.Value) + entryOverhead
		}
	}
	return size
}

func newMessage(pending *pb.PendingMessage, program *pb.Program) message {
	if pending.Value == nil {
		return message{pending.Sequence, pending.InFlight, debugger.UnavailableMessageValue}
	}
	result := interpreter.QueryValue(pending.Value, program.Functions, &pb.Query{})
	text := cmp.Or(result.GetVariable().GetValue(), "<"+result.Error+">")
	return message{pending.Sequence, pending.InFlight, safetext.EscapeLine(truncateText(text, valueWidth))}
}
