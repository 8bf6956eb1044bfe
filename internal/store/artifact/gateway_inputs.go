package artifact

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/identity"
	"allstop/internal/net/transport"
)

// This file serves a client that plans a running build. What it exchanges can be recomputed, and has one copy.

// inputReuseTimeout is how long a node may take to say which inputs it has, before they are uploaded again.
const inputReuseTimeout = 3 * time.Second

// admitBuildUser returns the caller if isPermitted(caller, build). It reads Raft only if that is not known yet.
func (g *gateway) admitBuildUser(ctx context.Context, build ids.Build, isPermitted func(identity.Identity, ids.Build) bool) (identity.Identity, error) {
	user, err := transport.RequireRole(ctx, userRoles...)
	if err != nil || isPermitted(user, build) {
		return user, err
	}
	if err = g.access.SynchronizeState(ctx); err == nil && !isPermitted(user, build) {
		err = status.Errorf(codes.PermissionDenied, "%s has no permission to transfer the artifacts of build %d", user.Name, build)
	}
	return user, err
}

func (g *gateway) PlaceInputs(ctx context.Context, request *pb.PlaceInputsRequest) (*pb.PlaceInputsResponse, error) {
	user, err := g.admitBuildUser(ctx, request.GetBuild(), g.access.IsBuildOwner)
	if err != nil {
		return nil, err
	}
	refs := request.GetArtifacts()
	digests, err := parseRefs(refs)
	if err = cmp.Or(err, checkCount(len(refs), reuseBatchCount)); err != nil {
		return nil, convertToStatus(err)
	}
	view, group := g.remote.getView(), newInputGroup(user.Name)
	isUsable := func(m *member) bool {
		return m != nil && m.acceptsReplicas() && g.remote.isResponsive(m) && !slices.Contains(request.GetAvoidedNodes(), m.GetName())
	}
	holders := view.selectInputHolders(group, func(m *member) bool { return isUsable(m) && !m.isImpaired() })
	if len(holders) == 0 {
		holders = view.selectInputHolders(group, (*member).acceptsReplicas)
	}
	if len(holders) == 0 {
		return nil, status.Errorf(codes.Unavailable, "none of %d nodes can store inputs", len(view.members))
	}
	// The first round asks the nodes that earlier handles name, and the second those that would get the uploads.
	response := &pb.PlaceInputsResponse{Handles: make([]*pb.ArtifactRef, len(refs))}
	isReused := make([]bool, len(refs))
	for _, usesHandles := range []bool{true, false} {
		indexesByNode := map[ids.Node][]int{}
		for index, ref := range refs {
			hint := getHint(ref)
			if isReused[index] || usesHandles && !isUsable(view.membersByName[hint.node]) {
				continue
			}
			if !usesHandles {
				hint = locationHint{selectByDigest(holders, digests[index]).GetName(), group}
			}
			response.Handles[index] = hint.newRef(contentID{digests[index], ref.GetSize()})
			indexesByNode[hint.node] = append(indexesByNode[hint.node], index)
		}
		var calls sync.WaitGroup
		for node, indexes := range indexesByNode {
			calls.Go(func() {
				for _, index := range g.reuseInputs(ctx, user, request, node, indexes) {
					isReused[index] = true
				}
			})
		}
		calls.Wait()
	}
	for index := range refs {
		if !isReused[index] {
			response.MissingIndexes = append(response.MissingIndexes, uint32(index))
		}
	}
	return response, nil
}

// reuseInputs pins those of the artifacts with indexes that node has and user may read, and returns their indexes.
func (g *gateway) reuseInputs(ctx context.Context, user identity.Identity, request *pb.PlaceInputsRequest, node ids.Node, indexes []int) []int {
	ctx, cancel := context.WithTimeout(ctx, inputReuseTimeout)
	defer cancel()
	query := &pb.LocateRequest{BuildLimit: reuseBuildLimit}
	for _, index := range indexes {
		query.Digests = append(query.Digests, request.Artifacts[index].GetDigest())
	}
	located, _ := callStore(ctx, g.remote, node, pb.ArtifactStoreServiceClient.Locate, query) // a node that fails has nothing to reuse
	pins := &pb.PinRequest{Build: request.GetBuild()}
	var readable []int
	for _, location := range located.GetLocations() {
		if position := int(location.GetIndex()); position < len(indexes) && g.canReadCopy(user, location) {
			readable, pins.Artifacts = append(readable, indexes[position]), append(pins.Artifacts, request.Artifacts[indexes[position]])
		}
	}
	if len(readable) == 0 {
		return nil
	}
	pinned, err := callStore(ctx, g.remote, node, pb.ArtifactStoreServiceClient.Pin, pins)
	if err != nil {
		return nil
	}
	var reused []int
	for position, index := range readable {
		if _, isMissing := slices.BinarySearch(pinned.GetMissingIndexes(), uint32(position)); !isMissing {
			reused = append(reused, index)
		}
	}
	return reused
}

func (g *gateway) UploadInputs(stream uploadReceiver) error {
	if _, err := transport.RequireRole(stream.Context(), userRoles...); err != nil {
		return err
	}
	header, err := receiveHeader(stream)
	if err == nil {
		_, err = g.admitBuildUser(stream.Context(), header.GetBuild(), g.access.IsBuildOwner)
	}
	if err == nil {
		err = g.forwardUpload(stream, header.Artifacts[0].GetNode(), header, codes.Aborted)
	}
	if err != nil {
		return convertToStatus(err)
	}
	return stream.SendAndClose(&pb.Empty{})
}

func (g *gateway) DownloadRanges(ctx context.Context, request *pb.ReadRangesRequest) (*pb.ReadRangesResponse, error) {
	if _, err := g.admitBuildUser(ctx, request.GetBuild(), g.access.CanReadBuild); err != nil {
		return nil, err
	}
	if _, err := parseRanges(request); err != nil {
		return nil, convertToStatus(err)
	}
	response, err := g.remote.readFromHolder(ctx, &pb.ReadRangesRequest{Build: request.Build, Holder: request.Holder, Ranges: request.Ranges, Codec: clientCodec})
	if errors.Is(err, ErrLost) || errors.Is(err, ErrUnreachable) {
		// Without a quorum, it may be this controller that is cut off.
		if err := g.access.SynchronizeState(ctx); err != nil {
			return nil, err
		}
	}
	if errors.Is(err, ErrUnreachable) {
		return nil, status.Error(codes.Aborted, err.Error())
	}
	return response, convertToStatus(err)
}
