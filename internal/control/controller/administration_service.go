package controller

import (
	"context"
	"errors"
	"regexp"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/control/consensus"
	"allstop/internal/net/identity"
	"allstop/internal/net/membership"
	"allstop/internal/net/transport"
)

// memberChangeTimeout bounds the time in which a new controller must catch up.
const memberChangeTimeout = time.Minute

// serialPattern matches identity.Identity.Serial or nothing. Another spelling would revoke no credential.
var serialPattern = regexp.MustCompile(`^([1-9a-f][0-9a-f]{0,39})?$`)

// administrationService serves the requests of administrators.
type administrationService struct {
	pb.UnsafeAdministrationServiceServer
	controller *controller
}

func (s *administrationService) DrainNode(ctx context.Context, request *pb.DrainNodeRequest) (*pb.DrainNodeResponse, error) {
	c := s.controller
	user, err := c.synchronizeFor(ctx, identity.RoleAdministrator)
	if err != nil {
		return nil, err
	}
	// A request that changes nothing is applied too, so that a delayed earlier one cannot follow it.
	var auditRecord *pb.AuditRecord
	if node := s.findNode(request.Node); node == nil || (node.Record.Router || c.state.IsDrainedByAdministrator(request.Node)) != request.Draining {
		action := "drain"
		if !request.Draining {
			action = "undrain"
		}
		auditRecord = newAuditRecord(user, action, 0, string(request.Node))
	}
	command := &pb.PoolCommand{Kind: &pb.PoolCommand_DrainNode{DrainNode: request}}
	if err := c.applyRequest(ctx, formatNodeSubject(request.Node), auditRecord, command); err != nil {
		return nil, err
	}
	if !request.Draining {
		return &pb.DrainNodeResponse{}, nil
	}
	return c.checkDrainProgress(ctx, request.Node), nil
}

func (s *administrationService) findNode(name ids.Node) *pb.NodeStatus {
	nodes := s.controller.ListNodes()
	if index := slices.IndexFunc(nodes, func(node *pb.NodeStatus) bool { return node.Record.Peer.Name == name }); index >= 0 {
		return nodes[index]
	}
	return nil
}

func (s *administrationService) RemoveNode(ctx context.Context, request *pb.RemoveNodeRequest) (*pb.Empty, error) {
	c := s.controller
	user, err := c.synchronizeFor(ctx, identity.RoleAdministrator)
	if err != nil {
		return nil, err
	}
	if c.registry.HasSession(request.Node) {
		return nil, status.Errorf(codes.FailedPrecondition, "node %q is connected and would register again; drain it, then stop its agent", request.Node)
	}
	auditRecord := newAuditRecord(user, "remove node", 0, string(request.Node))
	isDead := slices.ContainsFunc(c.registry.ListPoolNodes(), func(node *pb.NodeStatus) bool {
		return node.Record.Peer.Name == request.Node && node.Health == pb.NodeHealth_NODE_HEALTH_DEAD
	})
	command := &pb.PoolCommand{Kind: &pb.PoolCommand_RemoveNode{RemoveNode: request}, IsNodeDead: isDead}
	err = c.applyRequest(ctx, formatNodeSubject(request.Node), auditRecord, command)
	return &pb.Empty{}, err
}

func (s *administrationService) RevokeCredential(ctx context.Context, request *pb.Revocation) (*pb.Empty, error) {
	c := s.controller
	user, err := c.synchronizeFor(ctx, identity.RoleAdministrator)
	if err != nil {
		return nil, err
	}
	if err := checkRevokedSubject(request); err != nil {
		return nil, err
	}
	if !serialPattern.MatchString(request.Serial) {
		return nil, status.Errorf(codes.InvalidArgument, "serial number %q is invalid: expected up to 40 lowercase hexadecimal digits without leading zeros", request.Serial)
	}
	if membership.IsRevoked([]*pb.Revocation{request}, user) {
		return nil, status.Errorf(codes.FailedPrecondition, "%s cannot revoke the credential of this request; use another administrator's", user)
	}
	raftStatus, _ := c.raft.GetStatus()
	if _, isMember := raftStatus.FindMember(request.Name); isMember && request.Role == string(identity.RoleController) && request.Serial == "" {
		return nil, status.Errorf(codes.FailedPrecondition, "controller %s is a member of the pool; remove it first, or revoke one serial number", request.Name)
	}
	auditRecord := newAuditRecord(user, "revoke", 0, strings.TrimSpace(request.Role+" "+request.Name+" "+request.Serial))
	err = c.applyRequest(ctx, "revocation "+auditRecord.Detail, auditRecord, &pb.PoolCommand{Kind: &pb.PoolCommand_Revoke{Revoke: request}})
	if err != nil {
		return nil, err
	}
	return &pb.Empty{}, c.waitForAccessChange(ctx)
}

func (s *administrationService) AddController(ctx context.Context, request *pb.AddControllerRequest) (*pb.ControllerList, error) {
	c := s.controller
	user, err := c.synchronizeFor(ctx, identity.RoleAdministrator)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(identity.ValidateSubject(identity.RoleController, request.Name), transport.CheckDialAddress(request.Address)); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	raftStatus, _ := c.raft.GetStatus()
	if member, found := raftStatus.FindMember(request.Name); found && member.Address != request.Address {
		if err := c.probePeer(ctx, consensus.Member{Name: request.Name, Address: request.Address}); err != nil {
			return nil, status.Errorf(codes.FailedPrecondition, "the pool already has a controller %s at %s, and it does not answer at %s: %s",
				request.Name, member.Address, request.Address, status.Convert(err).Message())
		}
	}
	if err := c.checkZoneOfAddition(ctx, consensus.Member{Name: request.Name, Address: request.Address}); err != nil {
		return nil, err
	}
	err = c.changeMember(ctx, request.Name, newAuditRecord(user, "add controller", 0, request.Name+" "+request.Address), func(isObsolete func() bool) (bool, error) {
		ctx, cancel := context.WithTimeout(ctx, memberChangeTimeout)
		defer cancel()
		err := c.raft.AddMember(ctx, request.Name, request.Address, isObsolete)
		if errors.Is(err, context.DeadlineExceeded) {
			// The controller stays a learner, so this is no refusal.
			return false, status.Errorf(codes.DeadlineExceeded, "controller %s at %s has not caught up within %v, and does not vote; check its log, then add it again or remove it",
				request.Name, request.Address, memberChangeTimeout)
		}
		return isRefusedChange(err), c.convertError(err)
	})
	return c.listControllers(), err
}

func (s *administrationService) RemoveController(ctx context.Context, request *pb.RemoveControllerRequest) (*pb.ControllerList, error) {
	c := s.controller
	user, err := c.synchronizeFor(ctx, identity.RoleAdministrator)
	if err != nil {
		return nil, err
	}
	err = c.changeMember(ctx, request.Name, newAuditRecord(user, "remove controller", 0, request.Name), func(isObsolete func() bool) (bool, error) {
		ctx, cancel := context.WithTimeout(ctx, writeTimeout)
		defer cancel()
		err := c.raft.RemoveMember(ctx, request.Name, isObsolete)
		return isRefusedChange(err), c.convertError(err)
	})
	return c.listControllers(), err
}
