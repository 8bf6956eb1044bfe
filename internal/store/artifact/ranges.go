package artifact

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/net/transport"
)

const (
	// rangeSize and rangeCount bound the content and the ranges of one ReadRangesRequest.
	rangeSize  = 4 << 20
	rangeCount = 1024
	// viewDelay is how long a node that has joined may be missing from a pool view.
	viewDelay = time.Second
)

func parseRanges(request *pb.ReadRangesRequest) (contentIDs []contentID, err error) {
	var totalLength int64
	for _, part := range request.GetRanges() {
		id, err := parseRef(&pb.ArtifactRef{Digest: part.GetDigest(), Size: part.GetSize()})
		if err != nil {
			return nil, err
		}
		if part.GetOffset() < 0 || part.GetOffset() > id.size-int64(part.GetLength()) {
			return nil, fmt.Errorf("%w: offset is %d and length is %d, but size is %d", errInvalid, part.GetOffset(), part.GetLength(), id.size)
		}
		contentIDs, totalLength = append(contentIDs, id), totalLength+int64(part.GetLength())
	}
	return contentIDs, cmp.Or(checkSize(totalLength, rangeSize), checkCount(len(contentIDs), rangeCount))
}

// checkRanges returns an error unless response has a result for each range of request.
func checkRanges(request *pb.ReadRangesRequest, response *pb.ReadRangesResponse) error {
	if count := len(response.GetRanges()); count != len(request.GetRanges()) {
		return fmt.Errorf("response has %d ranges, expected %d", count, len(request.GetRanges()))
	}
	return nil
}

func newDeadHolderError(holder ids.Node) error {
	return fmt.Errorf("%w: its holder %q is dead", ErrLost, holder)
}

func newSilentHolderError(holder ids.Node, timeout time.Duration) error {
	return fmt.Errorf("%w: no answer from %s for %v", ErrUnreachable, holder, timeout)
}

// readFromHolder sends request to its holder until that answers. The error is ErrLost if the holder is dead or has
// left the pool, and ErrUnreachable if it is alive and has not answered in time.
func (r *Remote) readFromHolder(ctx context.Context, request *pb.ReadRangesRequest) (*pb.ReadRangesResponse, error) {
	callContext, cancel := context.WithTimeout(ctx, r.getWaitTimeout())
	defer cancel()
	for startTime := time.Now(); ; {
		response, err := callStore(callContext, r, request.GetHolder(), pb.ArtifactStoreServiceClient.ReadRanges, request)
		switch code := status.Code(err); {
		case err == nil:
			return response, checkRanges(request, response)
		case errors.Is(err, transport.ErrNodeDead), r.getView().membersByName[request.GetHolder()] == nil && time.Since(startTime) > viewDelay:
			return nil, newDeadHolderError(request.GetHolder())
		case code != codes.Unavailable && code != codes.Canceled && code != codes.DeadlineExceeded && callContext.Err() == nil:
			return nil, err
		case !wakeup.SleepFor(callContext, retryInterval):
			return nil, cmp.Or(ctx.Err(), newSilentHolderError(request.GetHolder(), r.getWaitTimeout()))
		}
	}
}

// serveRanges answers request as its holder, as a parent in the tree of an input group, or as a router.
func (s *Service) serveRanges(ctx context.Context, request *pb.ReadRangesRequest) (*pb.ReadRangesResponse, error) {
	contentIDs, err := parseRanges(request)
	if err != nil {
		return nil, err
	}
	hint := locationHint{request.GetHolder(), replicaGroup(request.GetReplicaGroup())}
	isHolder := hint.node == s.name
	if !isHolder && !hint.group.isInputGroup() {
		return s.remote.readFromHolder(ctx, request)
	}
	keys := make([]claimKey, len(contentIDs))
	for index, id := range contentIDs {
		keys[index] = claimKey{request.GetBuild(), id, hint, request.Ranges[index].GetLength() > 0}
	}
	response := &pb.ReadRangesResponse{}
	for index, err := range s.claimArtifacts(ctx, keys) {
		id, part, result := contentIDs[index], request.Ranges[index], &pb.RangeContent{}
		isRedirected := func() bool {
			return id.size >= redirectSize && !hint.group.isInputGroup() && s.reads.readers.assignReader(id, request.GetReader()) != ""
		}
		if err == nil && part.GetLength() > 0 && !isRedirected() {
			result.Chunks, err = s.readRange(ctx, id, part.GetOffset(), int64(part.GetLength()), request.GetCodec())
		}
		if result.IsLost = errors.Is(err, ErrLost) || errors.Is(err, errAbsent) && isHolder; err != nil && !result.IsLost {
			return nil, status.Error(codes.Internal, err.Error())
		}
		response.Ranges = append(response.Ranges, result)
	}
	return response, nil
}

// readRange verifies the copy if the range covers all of it, so that a corrupt one is discarded.
func (s *Service) readRange(ctx context.Context, id contentID, offset, length int64, codec pb.ChunkCodec) (chunks []*pb.ArtifactChunk, err error) {
	if length > smallReadSize {
		if err := s.reads.transferPermits.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer s.reads.transferPermits.Release(1)
	}
	opened, err := s.store.openCopy(id)
	if err != nil {
		return nil, err
	}
	defer opened.Close()
	content, position := io.NewSectionReader(opened, offset, length), offset
	encoder := writerFunc(func(part []byte) error {
		chunks = appendChunk(chunks, s.store.chunks.encodeChunk(opened.stored, position, part, codec))
		position += int64(len(part))
		return nil
	})
	if length == id.size {
		err = opened.verifyContent(encoder)
	} else {
		writer := asyncWriter{destinations: []io.Writer{encoder}}
		err = s.store.discardIfDamaged(id, opened.stored, cmp.Or(writer.copyContent(content), writer.flushChunks()))
	}
	if err != nil {
		return nil, err
	}
	return chunks, nil
}
