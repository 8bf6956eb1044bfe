package localcluster

import (
	"context"
	"slices"

	"allstop/internal/base/pb"
	"allstop/internal/net/identity"
	"allstop/internal/net/membership"
	"allstop/internal/net/transport"
)

// omitExcluded returns the members that the startup still waits for.
func (s *startup) omitExcluded(members []*member) []*member {
	return slices.DeleteFunc(slices.Clone(members), func(m *member) bool { return s.excluded[m.name] })
}

// isExcludedFromPool reports whether a controller with a quorum says that m is revoked, or a controller that has been removed.
func (s *startup) isExcludedFromPool(ctx context.Context, m *member) bool {
	credentials, err := identity.LoadCredentials(m.getCredentialsPath())
	if err != nil {
		return false
	}
	controllers, _ := groupByState(s.cluster.listControllers()) // advanceStartup reports an error.
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	for _, controller := range controllers[stateRunning] {
		connection, err := s.dialer.GetConnection(transport.Target{Address: controller.address, Role: controller.role, Name: controller.name})
		if err != nil || controller.name == m.name {
			continue
		}
		service := pb.NewPoolServiceClient(connection)
		list, err := service.ListControllers(ctx, &pb.Empty{})
		if err != nil {
			continue
		}
		revoked, _ := service.ListRevokedControllers(ctx, &pb.Empty{}) // The caller asks again after a failure.
		isListed := slices.ContainsFunc(list.Controllers, func(status *pb.ControllerStatus) bool { return status.Name == m.name })
		return m.role == identity.RoleController && !isListed || membership.IsRevoked(revoked.GetRevocations(), credentials.GetIdentity())
	}
	return false
}
