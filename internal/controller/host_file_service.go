package controller

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/identity"
	"allstop/internal/pb"
	"allstop/internal/transport"
)

const (
	// hostFileTimeout lets a node that has just started hash its compilers.
	hostFileTimeout = 30 * time.Second
	// hostFileBatchSize is the number of nodes that are asked at once for what the first one lacks.
	hostFileBatchSize = 64
)

type hostFileService struct {
	pb.UnimplementedHostFileServiceServer
	controller *controller
}

func (s *hostFileService) FindReplacedFiles(ctx context.Context, request *pb.HostFileList) (*pb.HostFileList, error) {
	if _, err := transport.RequireRole(ctx, identity.RoleUser, identity.RoleAdministrator); err != nil {
		return nil, err
	}
	if err := s.controller.SynchronizeState(ctx); err != nil {
		return nil, err
	}
	nodes := slices.DeleteFunc(slices.Clone(s.controller.ListNodes()), func(node *pb.NodeStatus) bool {
		return node.Record.Draining || node.Health == pb.NodeHealth_NODE_HEALTH_DEAD
	})
	rand.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	hasAnswer, lastErr := false, errors.New("all are dead or draining")
	for batchSize := 1; len(nodes) > 0 && len(request.Files) > 0; batchSize = hostFileBatchSize {
		batchSize = min(batchSize, len(nodes))
		responses, errs := make([]*pb.HostFileList, batchSize), make([]error, batchSize)
		var calls sync.WaitGroup
		for index, node := range nodes[:batchSize] {
			calls.Go(func() { responses[index], errs[index] = s.askNode(ctx, node.Record.Peer.Name, request) })
		}
		calls.Wait()
		for index, response := range responses {
			if lastErr = cmp.Or(errs[index], lastErr); errs[index] == nil {
				hasAnswer, request = true, intersectFiles(request, response)
			}
		}
		nodes = nodes[batchSize:]
	}
	if !hasAnswer && len(request.Files) > 0 {
		return nil, status.Errorf(codes.Unavailable, "no node has compared its files: %v", lastErr)
	}
	return request, nil
}

func (s *hostFileService) askNode(ctx context.Context, name string, request *pb.HostFileList) (*pb.HostFileList, error) {
	ctx, cancel := context.WithTimeout(ctx, hostFileTimeout)
	defer cancel()
	return transport.CallNode(ctx, s.controller.peers, name, func(ctx context.Context, connection grpc.ClientConnInterface) (*pb.HostFileList, error) {
		return pb.NewHostFileServiceClient(connection).FindReplacedFiles(ctx, request)
	})
}

func intersectFiles(first, second *pb.HostFileList) *pb.HostFileList {
	fingerprints := map[string][]uint64{}
	for _, file := range second.Files {
		fingerprints[file.Path] = append(fingerprints[file.Path], file.Fingerprint)
	}
	return &pb.HostFileList{Files: slices.DeleteFunc(slices.Clone(first.Files), func(file *pb.HostFile) bool {
		return !slices.Contains(fingerprints[file.Path], file.Fingerprint)
	})}
}
