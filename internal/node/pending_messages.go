package node

import (
	"fmt"
	"slices"
	"sort"
	"sync"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/stop/snapshot"
	"allstop/internal/threads/shard"
	"allstop/internal/threads/tieredlog"
)

// pendingMessages holds the messages of the shards in one report. Its methods need no lock of the build.
type pendingMessages struct {
	// resident holds the messages that are in memory, in the order of snapshot.CompareMessages.
	resident  *shard.MessageIndex
	mailboxes []*shard.SpilledMailbox
	store     tieredlog.Store

	// mutex guards the following fields.
	mutex sync.Mutex
	// index locates the messages of mailboxes, in the same order as resident. It is nil until the first page is read.
	index []spilledMessage
	// reader keeps the last chunk that was read of readerMailbox.
	reader        *tieredlog.Reader
	readerMailbox *shard.SpilledMailbox
}

type spilledMessage struct {
	to, from         uint32
	sequence, offset uint64
	mailbox          *shard.SpilledMailbox
}

func (m spilledMessage) newHeader() *pb.PendingMessage {
	return &pb.PendingMessage{To: m.to, From: m.from, Sequence: m.sequence}
}

// readMessages calls read, without the build's lock if it may wait for the store, and then finish with that lock.
func (b *build) readMessages(read func(*pendingMessages), finish func()) {
	if b.pendingMessages == nil {
		messages := &pendingMessages{store: b.segments}
		var reported []*shard.Shard
		for _, host := range b.shards.hosts {
			if host.isReported {
				reported, messages.mailboxes = append(reported, host.shard), host.shard.AppendSpilledMailboxes(messages.mailboxes)
			}
		}
		messages.resident = shard.NewMessageIndex(reported...)
		b.pendingMessages = messages
	}
	messages := b.pendingMessages
	if len(messages.mailboxes) == 0 {
		read(messages)
		finish()
		return
	}
	go func() {
		read(messages)
		b.runLocked(finish)
	}()
}

// readPage is snapshot.SelectPage for the resident and the spilled messages together.
func (p *pendingMessages) readPage(filter *pb.MessageFilter) *pb.NodeResponse {
	page, hasMore := snapshot.SelectPageFunc(p.resident.CountMessages(), p.resident.DescribeMessage, filter)
	spilled, hasMoreSpilled, err := p.readSpilledPage(filter)
	if err != nil {
		return &pb.NodeResponse{Error: fmt.Sprintf("read the spilled messages of a restarted thread: %v", err)}
	}
	// If either part has more, it fills a page by itself, so the merged page ends within it.
	merged := slices.Concat(page, spilled)
	slices.SortFunc(merged, snapshot.CompareMessages)
	page, isTruncated := snapshot.SelectPage(merged, filter)
	snapshot.OmitLargeValues(page, filter)
	return &pb.NodeResponse{Messages: page, More: hasMore || hasMoreSpilled || isTruncated}
}

// readAllPages fails once the messages exceed limits.NodeDumpSize.
func (p *pendingMessages) readAllPages() *pb.NodeResponse {
	all, filter, size := &pb.NodeResponse{}, &pb.MessageFilter{}, 0
	for {
		page := p.readPage(filter)
		if size += page.SizeVT(); size > limits.NodeDumpSize {
			return &pb.NodeResponse{Error: fmt.Sprintf("the node's pending messages exceed the limit of %d bytes for its part of a dump", limits.NodeDumpSize)}
		}
		if all.Messages, all.Error = append(all.Messages, page.Messages...), page.Error; !page.More {
			return all
		}
		filter.After = page.Messages[len(page.Messages)-1]
	}
}

func (p *pendingMessages) readSpilledPage(filter *pb.MessageFilter) (messages []*pb.PendingMessage, hasMore bool, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.index == nil {
		if p.index, err = p.buildIndex(); err != nil {
			return nil, false, err
		}
	}
	page := snapshot.Page{Filter: filter}
	start := sort.Search(len(p.index), func(index int) bool { return page.IsAfterStart(p.index[index].newHeader()) })
	for _, entry := range p.index[start:] {
		header := entry.newHeader()
		if !page.MatchesFilter(header) {
			continue
		}
		if !page.HasCapacity(header) {
			return page.Messages, true, nil
		}
		if p.readerMailbox != entry.mailbox {
			p.reader, p.readerMailbox = tieredlog.NewReader(entry.mailbox.Steps, p.store), entry.mailbox
		}
		message, err := entry.mailbox.ReadMessage(p.reader, entry.offset)
		if err != nil {
			return nil, false, err
		}
		page.AddMessage(message)
	}
	return page.Messages, false, nil
}

func (p *pendingMessages) buildIndex() (index []spilledMessage, err error) {
	for _, mailbox := range p.mailboxes {
		if err := mailbox.VisitMessages(p.store, func(message *pb.PendingMessage, offset uint64) error {
			index = append(index, spilledMessage{message.To, message.From, message.Sequence, offset, mailbox})
			return nil
		}); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(index, func(a, b spilledMessage) int { return snapshot.CompareMessages(a.newHeader(), b.newHeader()) })
	return index, nil
}
