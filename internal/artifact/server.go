package artifact

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/identity"
	"allstop/internal/pb"
	"allstop/internal/transport"
)

// keepaliveInterval is the longest silence of a Read stream while its copy is being verified.
const keepaliveInterval = initialStallTimeout / 4

type chunkStream = grpc.ServerStreamingServer[pb.ArtifactChunk]

// storeServer serves a Service to other nodes and to controllers.
type storeServer struct {
	pb.UnimplementedArtifactStoreServiceServer
	service *Service
	readers readerTable
}

// admitRequest checks the caller's role. If forwardTo is set, it returns the client of that node.
func (s *storeServer) admitRequest(ctx context.Context, forwardTo string) (pb.ArtifactStoreServiceClient, error) {
	if _, err := transport.RequireRole(ctx, identity.RoleNode, identity.RoleController); err != nil || forwardTo == "" {
		return nil, err
	}
	target := s.service.remote.getView().membersByName[forwardTo]
	if target == nil {
		return nil, status.Errorf(codes.Unavailable, "node %s does not know node %q", s.service.name, forwardTo)
	}
	client, _, err := s.service.remote.connectRoute(route{target: target})
	return client, err
}

func (s *storeServer) Locate(ctx context.Context, request *pb.LocateRequest) (*pb.LocateResponse, error) {
	next, err := s.admitRequest(ctx, request.GetForwardTo())
	if err != nil {
		return nil, err
	}
	if next != nil {
		request.ForwardTo = ""
		return next.Locate(ctx, request)
	}
	response := &pb.LocateResponse{}
	for index, raw := range request.GetDigests() {
		name, err := parseDigest(raw)
		if err != nil {
			return nil, convertToStatus(err)
		}
		s.service.store.visitObject(name, func(o *object) {
			if location := describeLocation(o, request); location != nil {
				location.Index = uint32(index)
				response.Locations = append(response.Locations, location)
			}
		})
	}
	return response, nil
}

func describeLocation(o *object, request *pb.LocateRequest) *pb.ArtifactLocation {
	if o.copy == nil || request.GetBuild() != 0 && !o.isPinnedBy(request.GetBuild()) {
		return nil
	}
	if request.GetBuild() != 0 {
		return &pb.ArtifactLocation{Size: o.size, Builds: []uint64{request.GetBuild()}}
	}
	pins := o.pins
	if limit := int(request.GetBuildLimit()); limit > 0 && len(pins) > limit {
		pins = pins[len(pins)-limit:]
	}
	location := &pb.ArtifactLocation{Size: o.size}
	for _, p := range pins {
		location.Builds = append(location.Builds, p.build)
	}
	return location
}

func (s *storeServer) Persist(ctx context.Context, request *pb.PersistRequest) (*pb.PersistResponse, error) {
	next, err := s.admitRequest(ctx, request.GetForwardTo())
	if err != nil {
		return nil, err
	}
	if next != nil {
		request.ForwardTo = ""
		return next.Persist(ctx, request)
	}
	response, err := s.service.persistReplicas(ctx, request.GetReplicas())
	return response, convertToStatus(err)
}

func (s *storeServer) Write(stream grpc.ClientStreamingServer[pb.WriteArtifactRequest, pb.Empty]) error {
	if _, err := s.admitRequest(stream.Context(), ""); err != nil {
		return err
	}
	header, id, content, err := receiveArtifact(stream)
	if err == nil {
		err = s.service.store.receiveCopy(content, id, header.GetBuild(), pinProduced)
	}
	if err != nil {
		return convertToStatus(err)
	}
	return stream.SendAndClose(&pb.Empty{})
}

func (s *storeServer) Read(request *pb.ReadArtifactRequest, stream chunkStream) error {
	next, err := s.admitRequest(stream.Context(), request.GetForwardTo())
	if err != nil {
		return err
	}
	if next != nil {
		request.ForwardTo = ""
		return forwardRead(next, request, stream)
	}
	return convertToStatus(s.serveRead(request, stream))
}

