package controller

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/pb"
	"allstop/internal/control/coordinator"
)

// clientAgentService admits the process that has submitted a build as its client agent.
type clientAgentService struct {
	pb.UnsafeClientAgentServiceServer
	controller *controller
}

func (s *clientAgentService) JoinBuild(stream grpc.BidiStreamingServer[pb.ClientFrameBatch, pb.ControllerFrameBatch]) error {
	if _, err := authenticateUser(stream.Context()); err != nil {
		return err
	}
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	hello := first.Hello
	access, err := s.controller.routeBuild(stream.Context(), hello.GetBuild())
	if err != nil {
		return err
	}
	record, digest := access.record, sha256.Sum256(hello.GetKey())
	if access.user.Name != record.Owner || subtle.ConstantTimeCompare(digest[:], record.Options.GetClientKeyDigest()) != 1 {
		return status.Errorf(codes.PermissionDenied, "only the process that submitted build b-%d can be its client agent", record.Id)
	}
	if record.Queued {
		if hello.GetIsControl() {
			defer s.controller.trackQueuedClient(stream.Context(), record)()
		}
		if access, err = s.controller.routeAdmittedBuild(stream.Context(), record.Id); err != nil {
			return err
		}
		record = access.record
	}
	if coordinator.IsClientLoss(record.End) {
		// The client may then finish its work alone, as if it had stayed cut off.
		return status.Error(codes.FailedPrecondition, record.End.Error)
	}
	if record.End != nil {
		end := &pb.ControllerFrame{Build: record.Id, Term: record.Term, Kind: &pb.ControllerFrame_End{End: true}}
		return stream.Send(&pb.ControllerFrameBatch{Frames: []*pb.ControllerFrame{end}})
	}
	return access.coordinator.ServeClient(stream, hello.GetIsControl())
}

func (s *clientAgentService) ReportSuspension(ctx context.Context, request *pb.BuildRequest) (*pb.Empty, error) {
	access, err := s.controller.routeBuild(ctx, request.Build)
	switch {
	case err != nil:
		return nil, err
	case access.record.End != nil:
		return nil, status.Errorf(codes.FailedPrecondition, "build b-%d has ended", access.record.Id)
	case access.record.Queued:
		s.controller.recordQueuedSuspension(access)
	default:
		access.coordinator.RecordSuspension(access.user.Name)
	}
	return &pb.Empty{}, nil
}
