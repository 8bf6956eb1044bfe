package artifact

import (
	"context"
	"errors"
	"io"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/identity"
	"allstop/internal/net/transport"
)

// memberRoles may use the store of a node.
var memberRoles = []identity.Role{identity.RoleNode, identity.RoleController}

// storeServer serves the gRPC methods of a Service to other nodes and to controllers.
type storeServer struct {
	pb.UnimplementedArtifactStoreServiceServer
	service *Service
}

func (s *storeServer) Locate(ctx context.Context, request *pb.LocateRequest) (*pb.LocateResponse, error) {
	if _, err := transport.RequireRole(ctx, memberRoles...); err != nil {
		return nil, err
	}
	return s.service.store.locateCopies(request)
}

func (s *store) locateCopies(request *pb.LocateRequest) (*pb.LocateResponse, error) {
	response := &pb.LocateResponse{}
	for index, raw := range request.GetDigests() {
		name, err := parseDigest(raw)
		if err != nil {
			return nil, convertToStatus(err)
		}
		s.visitObject(name, func(o *object) {
			if location := describeLocation(o, request); location != nil {
				location.Index = uint32(index)
				response.Locations = append(response.Locations, location)
			}
		})
	}
	return response, nil
}

func describeLocation(o *object, request *pb.LocateRequest) *pb.ArtifactLocation {
	if synced := o.getBuilds(pinSynced); o.copy == nil && request.GetIncludesMissing() && !synced.isEmpty() {
		return &pb.ArtifactLocation{Size: o.size, Builds: slices.Collect(synced.iterateBuilds()), IsMissing: true}
	}
	if o.copy == nil || request.GetBuild() != 0 && !o.isPinnedBy(request.GetBuild()) {
		return nil
	}
	if request.GetBuild() != 0 {
		return &pb.ArtifactLocation{Size: o.size, Builds: []ids.Build{request.GetBuild()}}
	}
	location := &pb.ArtifactLocation{Size: o.size}
	for build := range o.getBuilds(pinFetched).iterateBuilds() {
		if location.Builds = append(location.Builds, build); len(location.Builds) == int(request.GetBuildLimit()) {
			break
		}
	}
	return location
}

func (s *storeServer) Persist(ctx context.Context, request *pb.PersistRequest) (*pb.PersistResponse, error) {
	if _, err := transport.RequireRole(ctx, memberRoles...); err != nil {
		return nil, err
	}
	response, err := s.service.persistReplicas(ctx, request)
	return response, convertToStatus(err)
}

func (s *storeServer) CheckDrained(ctx context.Context, _ *pb.Empty) (*pb.CheckDrainedResponse, error) {
	if _, err := transport.RequireRole(ctx, identity.RoleController); err != nil {
		return nil, err
	}
	return &pb.CheckDrainedResponse{IsDrained: s.service.IsDrained()}, nil
}

func (s *storeServer) Write(stream uploadReceiver) error {
	if _, err := transport.RequireRole(stream.Context(), memberRoles...); err != nil {
		return err
	}
	header, err := receiveHeader(stream)
	if err != nil {
		return convertToStatus(err)
	}
	content := newUploadReader(stream)
	for _, ref := range header.Artifacts {
		// Content that the node has already is verified too, since it proves that the sender possesses it.
		id := contentID{digest(ref.Digest), ref.Size}
		if err := s.service.store.receiveCopy(io.LimitReader(content, id.size), id, header.Build, pinProduced); err != nil {
			return convertToStatus(err)
		}
	}
	return stream.SendAndClose(&pb.Empty{})
}

func (s *storeServer) Pin(ctx context.Context, request *pb.PinRequest) (*pb.ReuseResponse, error) {
	if _, err := transport.RequireRole(ctx, memberRoles...); err != nil {
		return nil, err
	}
	response := &pb.ReuseResponse{}
	for index, ref := range request.GetArtifacts() {
		if id, err := parseRef(ref); err != nil || s.service.store.pinCopy(id, pinKey{build: request.GetBuild()}, pinProduced) != nil {
			response.MissingIndexes = append(response.MissingIndexes, uint32(index))
		}
	}
	return response, nil
}

func (s *storeServer) ReadRanges(ctx context.Context, request *pb.ReadRangesRequest) (*pb.ReadRangesResponse, error) {
	if _, err := transport.RequireRole(ctx, memberRoles...); err != nil {
		return nil, err
	}
	transport.YieldToControl()
	response, err := s.service.serveRanges(ctx, request)
	return response, convertToStatus(err)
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
	case errors.Is(err, ErrUnreachable):
		code = codes.Unavailable
	case errors.Is(err, ErrDisksRefused):
		code = codes.ResourceExhausted
	case errors.Is(err, context.Canceled), errors.Is(err, context.DeadlineExceeded):
		return status.FromContextError(err).Err()
	}
	return status.Error(code, err.Error())
}
