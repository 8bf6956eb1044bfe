package htmlreport

import (
	"cmp"
	"context"

	"allstop/internal/base/pb"
	"allstop/internal/base/safetext"
	"allstop/internal/debug/debugger"
	"allstop/internal/language/interpreter"
)

const (
	// mailboxBudget is the size in bytes that the senders and messages of all mailboxes share.
	mailboxBudget    = 4 << 20
	fullMailboxCount = 10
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
		fillMailboxes(stop, mailboxes, listsByReceiver)
	}
	return mailboxes, err
}

// fillMailboxes gives each mailbox an equal share of the remaining budget, so the fullest get what the others have left. Thousands
// of small ones would leave nothing, so half of the budget is reserved for the first fullMailboxCount.
func fillMailboxes(stop *debugger.Stop, mailboxes []mailbox, listsByReceiver map[uint32][][]*pb.PendingMessage) {
	remainingSize := mailboxBudget / 2
	for index := len(mailboxes) - 1; index >= 0; index-- {
		if index == min(len(mailboxes), fullMailboxCount)-1 {
			remainingSize = max(remainingSize, 0) + mailboxBudget/2
		}
		remainingSize -= mailboxes[index].addSenders(stop, listsByReceiver[mailboxes[index].Thread], remainingSize/(index+1))
	}
}

// addSenders adds a sender for each of lists, and then their messages in round-robin order, until their size reaches sizeLimit.
func (m *mailbox) addSenders(stop *debugger.Stop, lists [][]*pb.PendingMessage, sizeLimit int) (size int) {
	m.SenderCount = len(lists)
	for _, list := range lists {
		name := stop.FormatThread(list[0].From)
		m.Senders = append(m.Senders, sender{Name: name, MessageCount: len(list)})
		if size += len(name) + entryOverhead; size >= sizeLimit/2 {
			break
		}
	}
	for round := 0; len(lists) > 0 && round < len(lists[0]) && size < sizeLimit; round++ {
		for index := 0; index < len(m.Senders) && round < len(lists[index]) && size < sizeLimit; index++ {
			added := newMessage(lists[index][round], stop.GetProgram())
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
