package artifact

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/identity"
	"allstop/internal/net/transport"
)

const (
	// reuseBuildLimit bounds the pins of one copy that Reuse examines. If the user may read only
	// older ones, the file is uploaded again.
	reuseBuildLimit = 64
	// uploadStallTimeout, plus the time for its size, is how long a node may accept no content of an upload stream.
	uploadStallTimeout = 3 * time.Second
)

var userRoles = []identity.Role{identity.RoleUser, identity.RoleAdministrator}

// Access decides what users may do through the gateway.
type Access interface {
	// SynchronizeState returns a gRPC status error unless the controller's state is up to date.
	SynchronizeState(ctx context.Context) error
	// CheckLease returns a gRPC status error if the controller may lack a confirmed change of access. It does not block.
	CheckLease() error
	// ReserveBuild returns the id of the build that uploadID will submit. It is idempotent, and a
	// reservation that is never submitted expires. Its errors are gRPC status errors.
	ReserveBuild(ctx context.Context, user identity.Identity, uploadID string) (build ids.Build, err error)
	// CanReadBuild reports whether user may download, or reuse without uploading, what build pins.
	CanReadBuild(user identity.Identity, build ids.Build) bool
	// IsBuildOwner reports whether user has submitted build.
	IsBuildOwner(user identity.Identity, build ids.Build) bool
	// IsPublished reports whether one of builds, which all pin digest, has published it. A running build has published its
	// workspace and each artifact whose sync has returned, and any other build all that it pins.
	IsPublished(ctx context.Context, builds []ids.Build, digest []byte) (bool, error)
}

// RegisterGateway adds the users' artifact service to a controller's server.
func RegisterGateway(server *transport.Server, remote *Remote, access Access) {
	pb.RegisterArtifactGatewayServiceServer(server.GetRegistrar(), &gateway{remote: remote, access: access})
}

type gateway struct {
	pb.UnimplementedArtifactGatewayServiceServer
	remote *Remote
	access Access
	// refusingNodes holds the nodes that have failed an upload stream.
	refusingNodes expiringSet
}

func (g *gateway) admitUser(ctx context.Context) (identity.Identity, error) {
	user, err := transport.RequireRole(ctx, userRoles...)
	if err != nil {
		return user, err
	}
	return user, g.access.SynchronizeState(ctx)
}

func (g *gateway) admitUpload(ctx context.Context, request *pb.UploadRequest) (user identity.Identity, build ids.Build, err error) {
	if user, err = g.admitUser(ctx); err != nil {
		return user, 0, err
	}
	if err := checkCount(len(request.GetArtifacts()), reuseBatchCount); err != nil {
		return user, 0, convertToStatus(err)
	}
	build, err = g.access.ReserveBuild(ctx, user, request.GetUploadId())
	return user, build, err
}

