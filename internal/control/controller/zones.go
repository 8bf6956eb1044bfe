package controller

import (
	"context"
	"errors"
	"maps"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/control/consensus"
	"allstop/internal/net/identity"
	"allstop/internal/net/membership"
	"allstop/internal/net/transport"
)

// zoneInterval separates the requests for the zone of a controller that is being added.
const zoneInterval = time.Second

// listVoterZones returns the zone of each voter, by name.
func (c *controller) listVoterZones() map[string]string {
	raftStatus, _ := c.raft.GetStatus()
	return raftStatus.ListVoterZones()
}

// checkZoneOfAddition asks added for its zone, if the pool has enough zones for its controllers. That refuses most
// wrong additions before the controller gets a copy of the state.
func (c *controller) checkZoneOfAddition(ctx context.Context, added consensus.Member) error {
	before := c.listVoterZones()
	if _, isVoter := before[added.Name]; isVoter || !membership.HasZonesForControllers(c.ListNodes()) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, memberChangeTimeout)
	defer cancel()
	client, err := c.getPeerClient(added)
	if err != nil {
		return err
	}
	response, err := client.GetZone(ctx, &pb.Empty{})
	for err != nil && wakeup.SleepFor(ctx, zoneInterval) {
		response, err = client.GetZone(ctx, &pb.Empty{})
	}
	if err != nil {
		return status.Errorf(codes.DeadlineExceeded, "controller %s at %s has not reported its zone within %v, and does not vote: %s",
			added.Name, added.Address, memberChangeTimeout, status.Convert(err).Message())
	}
	after := maps.Clone(before)
	after[added.Name] = response.Zone
	if err := c.checkVoterZones(before, after); err != nil {
		return status.Error(codes.FailedPrecondition, err.Error())
	}
	return nil
}

// checkVoterZones accepts any change unless the pool has enough zones for its controllers.
func (c *controller) checkVoterZones(before, after map[string]string) error {
	if !membership.HasZonesForControllers(c.ListNodes()) {
		return nil
	}
	return membership.CheckControllerZones(before, after)
}

// isRefusedChange reports whether err, from a change of the members, has left them as they were.
func isRefusedChange(err error) bool {
	_, isRefused := errors.AsType[consensus.RefusedChangeError](err)
	return isRefused || errors.Is(err, consensus.ErrUnsafeChange)
}

func (s *controllerService) GetZone(ctx context.Context, _ *pb.Empty) (*pb.ControllerZone, error) {
	if _, err := transport.RequireRole(ctx, identity.RoleController); err != nil {
		return nil, err
	}
	return &pb.ControllerZone{Zone: s.controller.config.Zone}, nil
}
