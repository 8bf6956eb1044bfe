package artifact

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/identity"
	"allstop/internal/pb"
	"allstop/internal/transport"
)

const (
	// reuseBuildLimit bounds the pins of one copy that Reuse examines. If the user may read only
	// older ones, the file is uploaded again.
	reuseBuildLimit = 64
)

// Access decides what users may do through the gateway.
type Access interface {
	// SynchronizeState returns a gRPC status error unless the controller's state is up to date.
	SynchronizeState(ctx context.Context) error
	// ReserveBuild returns the id of the build that uploadID will submit. It is idempotent, and a
	// reservation that is never submitted expires. Its errors are gRPC status errors.
	ReserveBuild(ctx context.Context, user identity.Identity, uploadID string) (build uint64, err error)
	// CanReadBuild reports whether user may download, or reuse without uploading, what build pins.
	CanReadBuild(user identity.Identity, build uint64) bool
	// IsBuildOwner reports whether user has submitted build.
	IsBuildOwner(user identity.Identity, build uint64) bool
}

// RegisterGateway adds the users' artifact service to a controller's server.
func RegisterGateway(server *transport.Server, remote *Remote, access Access) {
	pb.RegisterArtifactGatewayServiceServer(server.GetRegistrar(), &gateway{remote: remote, access: access})
}

type gateway struct {
	pb.UnimplementedArtifactGatewayServiceServer
	remote *Remote
	access Access
}

func (g *gateway) admitUser(ctx context.Context) (identity.Identity, error) {
	user, err := transport.RequireRole(ctx, identity.RoleUser, identity.RoleAdministrator)
	if err != nil {
		return user, err
	}
	return user, g.access.SynchronizeState(ctx)
}

func (g *gateway) admitUpload(ctx context.Context, request *pb.UploadRequest) (user identity.Identity, build uint64, err error) {
	if user, err = g.admitUser(ctx); err != nil {
		return user, 0, err
	}
	if count := len(request.GetArtifacts()); count > reuseBatchCount {
		return user, 0, status.Errorf(codes.InvalidArgument, "request lists %d artifacts, the limit is %d", count, reuseBatchCount)
	}
	build, err = g.findBuild(ctx, user, request.GetUploadId(), request.GetBuild())
	return user, build, err
}

func (g *gateway) findBuild(ctx context.Context, user identity.Identity, uploadID string, build uint64) (uint64, error) {
	if build == 0 {
		return g.access.ReserveBuild(ctx, user, uploadID)
	}
	if !g.access.IsBuildOwner(user, build) {
		return 0, status.Errorf(codes.PermissionDenied, "%s does not own build %d", user.Name, build)
	}
	return build, nil
}

func (g *gateway) Reuse(ctx context.Context, request *pb.UploadRequest) (*pb.ReuseResponse, error) {
	user, build, err := g.admitUpload(ctx, request)
	if err != nil {
		return nil, err
	}
	refs := make([]*pb.ArtifactRef, len(request.GetArtifacts()))
	for index, uploaded := range request.GetArtifacts() {
		refs[index] = uploaded.GetArtifact()
	}
	digests, err := parseRefs(refs)
	if err != nil {
		return nil, convertToStatus(err)
	}
	isReadable := func(pinning uint64) bool { return pinning == build || g.access.CanReadBuild(user, pinning) }
	s := &search{remote: g.remote, digests: digests, refs: refs, buildLimit: reuseBuildLimit,
		accept: func(index int, location *pb.ArtifactLocation) bool {
			return location.GetSize() == refs[index].GetSize() && slices.ContainsFunc(location.GetBuilds(), isReadable)
		}}
	s.queryPredictedNodes(ctx)

	response := &pb.ReuseResponse{}
	var replicas []*pb.ArtifactReplica
	for index := range digests {
		if found, ok := s.holders[index]; ok {
			ref := newUploadedRef(refs[index], found.node.GetName())
			replicas = append(replicas, newReplica(ref, build))
		} else {
			response.MissingIndexes = append(response.MissingIndexes, uint32(index))
		}
	}
	return response, g.syncUpload(ctx, replicas...)
}

// newUploadedRef keeps the replica group that the user names, so that the output of an earlier build stays where it is.
func newUploadedRef(requested *pb.ArtifactRef, holder string) *pb.ArtifactRef {
	return &pb.ArtifactRef{Digest: requested.Digest, Size: requested.Size, ReplicaGroup: requested.ReplicaGroup, Node: holder}
}

// syncUpload reports a copy that has vanished during the upload as UNAVAILABLE: the client has the
// content, and its next attempt sends it.
func (g *gateway) syncUpload(ctx context.Context, replicas ...*pb.ArtifactReplica) error {
	err := g.remote.syncReplicas(ctx, replicas...)
	if errors.Is(err, ErrLost) {
		return status.Error(codes.Unavailable, err.Error())
	}
	return convertToStatus(err)
}

