package debugserver

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/transport"
	"allstop/internal/stop/snapshot"
)

// journal/controller-memory.md has the measurements behind these values. All are bytes of decoded messages.
const (
	// pageMemoryBudget is shared by the pages of all listings of a controller. Near it they get
	// smaller pages and never wait, so a client that does not read blocks no other.
	pageMemoryBudget  = 32 << 20
	minPageMemorySize = 8 << 10
	maxPageMemorySize = 1 << 20
	// pageShareDivisor keeps one page from taking all of the remaining budget.
	pageShareDivisor = 16
)

// reservedPageMemory counts the pages that listings hold or have requested.
var reservedPageMemory atomic.Int64

// choosePageSize divides the remaining budget among pageCount pages, and leaves some for others.
func choosePageSize(pageCount int) int {
	share := int(pageMemoryBudget-reservedPageMemory.Load()) / (pageCount + pageShareDivisor)
	return min(max(share, minPageMemorySize), maxPageMemorySize)
}

// ListMessages sends the pending messages of a revision in batches, sorted by receiver, sender and
// sequence. It asks the nodes for pages as fast as send takes them, so a list of any size needs bounded memory.
func (s *Server) ListMessages(ctx context.Context, user string, request *pb.ListMessagesRequest, send func(*pb.MessageList) error) error {
	if err := s.beginInspection(ctx, user); err != nil {
		return err
	}
	defer s.endInspection(user)
	var revision *snapshot.Revision
	var pagers []*messagePager
	err := s.runInStop(ctx, request.Epoch, func(published *snapshot.Revision) (err error) {
		revision = published
		pagers, err = s.openPagers(revision, request)
		return err
	})
	readers := map[uint32]snapshot.PageReader{}
	// valueHolders has the pager of each message without a value that has not been emitted.
	valueHolders := map[*pb.PendingMessage]*messagePager{}
	for _, pager := range pagers {
		readers[pager.nodeIndex] = func() ([]*pb.PendingMessage, error) {
			page, err := pager.readPage(ctx)
			for _, message := range page {
				if message.IsValueOmitted {
					valueHolders[message] = pager
				}
			}
			return page, err
		}
		defer pager.reserveMemory(0)
	}
	if err != nil {
		return err
	}
	batch, size := &pb.MessageList{}, 0
	err = revision.MergeMessages(readers, ids.Thread(request.Thread), func(message *pb.PendingMessage) error {
		if message.IsValueOmitted {
			value, err := valueHolders[message].fetchValue(ctx, message)
			if err != nil {
				return err
			}
			delete(valueHolders, message)
			message = snapshot.CopyWithValue(message, value)
		}
		batch.Messages = append(batch.Messages, message)
		if size += snapshot.EstimateMessageMemory(message); size < transport.BatchSize {
			return nil
		}
		full := batch
		batch, size = &pb.MessageList{}, 0
		return send(full)
	})
	if errors.Is(err, snapshot.ErrMessageCount) {
		s.log.Error("cannot list the pending messages", "epoch", revision.Snapshot.Epoch, "error", err)
		return status.Error(codes.Internal, err.Error())
	}
	if err != nil || len(batch.Messages) == 0 {
		return err
	}
	return send(batch)
}

// openPagers asks every holder of messages for its first page. The caller releases the memory of the pagers, also after an error.
func (s *Server) openPagers(revision *snapshot.Revision, request *pb.ListMessagesRequest) ([]*messagePager, error) {
	if present := revision.Snapshot.Revision; request.Revision != 0 && request.Revision != present {
		return nil, status.Errorf(codes.Aborted, "revision %d was replaced by revision %d", request.Revision, present)
	}
	var pagers []*messagePager
	holders := revision.ListMessageHolders()
	pageSize := choosePageSize(2 * len(holders))
	for _, node := range holders {
		pager := &messagePager{server: s, nodeIndex: node, thread: ids.Thread(request.Thread), shown: revision.Snapshot}
		pagers = append(pagers, pager)
		if err := pager.requestPage(nil, pageSize); err != nil {
			return pagers, err
		}
	}
	return pagers, nil
}

// messagePager reads the messages of one node, one page ahead of its caller.
type messagePager struct {
	server    *Server
	nodeIndex uint32
	thread    ids.Thread
	shown     *pb.Snapshot
	// nextPage is nil after the last page.
	nextPage *nodeRequest
	// reservedSize is the pager's part of reservedPageMemory: the page that its caller has, and nextPage.
	reservedSize int
}

// reserveMemory replaces the pager's reservation.
func (p *messagePager) reserveMemory(size int) {
	reservedPageMemory.Add(int64(size - p.reservedSize))
	p.reservedSize = size
}

func (p *messagePager) requestPage(after *pb.PendingMessage, pageSize int) (err error) {
	p.reserveMemory(p.reservedSize + pageSize)
	p.nextPage, err = p.requestMessages(&pb.MessageFilter{Thread: uint32(p.thread), After: after, OmitsLargeValues: true}, pageSize)
	return err
}

func (p *messagePager) requestMessages(filter *pb.MessageFilter, pageSize int) (*nodeRequest, error) {
	if p.server.requests.shown != p.shown {
		return nil, errRevisionEnded
	}
	if retained := p.server.GetRetainedMessages(p.nodeIndex); retained != nil {
		page, hasMore := snapshot.SelectPage(retained, filter)
		return &nodeRequest{response: &pb.NodeResponse{Messages: page, More: hasMore}}, nil
	}
	return p.server.inspectNode(p.nodeIndex, &pb.NodeRequest{Kind: &pb.NodeRequest_Messages{Messages: filter}}, pageSize)
}

// fetchValue returns the omitted value of header, from the smallest page that starts with that message.
func (p *messagePager) fetchValue(ctx context.Context, header *pb.PendingMessage) (*pb.Value, error) {
	filter := &pb.MessageFilter{After: &pb.PendingMessage{To: header.To, From: header.From, Sequence: header.Sequence - 1}}
	var request *nodeRequest
	var err error
	p.server.loop.RunEvent(func() { request, err = p.requestMessages(filter, 1) })
	if err != nil {
		return nil, err
	}
	response, err := p.server.waitForAnswer(ctx, request)
	if err != nil {
		return nil, err
	}
	if len(response.Messages) == 0 || snapshot.CompareMessages(response.Messages[0], header) != 0 {
		return nil, fmt.Errorf("%w: node %s no longer has message %d from thread %d to thread %d", snapshot.ErrMessageCount, request.node, header.Sequence, header.From, header.To)
	}
	return response.Messages[0].Value, nil
}

func (p *messagePager) readPage(ctx context.Context) ([]*pb.PendingMessage, error) {
	page := p.nextPage
	if p.nextPage = nil; page == nil {
		p.reserveMemory(0)
		return nil, nil
	}
	if _, err := p.server.waitForAnswer(ctx, page); err != nil {
		return nil, err
	}
	p.reserveMemory(page.memorySize)
	messages := page.response.Messages
	if !page.response.More || len(messages) == 0 {
		return messages, nil
	}
	var err error
	p.server.loop.RunEvent(func() { err = p.requestPage(newPageCursor(messages), choosePageSize(1)) })
	return messages, err
}

// newPageCursor returns the MessageFilter.After of the page that follows messages.
func newPageCursor(messages []*pb.PendingMessage) *pb.PendingMessage {
	last := messages[len(messages)-1]
	return &pb.PendingMessage{To: last.To, From: last.From, Sequence: last.Sequence}
}
