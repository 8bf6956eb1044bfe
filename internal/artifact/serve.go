package artifact

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"allstop/internal/pb"
	"allstop/internal/transport"
)

const (
	// keepaliveInterval is the longest silence of a source that verifies its copy or waits for content.
	keepaliveInterval = initialStallTimeout / 4
	// followTimeout is how long a reader is kept waiting for a fetch that makes no progress.
	followTimeout = 3 * initialStallTimeout
)

// readServer answers the ReadArtifactRequests of other nodes and of controllers.
type readServer struct {
	service *Service
	readers readerTable
}

// serveCall returns an error only if stream is unusable.
func (s *readServer) serveCall(stream *transport.Stream) error {
	request := &pb.ReadArtifactRequest{}
	if err := stream.ReceiveMessage(request); err != nil {
		return err
	}
	serve := s.serveRead
	if request.GetForwardTo() != "" {
		serve = s.forwardRead
	}
	redirect, err := serve(request, stream)
	end := &pb.ReadArtifactResponse{IsEnd: true, Redirect: redirect}
	if err != nil {
		end.Error, end.IsAbsent = err.Error(), errors.Is(err, errAbsent)
	} else if redirect == "" && request.GetOffset() < request.GetSize() {
		return nil // the last content has ended the call
	}
	return stream.SendMessage(end, nil)
}

func (s *readServer) forwardRead(request *pb.ReadArtifactRequest, stream *transport.Stream) (redirect string, err error) {
	target, err := s.service.findForwardTarget(request.GetForwardTo())
	if err != nil {
		return "", err
	}
	return s.service.remote.callRead(context.Background(), route{target: target}, request, maxStallTimeout, func(content []byte) error {
		return sendContent(stream, content)
	})
}

func (s *readServer) serveRead(request *pb.ReadArtifactRequest, stream *transport.Stream) (redirect string, err error) {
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
			return "", followFetch(temporary, file, offset, id.size, stream)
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
	if redirect := s.readers.assignReader(id, request.GetReader()); redirect != "" {
		return redirect, nil
	}
	if err := sendRange(opened, offset, id.size, stream); err != nil {
		return "", s.service.store.discardIfDamaged(id, opened.stored, err)
	}
	return "", nil
}

// sendContent sends a keepalive if content is empty.
func sendContent(stream *transport.Stream, content []byte) error {
	return stream.SendMessage(&pb.ReadArtifactResponse{ContentSize: uint32(len(content))}, content)
}

// newKeepaliveWriter discards content, and notifies the reader that verification makes progress.
func newKeepaliveWriter(stream *transport.Stream) io.Writer {
	lastTime := time.Now()
	return writerFunc(func([]byte) error {
		if time.Since(lastTime) < keepaliveInterval {
			return nil
		}
		lastTime = time.Now()
		return sendContent(stream, nil)
	})
}

func sendRange(file io.ReaderAt, offset, endOffset int64, stream *transport.Stream) error {
	err := copyChunks(writerFunc(func(content []byte) error {
		servedBytes.Add(float64(len(content)))
		offset += int64(len(content))
		return sendContent(stream, content)
	}), io.NewSectionReader(file, offset, endOffset-offset))
	if err == nil && offset < endOffset {
		return fmt.Errorf("%w: file has %d bytes, expected %d", ErrCorrupt, offset, endOffset)
	}
	return err
}

// followFetch sends the content of a fetch in progress as it arrives. Keepalives let the readers
// below a slow node wait for it, instead of all turning to the root of their tree.
func followFetch(temporary *temporaryFile, file *os.File, offset, size int64, stream *transport.Stream) (err error) {
	for progressTime := time.Now(); offset < size && err == nil; {
		availableSize, changed := temporary.getProgress()
		switch {
		case availableSize > offset:
			err = sendRange(file, offset, availableSize, stream)
			offset, progressTime = availableSize, time.Now()
		case changed == nil || time.Since(progressTime) > followTimeout:
			return errAbsent
		default:
			select {
			case <-changed:
			case <-time.After(keepaliveInterval):
				err = sendContent(stream, nil)
			}
		}
	}
	return err
}
