package debugserver

import (
	"context"
	"errors"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/pb"
	"allstop/internal/snapshot"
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
	release, err := s.acquireInspectionSlot(ctx, user)
	if err != nil {
		return err
	}
	defer release()
	revision, pagers, err := s.openPagers(ctx, request)
	readers := map[uint32]snapshot.PageReader{}
	for _, pager := range pagers {
		readers[pager.node] = func() ([]*pb.PendingMessage, error) { return pager.readPage(ctx) }
	}
	defer func() {
		for _, pager := range pagers {
			pager.reserveMemory(0)
		}
	}()
	if err != nil {
		return err
	}
	batch, size := &pb.MessageList{}, 0
	err = revision.MergeMessages(readers, request.Thread, func(message *pb.PendingMessage) error {
		batch.Messages = append(batch.Messages, message)
		if size += snapshot.EstimateMessageMemory(message); size < batchSize {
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
func (s *Server) openPagers(ctx context.Context, request *pb.ListMessagesRequest) (*snapshot.Revision, []*messagePager, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	revision, err := s.waitForRevisionLocked(ctx, request.Epoch)
	if err != nil {
		return nil, nil, err
	}
	if present := revision.Snapshot.Revision; request.Revision != 0 && request.Revision != present {
		return nil, nil, status.Errorf(codes.Aborted, "revision %d was replaced by revision %d", request.Revision, present)
	}
	var pagers []*messagePager
	holders := revision.ListMessageHolders()
	pageSize := choosePageSize(2 * len(holders))
	for _, node := range holders {
		pager := &messagePager{server: s, node: node, thread: request.Thread, revisionEnded: s.requests.revisionEnded}
		pagers = append(pagers, pager)
		if err := pager.requestPageLocked(nil, pageSize); err != nil {
			return nil, pagers, err
		}
	}
	return revision, pagers, nil
}

// messagePager reads the messages of one node, one page ahead of its caller.
type messagePager struct {
	server        *Server
	node, thread  uint32
	revisionEnded chan struct{}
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

func (p *messagePager) requestPageLocked(after *pb.PendingMessage, pageSize int) (err error) {
	if p.server.requests.revisionEnded != p.revisionEnded {
		return errRevisionEnded
	}
	p.reserveMemory(p.reservedSize + pageSize)
	filter := &pb.MessageFilter{Thread: p.thread, After: after}
	p.nextPage, err = p.server.inspectLocked(p.node, &pb.NodeRequest{Kind: &pb.NodeRequest_Messages{Messages: filter}}, pageSize)
	return err
}

func (p *messagePager) readPage(ctx context.Context) ([]*pb.PendingMessage, error) {
	page := p.nextPage
	if p.nextPage = nil; page == nil {
		p.reserveMemory(0)
		return nil, nil
	}
	if err := p.server.waitForAnswer(ctx, page, p.revisionEnded); err != nil {
		return nil, err
	}
	p.reserveMemory(page.memorySize)
	messages := page.response.Messages
	if !page.response.More || len(messages) == 0 {
		return messages, nil
	}
	last := messages[len(messages)-1]
	p.server.mutex.Lock()
	defer p.server.mutex.Unlock()
	return messages, p.requestPageLocked(&pb.PendingMessage{To: last.To, From: last.From, Sequence: last.Sequence}, choosePageSize(1))
}
