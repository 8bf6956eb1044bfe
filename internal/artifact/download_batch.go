package artifact

import (
	"bytes"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/pb"
)

// batchReadConcurrency bounds the reads of one DownloadBatch request.
const batchReadConcurrency = 16

// IsSmall reports whether ref is synced in a batch, and is worth passing to DownloadBatch.
func IsSmall(ref *pb.ArtifactRef) bool { return ref.GetSize() <= maxBatchedSize }

// CountBatch returns the length of the longest prefix of refs that DownloadBatch accepts.
func CountBatch(refs []*pb.ArtifactRef) int {
	var size int64
	for index, ref := range refs {
		if size += ref.GetSize(); size > maxBatchSize || index == maxBatchCount {
			return index
		}
	}
	return len(refs)
}

// DownloadBatch returns the verified content of refs, with one request to a gateway. An element is nil if the first
// attempt found no intact copy that the user may read. DownloadToWriter then searches for one, or says why it fails.
func DownloadBatch(ctx context.Context, connection grpc.ClientConnInterface, refs []*pb.ArtifactRef) ([][]byte, error) {
	response, err := pb.NewArtifactGatewayServiceClient(connection).DownloadBatch(ctx, &pb.DownloadBatchRequest{Artifacts: refs})
	contents := make([][]byte, len(refs))
	copy(contents, response.GetContents())
	for index, content := range contents {
		if actual := computeID(content).digest; !bytes.Equal(actual[:], refs[index].GetDigest()) {
			contents[index] = nil
		}
	}
	return contents, err
}

func (g *gateway) DownloadBatch(ctx context.Context, request *pb.DownloadBatchRequest) (*pb.DownloadBatchResponse, error) {
	user, err := g.admitUser(ctx)
	if err != nil {
		return nil, err
	}
	refs := request.GetArtifacts()
	digests, err := parseRefs(refs)
	if err != nil {
		return nil, convertToStatus(err)
	}
	if CountBatch(refs) < len(refs) {
		return nil, status.Errorf(codes.InvalidArgument, "the %d artifacts of the request exceed the limit of %d artifacts or %d bytes", len(refs), maxBatchCount, maxBatchSize)
	}
	s := &search{remote: g.remote, digests: digests, refs: refs, buildLimit: reuseBuildLimit, accept: func(index int, location *pb.ArtifactLocation) bool {
		return location.GetSize() == refs[index].GetSize() &&
			slices.ContainsFunc(location.GetBuilds(), func(build uint64) bool { return g.access.CanReadBuild(user, build) })
	}}
	s.queryPredictedNodes(ctx)
	response := &pb.DownloadBatchResponse{Contents: make([][]byte, len(refs))}
	var group errgroup.Group
	group.SetLimit(batchReadConcurrency)
	for index, found := range s.holders {
		group.Go(func() error {
			content := bytes.NewBuffer(make([]byte, 0, found.size))
			options := readOptions{hint: locationHint{found.node.GetName(), getHint(refs[index]).group}}
			if _, err := g.remote.readContent(ctx, contentID{digests[index], found.size}, options, newChunkDecoder(content)); err == nil {
				response.Contents[index] = content.Bytes()
			}
			return ctx.Err()
		})
	}
	return response, convertToStatus(group.Wait())
}
