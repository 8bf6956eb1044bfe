package artifact

import (
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"golang.org/x/sync/semaphore"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/transport"
)

const (
	// keepaliveInterval is the longest silence of a source that verifies its copy or waits for content.
	keepaliveInterval = initialStallTimeout / 4
	// followTimeout is how long a reader is kept waiting for a fetch that makes no progress.
	followTimeout = 3 * initialStallTimeout
)

// readServer answers the ReadArtifactRequests of other nodes and of controllers.
type readServer struct {
	service         *Service
	readers         readerTable
	transferPermits *semaphore.Weighted
}

func newReadServer(service *Service) *readServer {
	return &readServer{service: service, transferPermits: semaphore.NewWeighted(transferPermitCount)}
}

// serveCall returns an error only if stream is unusable.
func (s *readServer) serveCall(stream *transport.Stream) error {
	request := &pb.ReadArtifactRequest{}
	if err := stream.ReceiveMessage(request); err != nil {
		return err
	}
	transport.YieldToControl()
	redirect, err := s.serveRead(request, stream)
	end := &pb.ReadArtifactResponse{IsEnd: true, Redirect: redirect}
	if err != nil {
		end.Error, end.IsAbsent = err.Error(), errors.Is(err, errAbsent)
	} else if redirect == "" && request.GetOffset() < request.GetSize() {
		return nil // the last content has ended the call
	}
	return stream.SendMessage(end, nil)
}

func (s *readServer) serveRead(request *pb.ReadArtifactRequest, stream *transport.Stream) (redirect ids.Node, err error) {
	id, err := parseRef(&pb.ArtifactRef{Digest: request.GetDigest(), Size: request.GetSize()})
	if err != nil {
		return "", err
	}
	offset := request.GetOffset()
	if offset < 0 || offset > id.size {
		return "", fmt.Errorf("%w: offset is %d, size is %d", errInvalid, offset, id.size)
	}
	// The fetch is looked up before the copy that it turns into, so that one of them is found.
	if temporary := s.service.fetches.findTemporary(id); temporary != nil && request.GetIsRedirected() {
		if file, err := os.Open(temporary.file.Name()); err == nil {
			defer file.Close()
			return "", s.followFetch(temporary, file, offset, id.size, stream)
		}
	}
	opened, err := s.service.store.openCopy(id)
	if err != nil {
		return "", err
	}
	defer opened.Close()
	if request.GetVerifyFirst() {
		if err := opened.verifyContent(newKeepaliveWriter(stream)); err != nil {
			return "", err
		}
	}
	if id.size >= redirectSize {
		if redirect := s.readers.assignReader(id, request.GetReader()); redirect != "" {
			return redirect, nil
		}
	}
	if err := s.sendRange(opened, opened.stored, offset, id.size, stream); err != nil {
		return "", s.service.store.discardIfDamaged(id, opened.stored, err)
	}
	return "", nil
}

// newKeepaliveWriter discards content, and notifies the reader that verification makes progress.
func newKeepaliveWriter(stream *transport.Stream) io.Writer {
	lastTime := time.Now()
	return writerFunc(func([]byte) error {
		if time.Since(lastTime) < keepaliveInterval {
			return nil
		}
		lastTime = time.Now()
		return stream.SendMessage(&pb.ReadArtifactResponse{}, nil)
	})
}

// sendRange holds a buffer only while it sends, and a transfer permit unless the range is small.
func (s *readServer) sendRange(file io.ReaderAt, stored *storedCopy, offset, endOffset int64, stream *transport.Stream) (err error) {
	for offset < endOffset && err == nil {
		release := func() {}
		if endOffset-offset > smallReadSize {
			if release, err = s.acquireTransferPermit(stream); err != nil {
				return err
			}
		}
		for startTime := time.Now(); offset < endOffset && err == nil && time.Since(startTime) < transferLease; offset += chunkSize {
			err = s.sendChunk(file, stored, offset, min(endOffset-offset, chunkSize), stream)
		}
		release()
	}
	return err
}

func (s *readServer) sendChunk(file io.ReaderAt, stored *storedCopy, offset, size int64, stream *transport.Stream) error {
	yieldBeforeChunk(int(size))
	buffer := bufferPool.Get().(*[chunkSize]byte)
	defer bufferPool.Put(buffer)
	readSize, err := file.ReadAt(buffer[:size], offset)
	if errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: file has %d bytes, expected at least %d", ErrCorrupt, offset+int64(readSize), offset+size)
	}
	if err != nil {
		return err
	}
	chunk := s.service.store.chunks.encodeChunk(stored, offset, buffer[:size], nodeCodec)
	return stream.SendMessage(&pb.ReadArtifactResponse{ChunkSize: chunk.Size, ContentSize: uint32(len(chunk.Content))}, chunk.Content)
}

// followFetch sends the content of a fetch in progress as it arrives. Keepalives let the readers
// below a slow node wait for it, instead of all turning to the root of their tree.
func (s *readServer) followFetch(temporary *temporaryFile, file *os.File, offset, size int64, stream *transport.Stream) (err error) {
	delay := keepaliveInterval
	for progressTime := time.Now(); offset < size && err == nil; {
		availableSize, changed := temporary.getProgress()
		switch {
		case availableSize > offset:
			err = s.sendRange(file, temporary.stored, offset, availableSize, stream)
			offset, progressTime, delay = availableSize, time.Now(), keepaliveInterval
		case changed == nil || time.Since(progressTime) > followTimeout:
			return errAbsent
		default:
			select {
			case <-changed:
			case <-time.After(delay):
				keepalive := &pb.ReadArtifactResponse{}
				delay = keepaliveInterval
				// A fetch that waits in a queue will go on, and the root would queue its followers too.
				if depth := temporary.queueDepth.Load(); depth > 0 && depth < maxQueueDepth {
					keepalive.QueueDepth, progressTime, delay = depth+1, time.Now(), queueNoticeInterval
				}
				err = stream.SendMessage(keepalive, nil)
			}
		}
	}
	return err
}
