package controller

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/control/consensus"
	"allstop/internal/control/coordinator"
	"allstop/internal/net/identity"
	"allstop/internal/net/membership"
	"allstop/internal/net/transport"
)

// buildAccess is an authorized request on one build.
type buildAccess struct {
	user   identity.Identity
	record *pb.BuildRecord
	// coordinator is nil unless the build runs on this controller.
	coordinator *coordinator.Coordinator
}

// authenticateUser returns the caller, who must be a user or an administrator.
func authenticateUser(ctx context.Context) (identity.Identity, error) {
	return transport.RequireRole(ctx, identity.RoleUser, identity.RoleAdministrator)
}

// synchronizeFor checks that the caller has one of roles, and brings the state up to date.
func (c *controller) synchronizeFor(ctx context.Context, roles ...identity.Role) (identity.Identity, error) {
	caller, err := transport.RequireRole(ctx, roles...)
	if err != nil {
		return caller, err
	}
	return caller, c.SynchronizeState(ctx)
}

// synchronizeForUser is synchronizeFor a user or an administrator.
func (c *controller) synchronizeForUser(ctx context.Context) (identity.Identity, error) {
	user, err := c.synchronizeFor(ctx, identity.RoleUser, identity.RoleAdministrator)
	if err != nil {
		return user, err
	}
	return user, c.recordNames(ctx, user)
}

// readBuild authorizes the caller for the build, with a state that is current.
func (c *controller) readBuild(ctx context.Context, build ids.Build) (buildAccess, error) {
	user, err := c.synchronizeForUser(ctx)
	if err != nil {
		return buildAccess{}, err
	}
	return c.authorizeBuild(user, build)
}

// authorizeBuild authorizes user for the build, with the state that this controller has applied.
func (c *controller) authorizeBuild(user identity.Identity, build ids.Build) (buildAccess, error) {
	record, err := c.state.FindBuild(build)
	if err != nil {
		return buildAccess{}, c.convertError(err)
	}
	if membership.IsRevoked(c.state.ListRevocations(), user) {
		return buildAccess{}, status.Errorf(codes.PermissionDenied, "the credentials of %s have been revoked", user)
	}
	if !c.CanReadBuild(user, build) {
		return buildAccess{}, status.Errorf(codes.PermissionDenied, "build b-%d belongs to %s, who has not shared it with %s", build, record.Owner, user.Name)
	}
	access := buildAccess{user: user, record: record}
	if record.End == nil {
		access.coordinator = c.coordinators.findCoordinator(record)
	}
	return access, nil
}

// authorizeBuildUnderLease is authorizeBuild for a caller that has not synchronized the state. It fails with
// UNAVAILABLE if waitForAccessChange may have returned on another controller for a command that this one lacks.
func (c *controller) authorizeBuildUnderLease(user identity.Identity, build ids.Build) (buildAccess, error) {
	if err := c.CheckLease(); err != nil {
		return buildAccess{}, err
	}
	return c.authorizeBuild(user, build)
}

// CheckLease implements artifact.Access.
func (c *controller) CheckLease() error {
	if !c.raft.HasLease() {
		return c.convertError(consensus.ErrNotReady)
	}
	return nil
}

// waitForAccessLoss returns the reason once access is no longer granted, or nil when ctx ends.
// It needs no lease, because a controller that loses its quorum closes the connections of users.
func (c *controller) waitForAccessLoss(ctx context.Context, access buildAccess) error {
	for {
		reconciled := c.getReconciled()
		if _, err := c.authorizeBuild(access.user, access.record.Id); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		case <-reconciled:
		}
	}
}

// waitForAccessChange follows a command that takes access away. It returns once every other controller,
// including one that was just removed, has applied the command or lost its lease.
func (c *controller) waitForAccessChange(ctx context.Context) error {
	leaseCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(consensus.LeaseDuration, cancel).Stop()
	raftStatus, _ := c.raft.GetStatus()
	if len(raftStatus.Members) == 0 {
		return c.convertError(consensus.ErrStopped)
	}
	var group sync.WaitGroup
	for _, member := range raftStatus.Members {
		group.Go(func() {
			if member.Name != c.name && c.synchronizePeer(leaseCtx, member) != nil {
				<-leaseCtx.Done()
			}
		})
	}
	group.Wait()
	if elapsed := time.Since(raftStatus.LastRemovalTime); elapsed < consensus.LeaseDuration {
		wakeup.SleepFor(leaseCtx, consensus.LeaseDuration-elapsed)
	}
	return status.FromContextError(ctx.Err()).Err()
}

// routeBuild authorizes a request for the build's coordinator. It fails with UNAVAILABLE unless the
// build has ended, or is queued or runs here. In the last case it does not wait for Raft, which must
// stay off the path of a stop; nodes refuse the frames of a coordinator that has been replaced.
func (c *controller) routeBuild(ctx context.Context, build ids.Build) (buildAccess, error) {
	user, err := authenticateUser(ctx)
	if err != nil {
		return buildAccess{}, err
	}
	if access, _ := c.authorizeBuildUnderLease(user, build); access.coordinator != nil {
		return access, nil
	}
	access, err := c.readBuild(ctx, build)
	if err != nil {
		return access, err
	}
	if record := access.record; access.coordinator == nil && record.End == nil && (!record.Queued || record.Coordinator != c.name) {
		return access, status.Errorf(codes.Unavailable, "%s does not coordinate term %d of build b-%d, which is assigned to %s", c.name, record.Term, build, record.Coordinator)
	}
	return access, nil
}

// routeAdmittedBuild is routeBuild, but waits while the build is queued.
func (c *controller) routeAdmittedBuild(ctx context.Context, build ids.Build) (buildAccess, error) {
	for {
		access, err := c.routeBuild(ctx, build)
		if err != nil || !access.record.Queued {
			return access, err
		}
		if err := c.waitForChange(ctx, access.record); err != nil {
			return access, err
		}
	}
}

// waitForChange returns once record has been replaced or the controller has lost its quorum.
func (c *controller) waitForChange(ctx context.Context, record *pb.BuildRecord) error {
	for {
		reconciled := c.getReconciled()
		if current, _ := c.state.FindBuild(record.Id); current != record || c.checkReady() != nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return status.FromContextError(ctx.Err()).Err()
		case <-reconciled:
		}
	}
}

// authorizeStream wraps send, so that a stream ends when the build is no longer shared with its user.
func authorizeStream[Message any](c *controller, access buildAccess, send func(Message) error) func(Message) error {
	return func(message Message) error {
		if _, err := c.authorizeBuildUnderLease(access.user, access.record.Id); err != nil {
			return err
		}
		return send(message)
	}
}
