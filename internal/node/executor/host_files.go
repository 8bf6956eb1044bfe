package executor

import (
	"context"

	"allstop/internal/identity"
	"allstop/internal/pb"
	"allstop/internal/transport"
	"allstop/internal/view"
)

// HostFileService implements pb.HostFileServiceServer on a node.
type HostFileService struct {
	pb.UnimplementedHostFileServiceServer
	Shared *Shared
}

// FindReplacedFiles implements pb.HostFileServiceServer.
func (s HostFileService) FindReplacedFiles(ctx context.Context, request *pb.HostFileList) (*pb.HostFileList, error) {
	if _, err := transport.RequireRole(ctx, identity.RoleController); err != nil {
		return nil, err
	}
	replaced, err := view.NewStore(view.Config{Sandbox: s.Shared.sandbox, HostFiles: &s.Shared.hostFiles}).FindReplacedFiles(request.Files)
	return &pb.HostFileList{Files: replaced}, err
}
