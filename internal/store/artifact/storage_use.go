package artifact

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/identity"
	"allstop/internal/net/transport"
)

// measurementTimeout bounds how long a silent node delays MeasureStoredSizes.
const measurementTimeout = 2 * time.Second

// storageUseServer tells controllers how much of a node's disk sets of builds take.
type storageUseServer struct {
	pb.UnsafeStorageUseServiceServer
	store *store
}

func (s *storageUseServer) MeasureStoredSizes(ctx context.Context, request *pb.StoredSizesRequest) (*pb.StoredSizes, error) {
	if _, err := transport.RequireRole(ctx, identity.RoleController); err != nil {
		return nil, err
	}
	usageBySet := s.store.measureUsage()
	response := &pb.StoredSizes{Sizes: make([]int64, len(request.BuildSets))}
	for index, encoded := range request.BuildSets {
		requested, err := parseBuildSet(encoded)
		if err != nil {
			return nil, convertToStatus(err)
		}
		response.Sizes[index] = sumUsage(usageBySet, requested).size
	}
	return response, nil
}

// diskUsage describes a set of copies.
type diskUsage struct{ size, fileCount int64 }

func (u diskUsage) addUsage(other diskUsage) diskUsage {
	return diskUsage{size: u.size + other.size, fileCount: u.fileCount + other.fileCount}
}

// measureUsage groups the copies by the builds that have produced, uploaded or synced them.
func (s *store) measureUsage() map[buildSet]diskUsage {
	usageBySet := map[buildSet]diskUsage{}
	s.visitObjects(func(_ digest, o *object) {
		if o.copy != nil {
			builds := o.getBuilds(pinProduced)
			usageBySet[builds] = usageBySet[builds].addUsage(diskUsage{size: o.size, fileCount: 1})
		}
	})
	return usageBySet
}

// sumUsage returns the part of usageBySet that belongs to any of builds.
func sumUsage(usageBySet map[buildSet]diskUsage, builds buildSet) (total diskUsage) {
	for pinning, usage := range usageBySet {
		if pinning.intersectsSet(builds) {
			total = total.addUsage(usage)
		}
	}
	return total
}

func (s buildSet) intersectsSet(other buildSet) bool {
	for left, right := s.getEncoding(), other.getEncoding(); left != "" && right != ""; {
		leftIndex, _ := readWord(left)
		rightIndex, _ := readWord(right)
		if index := min(leftIndex, rightIndex); takeBitmap(&left, index)&takeBitmap(&right, index) != 0 {
			return true
		}
	}
	return false
}

// MeasureStoredSizes returns, for each of buildLists, the bytes of all copies on nodes that one of its builds has produced, uploaded
// or synced. No list may be empty. It leaves out the nodes that do not answer, so a size is never too large.
func (r *Remote) MeasureStoredSizes(ctx context.Context, nodes []ids.Node, buildLists [][]ids.Build) []int64 {
	request := &pb.StoredSizesRequest{}
	for _, builds := range buildLists {
		request.BuildSets = append(request.BuildSets, []byte(collectBuilds(slices.Clone(builds)).getEncoding()))
	}
	ctx, cancel := context.WithTimeout(ctx, measurementTimeout)
	defer cancel()
	responses := make([]*pb.StoredSizes, len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		calls.Go(func() {
			responses[index], _ = transport.CallNode(ctx, r.peers, node, func(ctx context.Context, connection grpc.ClientConnInterface) (*pb.StoredSizes, error) {
				return pb.NewStorageUseServiceClient(connection).MeasureStoredSizes(ctx, request)
			})
		})
	}
	calls.Wait()
	sizes := make([]int64, len(buildLists))
	for _, response := range responses {
		for index, size := range response.GetSizes()[:min(len(response.GetSizes()), len(sizes))] {
			sizes[index] += size
		}
	}
	return sizes
}
