package controller

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/net/identity"
)

// groupRevocationRole is the role of a pb.Revocation that names a group.
const groupRevocationRole = "group"

func (s *poolService) ShareBuild(ctx context.Context, request *pb.ShareBuildRequest) (*pb.ShareBuildResponse, error) {
	c := s.controller
	access, err := c.readBuild(ctx, request.Build)
	if err != nil {
		return nil, err
	}
	users := slices.Concat(request.AddedUsers, request.RemovedUsers)
	if len(users) == 0 {
		return &pb.ShareBuildResponse{SharedWith: access.record.SharedWith}, nil
	}
	if access.user.Role != identity.RoleAdministrator && access.user.Name != access.record.Owner {
		return nil, status.Errorf(codes.PermissionDenied, "only its owner %s or an administrator can share build b-%d", access.record.Owner, request.Build)
	}
	if err := checkShareNames(users); err != nil {
		return nil, err
	}
	auditRecord := newAuditRecord(access.user, "share", request.Build, fmt.Sprintf("added %v, removed %v", request.AddedUsers, request.RemovedUsers))
	command := &pb.PoolCommand{Kind: &pb.PoolCommand_ShareBuild{ShareBuild: request}}
	if err := c.applyRequest(ctx, fmt.Sprint("shares ", request.Build), auditRecord, command); err != nil {
		return nil, err
	}
	if len(request.RemovedUsers) > 0 {
		if err := c.waitForAccessChange(ctx); err != nil {
			return nil, err
		}
	}
	record, err := c.state.FindBuild(request.Build)
	return &pb.ShareBuildResponse{SharedWith: record.GetSharedWith(), UnknownNames: c.state.ListUnknownNames(request.AddedUsers)}, c.convertError(err)
}

// checkShareNames refuses names that no user or group can have.
func checkShareNames(names []string) error {
	if len(names) > limits.SharedUserCount {
		return status.Errorf(codes.InvalidArgument, "the request names %d users, and the limit is %d", len(names), limits.SharedUserCount)
	}
	for _, name := range names {
		if err := checkSubject(identity.RoleUser, strings.TrimPrefix(name, identity.GroupPrefix)); err != nil {
			return err
		}
	}
	return nil
}

func checkRevokedSubject(revocation *pb.Revocation) error {
	switch {
	case revocation.Role != groupRevocationRole:
		return checkSubject(identity.Role(revocation.Role), revocation.Name)
	case revocation.Serial != "":
		return status.Error(codes.InvalidArgument, "a group has no serial number; revoke that of one of its users")
	default:
		return checkSubject(identity.RoleUser, revocation.Name)
	}
}

// listShareNames is user.ListShareNames without the revoked groups.
func (c *controller) listShareNames(user identity.Identity) []string {
	names := user.ListShareNames()
	for _, revocation := range c.state.ListRevocations() {
		if revocation.Role == groupRevocationRole {
			names = slices.DeleteFunc(names, func(name string) bool { return name == identity.GroupPrefix+revocation.Name })
		}
	}
	return names
}

// recordNames makes user and its groups known to the pool.
func (c *controller) recordNames(ctx context.Context, user identity.Identity) error {
	names := c.state.ListUnknownNames(user.ListShareNames())
	if len(names) == 0 {
		return nil
	}
	_, err := c.applyClientCommand(ctx, &pb.PoolCommand{Kind: &pb.PoolCommand_AddKnownNames{AddKnownNames: &pb.NameList{Names: names}}})
	return err
}
