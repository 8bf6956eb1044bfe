package node

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/identity"
	"allstop/internal/net/transport"
	"allstop/internal/threads/tieredlog"
)

// lineageServer implements pb.LineageServiceServer.
type lineageServer struct {
	pb.UnimplementedLineageServiceServer
	node *node
}

func (s lineageServer) ListInputs(ctx context.Context, request *pb.ListInputsRequest) (*pb.ListInputsResponse, error) {
	if _, err := transport.RequireRole(ctx, identity.RoleNode); err != nil {
		return nil, err
	}
	var lineageRef *pb.LogEntryRef
	b := s.node.findBuild(request.Build)
	if b != nil {
		b.runLocked(func() {
			if host := b.shards.findRunningHost(ids.Shard(request.Artifact.GetProducer().GetShard())); host != nil {
				lineageRef = host.shard.FindLineage(request.Artifact)
			}
		})
	}
	if lineageRef == nil {
		return nil, status.Errorf(codes.NotFound, "this node has no lineage record of artifact %x in build %d", request.Artifact.GetDigest(), request.Build)
	}
	record := &pb.Request{}
	if err := tieredlog.ReadReferencedEntry(lineageRef, b.segments, record); err != nil {
		return nil, err
	}
	return &pb.ListInputsResponse{Inputs: record.GetCommand().GetInputs()}, nil
}
