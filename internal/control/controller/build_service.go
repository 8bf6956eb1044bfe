package controller

import (
	"context"

	"google.golang.org/grpc"

	"allstop/internal/base/pb"
	"allstop/internal/control/coordinator"
)

// buildService passes requests to the coordinator, and answers from the record for a build that has none.
type buildService struct {
	pb.UnsafeBuildServiceServer
	controller *controller
}

func (s *buildService) WatchBuild(request *pb.WatchBuildRequest, stream grpc.ServerStreamingServer[pb.BuildProgress]) error {
	c := s.controller
	ctx, cancel := context.WithCancelCause(stream.Context())
	defer cancel(nil)
	access, err := c.routeBuild(ctx, request.Build)
	if err != nil {
		return err
	}
	// A build can be silent for any time. The revocation of a serial number closes the connection instead,
	// so that a client with a renewed certificate repeats the call.
	accessByName := access
	accessByName.user.Serial = ""
	go func() { cancel(c.waitForAccessLoss(ctx, accessByName)) }()
	err = s.sendProgress(ctx, access, request, stream)
	if err != nil && ctx.Err() != nil && stream.Context().Err() == nil {
		return context.Cause(ctx)
	}
	return err
}

// sendProgress serves WatchBuild until ctx ends.
func (s *buildService) sendProgress(ctx context.Context, access buildAccess, request *pb.WatchBuildRequest, stream grpc.ServerStreamingServer[pb.BuildProgress]) (err error) {
	c := s.controller
	send := authorizeStream(c, access, func(progress *pb.BuildProgress) error {
		if progress.Status != nil {
			progress = &pb.BuildProgress{Lines: progress.Lines, Spans: progress.Spans, Status: c.addCoordinatorAddress(progress.Status)}
		}
		return stream.Send(progress)
	})
	isClient := request.IsClient && access.user.Name == access.record.Owner
	if access.record.Queued {
		if isClient {
			defer c.trackQueuedClient(ctx, access.record)()
		}
		if err := send(&pb.BuildProgress{Status: c.describeBuild(access.record)}); err != nil || !request.Follow {
			return err
		}
		if access, err = c.routeAdmittedBuild(ctx, request.Build); err != nil {
			return err
		}
	}
	if access.record.End != nil {
		if request.Follow {
			if err := c.waitForLastCoordinator(ctx, access.record); err != nil {
				return err
			}
		}
		return coordinator.WatchEndedBuild(ctx, access.record, c.artifacts, request, send)
	}
	if isClient {
		defer access.coordinator.TrackClientConnection(ctx)()
	}
	return access.coordinator.WatchBuild(ctx, request, send)
}

func (s *buildService) GetTrace(request *pb.BuildRequest, stream grpc.ServerStreamingServer[pb.TraceSegment]) error {
	c, ctx := s.controller, stream.Context()
	access, err := c.routeBuild(ctx, request.Build)
	if err != nil {
		return err
	}
	send := authorizeStream(c, access, stream.Send)
	if access.coordinator == nil {
		return coordinator.SendSavedTrace(ctx, access.record, c.artifacts, send)
	}
	return access.coordinator.SendTrace(ctx, send)
}

func (s *buildService) KillBuild(ctx context.Context, request *pb.BuildRequest) (*pb.BuildStatus, error) {
	c := s.controller
	access, err := c.routeBuild(ctx, request.Build)
	if err != nil {
		return nil, err
	}
	if access.record.End == nil {
		if err := c.auditAccess(ctx, access, "kill", ""); err != nil {
			return nil, err
		}
	}
	if access.record.Queued {
		cancellation := &pb.QueuedBuildCancellation{Build: request.Build, User: access.user.Name}
		if _, err := c.applyClientCommand(ctx, &pb.PoolCommand{Kind: &pb.PoolCommand_CancelQueuedBuild{CancelQueuedBuild: cancellation}}); err != nil {
			return nil, err
		}
		// The build has either ended or left the queue.
		if access, err = c.routeBuild(ctx, request.Build); err != nil {
			return nil, err
		}
	}
	if access.record.End != nil {
		return c.describeBuild(access.record), c.waitForLastCoordinator(ctx, access.record)
	}
	reason := "killed by " + access.user.Name
	if request.HasClientExited {
		reason += ", whose client has exited"
	}
	return access.coordinator.KillBuild(ctx, reason)
}