func (g *gateway) UploadBatch(ctx context.Context, request *pb.UploadRequest) (*pb.Empty, error) {
	_, build, err := g.admitUpload(ctx, request)
	if err != nil {
		return nil, err
	}
	replicas := make([]*pb.ArtifactReplica, len(request.GetArtifacts()))
	for index, uploaded := range request.GetArtifacts() {
		id, err := parseRef(uploaded.GetArtifact())
		if err == nil {
			// A node that has the digest ignores the content, so the proof of possession is checked here.
			err = id.checkMatch(computeID(uploaded.GetContent()))
		}
		if err != nil {
			return nil, convertToStatus(err)
		}
		replicas[index] = newInlineReplica(newUploadedRef(uploaded.GetArtifact(), ""), build, uploaded.GetContent())
	}
	return &pb.Empty{}, g.syncUpload(ctx, replicas...)
}

func (g *gateway) UploadStream(stream grpc.ClientStreamingServer[pb.WriteArtifactRequest, pb.Empty]) error {
	ctx := stream.Context()
	user, err := g.admitUser(ctx)
	if err != nil {
		return err
	}
	header, id, content, err := receiveArtifact(stream)
	if err != nil {
		return convertToStatus(err)
	}
	build, err := g.findBuild(ctx, user, header.GetUploadId(), header.GetBuild())
	if err != nil {
		return err
	}
	view := g.remote.getView()
	group := view.resolveGroup(id.digest, getHint(header.GetArtifact()).group)
	isUsable := func(m *member) bool { return m.acceptsReplicas() && g.remote.isResponsive(m) }
	target := cmp.Or(view.selectMember(group, func(m *member) bool { return isUsable(m) && !m.isImpaired() }), view.selectMember(group, isUsable))
	if target == nil {
		return status.Errorf(codes.Unavailable, "none of %d nodes can store artifact %s", len(view.members), id.digest)
	}
	if err := g.forwardUpload(ctx, target, id, build, content); err != nil {
		if ctx.Err() != nil || status.Code(err) == codes.InvalidArgument {
			return convertToStatus(err)
		}
		// The gateway keeps no content, so the client repeats the upload, to another node.
		return status.Errorf(codes.Unavailable, "store artifact %s on %s: %s", id.digest, target.GetName(), status.Convert(err).Message())
	}
	if err := g.syncUpload(ctx, newReplica(newUploadedRef(header.GetArtifact(), target.GetName()), build)); err != nil {
		return err
	}
	return stream.SendAndClose(&pb.Empty{})
}

// forwardUpload streams content to target. It fails if the path changes after content was consumed.
func (g *gateway) forwardUpload(ctx context.Context, target *member, id contentID, build uint64, content io.Reader) error {
	isConsumed := false
	_, err := transport.CallNode(ctx, g.remote.peers, target.GetName(), func(ctx context.Context, connection grpc.ClientConnInterface) (any, error) {
		if isConsumed {
			return nil, status.Error(codes.Aborted, "the connection has failed")
		}
		stream, err := pb.NewArtifactStoreServiceClient(connection).Write(ctx)
		if err != nil {
			return nil, err
		}
		isConsumed = true
		return nil, sendArtifact(stream, &pb.WriteArtifactRequest{Artifact: id.newRef(""), Build: build}, content)
	})
	return err
}

func (g *gateway) Download(request *pb.DownloadRequest, stream grpc.ServerStreamingServer[pb.ArtifactChunk]) error {
	ctx := stream.Context()
	user, err := g.admitUser(ctx)
	if err != nil {
		return err
	}
	name, err := parseDigest(request.GetDigest())
	if err != nil {
		return convertToStatus(err)
	}
	hint := locationHint{group: replicaGroup(request.GetReplicaGroup())}
	s := &search{remote: g.remote, digests: []digest{name}, hint: hint, accept: func(_ int, location *pb.ArtifactLocation) bool {
		return slices.ContainsFunc(location.GetBuilds(), func(build uint64) bool { return g.access.CanReadBuild(user, build) })
	}}
	s.queryPredictedNodes(ctx)
	if err := s.queryAllNodes(ctx); err != nil {
		return convertToStatus(err)
	}
	found, ok := s.holders[0]
	if !ok {
		// One answer for both cases, so that users cannot probe for the content of others.
		message := fmt.Sprintf("artifact %s is not found, or %s has no permission to read a build that holds it", name, user.Name)
		if len(s.silent) > 1 {
			message += "; these dead nodes could not be asked: " + formatMembers(s.silent)
		}
		return status.Error(codes.NotFound, message)
	}
	hint.node = found.node.GetName()
	options := readOptions{hint: hint, verifyFirst: true}
	_, err = g.remote.readContent(ctx, contentID{name, found.size}, options, writerFunc(func(content []byte) error {
		return stream.Send(&pb.ArtifactChunk{Content: content})
	}))
	return convertToStatus(err)
}
