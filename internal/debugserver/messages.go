package debugserver

import (
	"context"
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/pb"
	"allstop/internal/snapshot"
)

// ListMessages sends the pending messages of a revision in batches, sorted by receiver, sender and
// sequence. It asks the nodes for pages as fast as send takes them, so a list of any size needs bounded memory.
func (s *Server) ListMessages(ctx context.Context, user string, request *pb.ListMessagesRequest, send func(*pb.MessageList) error) error {
	release, err := s.acquireInspectionSlot(ctx, user)
	if err != nil {
		return err
	}
	defer release()
	revision, readers, err := s.openPageReaders(ctx, request)
	if err != nil {
		return err
	}
	batch, size := &pb.MessageList{}, 0
	err = revision.MergeMessages(readers, request.Thread, func(message *pb.PendingMessage) error {
		batch.Messages = append(batch.Messages, message)
		if size += message.SizeVT(); size < batchSize {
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

// openPageReaders asks every holder of messages for its first page. The result is keyed by the index of the node.
func (s *Server) openPageReaders(ctx context.Context, request *pb.ListMessagesRequest) (*snapshot.Revision, map[uint32]snapshot.PageReader, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	revision, err := s.waitForRevisionLocked(ctx, request.Epoch)
	if err != nil {
		return nil, nil, err
	}
	if present := revision.Snapshot.Revision; request.Revision != 0 && request.Revision != present {
		return nil, nil, status.Errorf(codes.Aborted, "revision %d was replaced by revision %d", request.Revision, present)
	}
	readers := map[uint32]snapshot.PageReader{}
	for _, node := range revision.ListMessageHolders() {
		pager := &messagePager{server: s, node: node, thread: request.Thread, revisionEnded: s.requests.revisionEnded}
		if err := pager.requestPageLocked(nil); err != nil {
			return nil, nil, err
		}
		readers[node] = func() ([]*pb.PendingMessage, error) { return pager.readPage(ctx) }
	}
	return revision, readers, nil
}

// messagePager reads the messages of one node, one page ahead of its caller.
type messagePager struct {
	server        *Server
	node, thread  uint32
	revisionEnded chan struct{}
	// nextPage is nil after the last page.
	nextPage *nodeRequest
}

func (p *messagePager) requestPageLocked(after *pb.PendingMessage) (err error) {
	if p.server.requests.revisionEnded != p.revisionEnded {
		return errRevisionEnded
	}
	filter := &pb.MessageFilter{Thread: p.thread, After: after}
	p.nextPage, err = p.server.inspectLocked(p.node, &pb.NodeRequest{Kind: &pb.NodeRequest_Messages{Messages: filter}})
	return err
}

func (p *messagePager) readPage(ctx context.Context) ([]*pb.PendingMessage, error) {
	page := p.nextPage
	if p.nextPage = nil; page == nil {
		return nil, nil
	}
	if err := p.server.waitForAnswer(ctx, page, p.revisionEnded); err != nil {
		return nil, err
	}
	messages := page.response.Messages
	if !page.response.More || len(messages) == 0 {
		return messages, nil
	}
	last := messages[len(messages)-1]
	p.server.mutex.Lock()
	defer p.server.mutex.Unlock()
	return messages, p.requestPageLocked(&pb.PendingMessage{To: last.To, From: last.From, Sequence: last.Sequence})
}
