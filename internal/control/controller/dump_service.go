package controller

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/pb"
)

// dumpService gives those who may debug a build the recordings of its threads.
type dumpService struct {
	pb.UnsafeDumpServiceServer
	controller *controller
}

func (s *dumpService) GetNodeDump(ctx context.Context, request *pb.GetNodeDumpRequest) (*pb.StoredPart, error) {
	access, err := requireRunning(s.controller.routeBuild(ctx, request.Build))
	if err != nil {
		return nil, err
	}
	return access.server.GetNodeDump(ctx, access.user.Name, request)
}

func (s *dumpService) GetFailureCut(ctx context.Context, request *pb.BuildRequest) (*pb.ArtifactRef, error) {
	access, err := s.controller.readBuild(ctx, request.Build)
	switch end := access.record.GetEnd(); {
	case err != nil:
		return nil, err
	case end == nil:
		return nil, status.Errorf(codes.FailedPrecondition, "build b-%d has not ended", request.Build)
	case end.State == pb.BuildState_BUILD_STATE_SUCCEEDED && end.FailureCut == nil:
		_, err = requireRunning(access, nil)
		return nil, status.Errorf(codes.FailedPrecondition, "%s, and only a failed or cancelled build keeps its threads", status.Convert(err).Message())
	case end.FailureCut == nil:
		return nil, status.Errorf(codes.FailedPrecondition,
			"build b-%d has ended without a cut of its threads: it had not started, or the pool could not store one or had an earlier version", request.Build)
	default:
		if err := s.controller.auditAccess(ctx, access, "open failure", ""); err != nil {
			return nil, err
		}
		return end.FailureCut, nil
	}
}
