package controller

import (
	"context"
	"time"

	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/net/identity"
	"allstop/internal/net/transport"
)

const zoneInterval = time.Second

// monitorPeerZones runs until ctx ends. A controller can restart with another zone.
func (c *controller) monitorPeerZones(ctx context.Context) {
	for wakeup.SleepFor(ctx, zoneInterval) {
		for name, response := range callPeers(ctx, c, func(ctx context.Context, _ string, client pb.ControllerServiceClient) (*pb.ControllerZone, error) {
			return client.GetZone(ctx, &pb.Empty{})
		}) {
			c.peerZones.Store(name, response.Zone)
		}
	}
}

// getZone returns "" if the controller name has no zone, or has not answered yet.
func (c *controller) getZone(name string) string {
	if name == c.name {
		return c.config.Zone
	}
	zone, _ := c.peerZones.LoadOrStore(name, "")
	return zone.(string)
}

func (s *controllerService) GetZone(ctx context.Context, _ *pb.Empty) (*pb.ControllerZone, error) {
	if _, err := transport.RequireRole(ctx, identity.RoleController); err != nil {
		return nil, err
	}
	return &pb.ControllerZone{Zone: s.controller.config.Zone}, nil
}