func forwardRead(next pb.ArtifactStoreServiceClient, request *pb.ReadArtifactRequest, stream chunkStream) error {
	source, err := next.Read(stream.Context(), request)
	if err != nil {
		return err
	}
	return receiveChunks(source, stream.Send)
}

func (s *storeServer) serveRead(request *pb.ReadArtifactRequest, stream chunkStream) error {
	id, err := parseRef(&pb.ArtifactRef{Digest: request.GetDigest(), Size: request.GetSize()})
	if err != nil {
		return err
	}
	offset := request.GetOffset()
	if offset < 0 || offset > id.size {
		return fmt.Errorf("%w: offset is %d, size is %d", errInvalid, offset, id.size)
	}
	// The fetch is looked up before the copy that it turns into, so that one of them is found.
	if temporary := s.service.fetches.findTemporary(id); temporary != nil && request.GetIsRedirected() {
		if file, err := os.Open(temporary.file.Name()); err == nil {
			defer file.Close()
			return s.serveOrRedirect(id, request, stream, func() error { return followFetch(temporary, file, offset, id.size, stream) })
		}
	}
	opened, err := s.service.store.openCopy(id)
	if err != nil {
		return err
	}
	defer opened.Close()
	if request.GetVerifyFirst() {
		if err := opened.verifyContent(newKeepaliveWriter(stream)); err != nil {
			return err
		}
	}
	return s.serveOrRedirect(id, request, stream, func() error {
		if err := sendRange(opened, offset, id.size, stream); err != nil {
			return s.service.store.discardIfDamaged(id, opened.stored, err)
		}
		return nil
	})
}

func (s *storeServer) serveOrRedirect(id contentID, request *pb.ReadArtifactRequest, stream chunkStream, serve func() error) error {
	if redirect := s.readers.assignReader(id, request.GetReader()); redirect != "" {
		return stream.Send(&pb.ArtifactChunk{Redirect: redirect})
	}
	return serve()
}

// newKeepaliveWriter discards content, and notifies the reader that verification makes progress.
func newKeepaliveWriter(stream chunkStream) io.Writer {
	lastTime := time.Now()
	return writerFunc(func([]byte) error {
		if time.Since(lastTime) < keepaliveInterval {
			return nil
		}
		lastTime = time.Now()
		return stream.Send(&pb.ArtifactChunk{})
	})
}

func sendRange(file io.ReaderAt, offset, endOffset int64, stream chunkStream) error {
	return copyChunks(writerFunc(func(content []byte) error {
		servedBytes.Add(float64(len(content)))
		return stream.Send(&pb.ArtifactChunk{Content: content})
	}), io.NewSectionReader(file, offset, endOffset-offset))
}

// followFetch sends the content of a fetch in progress as it arrives.
func followFetch(temporary *temporaryFile, file *os.File, offset, size int64, stream chunkStream) error {
	for offset < size {
		availableSize, changed := temporary.getProgress()
		switch {
		case availableSize > offset:
			if err := sendRange(file, offset, availableSize, stream); err != nil {
				return err
			}
			offset = availableSize
		case changed == nil:
			return errAbsent
		default:
			select {
			case <-changed:
			case <-stream.Context().Done():
				return stream.Context().Err()
			}
		}
	}
	return nil
}

// convertToStatus gives err the gRPC code of its class.
func convertToStatus(err error) error {
	if _, isStatus := status.FromError(err); isStatus {
		return err
	}
	code := codes.Internal
	switch {
	case errors.Is(err, errAbsent), errors.Is(err, ErrLost):
		code = codes.NotFound
	case errors.Is(err, errInvalid), errors.Is(err, ErrCorrupt):
		code = codes.InvalidArgument
	case errors.Is(err, errDisksRefused):
		code = codes.ResourceExhausted
	case errors.Is(err, context.Canceled), errors.Is(err, context.DeadlineExceeded):
		return status.FromContextError(err).Err()
	}
	return status.Error(code, err.Error())
}