func (g *gateway) canReadCopy(user identity.Identity, location *pb.ArtifactLocation) bool {
	return slices.ContainsFunc(location.GetBuilds(), func(build ids.Build) bool { return g.access.CanReadBuild(user, build) })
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
	isReadable := func(pinning ids.Build) bool { return pinning == build || g.access.CanReadBuild(user, pinning) }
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
func newUploadedRef(requested *pb.ArtifactRef, holder ids.Node) *pb.ArtifactRef {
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
	var totalSize int64
	for index, uploaded := range request.GetArtifacts() {
		totalSize += uploaded.GetArtifact().GetSize()
		if err := checkSize(totalSize, uploadBatchSize); err != nil {
			return nil, convertToStatus(err)
		}
		content, err := decodeUpload(uploaded)
		if err != nil {
			return nil, convertToStatus(err)
		}
		replicas[index] = newInlineReplica(newUploadedRef(uploaded.GetArtifact(), ""), build, content)
	}
	return &pb.Empty{}, g.syncUpload(ctx, replicas...)
}

// decodeUpload checks the proof of possession, because a node that has the digest ignores inline content.
func decodeUpload(uploaded *pb.UploadedArtifact) ([]byte, error) {
	id, buffer, err := prepareRead(uploaded.GetArtifact())
	if err != nil {
		return nil, err
	}
	err = handleChunks(uploaded.GetChunks(), newChunkDecoder(writerFunc(func(content []byte) error {
		buffer.Write(content)
		return checkSize(int64(buffer.Len()), id.size)
	})))
	return buffer.Bytes(), cmp.Or(err, id.checkMatch(computeID(buffer.Bytes())))
}

func (g *gateway) UploadStream(stream uploadReceiver) error {
	ctx := stream.Context()
	user, err := g.admitUser(ctx)
	if err != nil {
		return err
	}
	header, err := receiveHeader(stream)
	if err = cmp.Or(err, checkCount(len(header.GetArtifacts()), 1)); err != nil {
		return convertToStatus(err)
	}
	if header.Build, err = g.access.ReserveBuild(ctx, user, header.GetUploadId()); err != nil {
		return err
	}
	view, ref := g.remote.getView(), header.Artifacts[0]
	group := view.resolveGroup(digest(ref.Digest), getHint(ref).group)
	isUsable := func(m *member) bool { return m.acceptsReplicas() && g.remote.isResponsive(m) }
	isPreferred := func(m *member) bool {
		return isUsable(m) && !m.isImpaired() && !g.refusingNodes.containsKey(m.GetName())
	}
	target := cmp.Or(view.selectMember(group, isPreferred), view.selectMember(group, isUsable))
	if target == nil {
		return status.Errorf(codes.Unavailable, "none of %d nodes can store artifact %x", len(view.members), ref.Digest)
	}
	if err := g.forwardUpload(stream, target.GetName(), header, codes.Unavailable); err != nil {
		return err
	}
	if err := g.syncUpload(ctx, newReplica(newUploadedRef(ref, target.GetName()), header.Build)); err != nil {
		return err
	}
	return stream.SendAndClose(&pb.Empty{})
}

// forwardUpload passes the chunks of stream to node. The gateway keeps none, so if that node fails, failureCode
// makes the client repeat the upload, to another one. Time spent waiting for the user is not a stall.
func (g *gateway) forwardUpload(stream uploadReceiver, node ids.Node, header *pb.WriteArtifactRequest, failureCode codes.Code) error {
	ctx, cancel := context.WithCancel(stream.Context())
	defer cancel()
	timeout := uploadStallTimeout + estimateTransferTime(sumSizes(header.Artifacts)) + time.Duration(len(header.Artifacts))*timePerFile
	watchdog := time.AfterFunc(timeout, cancel)
	defer watchdog.Stop()
	receiveChunk := func() (*pb.ArtifactChunk, error) {
		watchdog.Stop()
		defer watchdog.Reset(timeout)
		request, err := stream.Recv()
		return request.GetChunk(), err
	}
	hasStarted := false
	_, err := transport.CallNode(ctx, g.remote.peers, node, func(ctx context.Context, connection grpc.ClientConnInterface) (any, error) {
		if hasStarted {
			return nil, errors.New("the path to the node has changed")
		}
		output, err := pb.NewArtifactStoreServiceClient(connection).Write(ctx)
		if hasStarted = err == nil; !hasStarted {
			return nil, err
		}
		return nil, sendUpload(output, header, func(handle chunkHandler) error { return transport.ForwardStream(receiveChunk, handle) })
	})
	if err == nil || stream.Context().Err() != nil || status.Code(err) == codes.InvalidArgument {
		return convertToStatus(err)
	}
	if g.remote.getView().membersByName[node] != nil {
		g.refusingNodes.addKey(node)
	}
	return status.Errorf(failureCode, "store artifact %x on %s: %s", header.Artifacts[0].Digest, node, status.Convert(err).Message())
}

// newAbsenceError explains a search that has found no copy for user. isPinned means that a node still has the pin of a synced
// copy for a build that user may read. Otherwise the answer depends on no artifact, so that users cannot probe for the content of others.
func newAbsenceError(name digest, user identity.Identity, isPinned bool, deadNodes []*member) error {
	var message string
	switch {
	case isPinned:
		message = fmt.Sprintf("artifact %s is lost: it was synced, but no live node has an intact copy", name)
	case len(deadNodes) > 1:
		message = fmt.Sprintf("artifact %s is lost, if a retained build that %s may read has synced it: it is not found on any live node", name, user.Name)
	default:
		message = fmt.Sprintf("artifact %s is not found, or %s has no permission to read a build that holds it; "+
			"if a retained build that you may read has synced it, it is lost", name, user.Name)
	}
	if len(deadNodes) > 1 {
		message += "; these dead nodes could not be asked: " + formatMembers(deadNodes)
	}
	return status.Error(codes.NotFound, message)
}

// findPublishedCopy returns a holder of the artifact of request, whose digest is valid, and the builds that were seen to pin it.
// A pin alone is no publication, since a stop or a recovery cannot prevent a write that has begun from storing its copy.
func (g *gateway) findPublishedCopy(ctx context.Context, user identity.Identity, request *pb.DownloadRequest) (holder, *pb.ArtifactLocation, error) {
	name, pins := digest(request.GetDigest()), &pb.ArtifactLocation{}
	// A further search ignores checkedBuilds, because other nodes may have the pins of other builds.
	checkedBuilds := map[ids.Build]bool{}
	isIgnored := func(build ids.Build) bool { return checkedBuilds[build] || !g.access.CanReadBuild(user, build) }
	var checkError error
	for {
		var candidates []ids.Build
		isLost := false
		s := &search{remote: g.remote, digests: []digest{name}, hint: locationHint{group: replicaGroup(request.GetReplicaGroup())}, includesMissing: true,
			accept: func(_ int, location *pb.ArtifactLocation) bool {
				pins.Builds = append(pins.Builds, location.GetBuilds()...)
				candidates = slices.DeleteFunc(location.GetBuilds(), isIgnored)
				isLost = isLost || len(candidates) > 0 && location.GetIsMissing()
				return len(candidates) > 0 && !location.GetIsMissing()
			}}
		s.queryPredictedNodes(ctx)
		if err := s.queryAllNodes(ctx); err != nil {
			return holder{}, nil, err
		}
		found, ok := s.holders[0]
		if !ok {
			return holder{}, nil, cmp.Or(checkError, newAbsenceError(name, user, isLost, s.silent))
		}
		if request.GetHasHandle() {
			return found, pins, nil
		}
		isPublished, err := g.access.IsPublished(ctx, candidates, name[:])
		if isPublished {
			return found, pins, nil
		}
		checkError = cmp.Or(checkError, err)
		for _, build := range candidates {
			checkedBuilds[build] = true
		}
	}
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
	found, pins, err := g.findPublishedCopy(ctx, user, request)
	if err != nil {
		return convertToStatus(err)
	}
	hint := locationHint{node: found.node.GetName(), group: replicaGroup(request.GetReplicaGroup())}
	options := readOptions{hint: hint, verifyFirst: true}
	_, err = g.remote.readContent(ctx, contentID{name, found.size}, options, func(chunk *pb.ArtifactChunk) error {
		if err := g.access.CheckLease(); err != nil {
			return err
		}
		if !g.canReadCopy(user, pins) {
			return status.Errorf(codes.PermissionDenied, "%s no longer has permission to read a build that holds artifact %s", user.Name, name)
		}
		return stream.Send(chunk)
	})
	return convertToStatus(err)
}
