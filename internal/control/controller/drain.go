package controller

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/identity"
	"allstop/internal/net/transport"
)

// drainCheckTimeout bounds the wait for a draining node's answer, without which it does not count as drained.
const drainCheckTimeout = 5 * time.Second

func (s *administrationService) GetDrainProgress(ctx context.Context, request *pb.DrainProgressRequest) (*pb.DrainNodeResponse, error) {
	if _, err := s.controller.synchronizeFor(ctx, identity.RoleAdministrator); err != nil {
		return nil, err
	}
	if !s.findNode(request.Node).GetRecord().GetDraining() {
		return nil, status.Errorf(codes.FailedPrecondition, "node %q is no longer draining: it was returned to service or removed", request.Node)
	}
	return s.controller.checkDrainProgress(ctx, request.Node), nil
}

// checkDrainProgress asks the node itself, and only after its last shard has left, so that the answer covers every output that a build has accepted.
// A dead node is never drained: it may be alive behind a partition, and have the last copy of an artifact.
func (c *controller) checkDrainProgress(ctx context.Context, name ids.Node) *pb.DrainNodeResponse {
	if builds := c.state.ListBuildsOnNode(name); len(builds) > 0 {
		return &pb.DrainNodeResponse{Builds: builds}
	}
	ctx, cancel := context.WithTimeout(ctx, drainCheckTimeout)
	defer cancel()
	isDrained, err := c.artifacts.CheckDrained(ctx, name)
	builds := c.state.ListBuildsOnNode(name)
	return &pb.DrainNodeResponse{Builds: builds, Drained: isDrained && len(builds) == 0, IsDead: errors.Is(err, transport.ErrNodeDead)}
}
