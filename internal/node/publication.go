package node

import (
	"context"
	"crypto/sha256"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/identity"
	"allstop/internal/net/transport"
	"allstop/internal/store/eventlog"
	"allstop/internal/threads/shard"
)

// publicationServer implements pb.PublicationServiceServer.
type publicationServer struct {
	pb.UnimplementedPublicationServiceServer
	node *node
}

func (s publicationServer) FindPublication(ctx context.Context, request *pb.FindPublicationRequest) (*pb.FindPublicationResponse, error) {
	if _, err := transport.RequireRole(ctx, identity.RoleController); err != nil {
		return nil, err
	}
	if len(request.Digest) != sha256.Size {
		return nil, status.Errorf(codes.InvalidArgument, "digest has %d bytes, expected %d", len(request.Digest), sha256.Size)
	}
	response := &pb.FindPublicationResponse{}
	for _, record := range request.Shards {
		isPublished, isExcluded := s.searchHost(request, record)
		if isExcluded {
			response.ExcludedShards = append(response.ExcludedShards, record.Id)
		} else if isPublished || s.searchBackup(request, record) {
			return &pb.FindPublicationResponse{IsPublished: true}, nil
		}
	}
	return response, nil
}

// searchHost returns neither result unless the node runs the shard of record, or while the publication awaits its commit.
func (s publicationServer) searchHost(request *pb.FindPublicationRequest, record *pb.Shard) (isPublished, isExcluded bool) {
	b := s.node.findBuild(request.Build)
	if b == nil {
		return false, false
	}
	b.runLocked(func() {
		host := b.shards.findRunningHost(ids.Shard(record.Id))
		if host == nil || host.configuration.Generation < record.Active.GetGeneration() {
			return
		}
		isRecorded, isCommitted := host.shard.FindPublication(request.Digest)
		isPublished, isExcluded = isRecorded && isCommitted, !isRecorded
		if isRecorded && !isCommitted {
			host.writer.FlushEntries()
		}
	})
	return isPublished, isExcluded
}

// searchBackup reads the node's copy of the active log of record. One copy may lack committed records, so it excludes nothing.
func (s publicationServer) searchBackup(request *pb.FindPublicationRequest, record *pb.Shard) bool {
	backups := record.Active.GetBackups()
	index := slices.IndexFunc(backups, func(backup *pb.Peer) bool { return backup.Name == s.node.record.Peer.Name })
	if index < 0 {
		return false
	}
	image, entries, err := s.node.logs.ReadCopy(eventlog.ID{Build: request.Build, Shard: record.Id, Generation: record.Active.Generation}, backups[index])
	if err != nil {
		return false
	}
	isPublished, _ := shard.DecodePublication(ids.Shard(record.Id), image, entries, request.Digest)
	return isPublished
}
