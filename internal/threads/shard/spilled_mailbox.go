package shard

import (
	"errors"

	"allstop/internal/base/ids"
	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/threads/tieredlog"
)

// SpilledMailbox is the start of a mailbox that PlanAttempt has left in the redo steps of a thread.
// It is immutable, so it can be read while the shard changes.
type SpilledMailbox struct {
	// Steps has the messages, from offset on.
	Steps    *pb.TieredLog
	offset   uint64
	location messageLocation
}

// CountUnreceivedMessages returns the length of the mailbox of thread, including its spilled start.
func CountUnreceivedMessages(thread *pb.ThreadImage) int {
	return int(thread.Redo.GetMessageCount()) + len(thread.Mailbox)
}

func newSpilledMailbox(redo *pb.Redo, location messageLocation) *SpilledMailbox {
	return &SpilledMailbox{tieredlog.TruncateLog(redo.Steps, tieredlog.GetSize(redo.Steps)), max(redo.Offset, redo.EffectOffset), location}
}

// AppendSpilledMailboxes appends the mailboxes whose messages a MessageIndex omits.
func (s *Shard) AppendSpilledMailboxes(mailboxes []*SpilledMailbox) []*SpilledMailbox {
	s.visitMailboxes(func(thread *pb.ThreadImage, location messageLocation) {
		if thread.Redo.GetMessageCount() > 0 {
			mailboxes = append(mailboxes, newSpilledMailbox(thread.Redo, location))
		}
	})
	return mailboxes
}

// VisitMessages calls visit for each message, in the order of the mailbox, with the offset of its step, until visit returns an error.
func (m *SpilledMailbox) VisitMessages(store tieredlog.Store, visit func(message *pb.PendingMessage, offset uint64) error) error {
	return VisitSteps(m.Steps, m.offset, store, func(step *pb.HistoryStep, offset uint64) error {
		if step.Message == nil {
			return nil
		}
		return visit(m.location.describeMessage(step.Message), offset)
	})
}

// ReadMessage returns the message at an offset that VisitMessages has passed. reader reads m.Steps.
func (m *SpilledMailbox) ReadMessage(reader *tieredlog.Reader, offset uint64) (*pb.PendingMessage, error) {
	step := &pb.HistoryStep{}
	if _, err := reader.ReadEntry(offset, step); err != nil {
		return nil, err
	}
	return m.location.describeMessage(step.Message), nil
}

var errArchivedMailboxFull = errors.New("the messages have reached limits.ArchivedMailboxSize")

// ReadArchivedMessages returns the spilled messages with which the mailbox in the recording of a failed thread begins.
// After an error it returns those that it has read.
func ReadArchivedMessages(thread *pb.ThreadImage, store tieredlog.Store) (messages []*pb.PendingMessage, err error) {
	if thread.Redo.GetMessageCount() == 0 {
		return nil, nil
	}
	size := 0
	err = newSpilledMailbox(thread.Redo, messageLocation{receiver: ids.Thread(thread.Info.Id)}).VisitMessages(store, func(message *pb.PendingMessage, _ uint64) error {
		if messages, size = append(messages, message), size+message.SizeVT(); size >= limits.ArchivedMailboxSize {
			return errArchivedMailboxFull
		}
		return nil
	})
	if errors.Is(err, errArchivedMailboxFull) {
		return messages, nil
	}
	return messages, err
}
