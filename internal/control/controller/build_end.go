package controller

import (
	"context"

	"google.golang.org/grpc/status"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/control/coordinator"
	"allstop/internal/net/identity"
	"allstop/internal/net/transport"
)

// A build's end is in Raft before its coordinator has the commands killed. A request that reports the end as final
// therefore waits for that coordinator, on whichever controller it runs.

// waitForLastCoordinator returns once the commands of the ended build are dead, as far as its coordinator can confirm
// that. If the coordinator has failed, each node kills them when it sees the end in its pool view.
func (c *controller) waitForLastCoordinator(ctx context.Context, record *pb.BuildRecord) error {
	if record.Coordinator == c.name {
		c.waitForLocalCoordinator(ctx, record.Id)
	} else {
		raftStatus, _ := c.raft.GetStatus()
		callCtx, cancel := context.WithTimeout(ctx, coordinator.EndTimeout+peerCallTimeout)
		defer cancel()
		if member, _ := raftStatus.FindMember(record.Coordinator); member.Ready {
			if connection, err := c.dialer.GetConnection(transport.Target{Address: member.Address, Role: identity.RoleController, Name: member.Name}); err == nil {
				// An error means that the coordinator has failed.
				_, _ = pb.NewControllerServiceClient(connection).WaitForCoordinator(callCtx, &pb.BuildRequest{Build: record.Id})
			}
		}
	}
	return status.FromContextError(ctx.Err()).Err()
}

func (c *controller) waitForLocalCoordinator(ctx context.Context, build ids.Build) {
	if term := (*c.coordinators.terms.Load())[build]; term != nil && term.coordinator != nil {
		select {
		case <-term.coordinator.Done():
		case <-ctx.Done():
		}
	}
}

func (s *controllerService) WaitForCoordinator(ctx context.Context, request *pb.BuildRequest) (*pb.Empty, error) {
	if _, err := transport.RequireRole(ctx, identity.RoleController); err != nil {
		return nil, err
	}
	s.controller.waitForLocalCoordinator(ctx, request.Build)
	return &pb.Empty{}, nil
}
