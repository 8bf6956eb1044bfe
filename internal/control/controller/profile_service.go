package controller

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/goprofile"
	"allstop/internal/net/identity"
	"allstop/internal/net/transport"
)

// profileTransferTimeout bounds the time that a profile takes beyond its recording.
const profileTransferTimeout = time.Minute

// profileGateway forwards administrators' requests for profiles, so that they need not reach nodes.
type profileGateway struct {
	pb.UnsafeProfileGatewayServiceServer
	controller *controller
}

func registerProfileServices(server *transport.Server, c *controller) {
	goprofile.RegisterService(server)
	pb.RegisterProfileGatewayServiceServer(server.GetRegistrar(), &profileGateway{controller: c})
}

func (g *profileGateway) ProfileMember(request *pb.MemberProfileRequest, stream grpc.ServerStreamingServer[pb.ProfileChunk]) error {
	user, err := g.controller.synchronizeFor(stream.Context(), identity.RoleAdministrator)
	if err != nil {
		return err
	}
	if err := goprofile.CheckRequest(request.Profile); err != nil {
		return err
	}
	target, err := g.findMember(request.Member, identity.Role(request.Role))
	if err != nil {
		return err
	}
	if err := g.controller.saveAuditRecord(stream.Context(), newAuditRecord(user, "profile", 0, fmt.Sprintf("%s %s %s", target.Role, target.Name, request.Profile.Kind))); err != nil {
		return err
	}
	if err = g.forwardProfile(target, request.Profile, stream); err == nil {
		return nil
	}
	// A client takes UNAVAILABLE for a failure of this controller, and would repeat the request.
	code := codes.Aborted
	if status.Code(err) == codes.FailedPrecondition {
		code = codes.FailedPrecondition
	}
	return status.Errorf(code, "cannot profile %s %s: %s", target.Role, target.Name, status.Convert(err).Message())
}

// findMember searches both roles if role is empty.
func (g *profileGateway) findMember(name string, role identity.Role) (transport.Target, error) {
	var targets []transport.Target
	raftStatus, _ := g.controller.raft.GetStatus()
	if member, found := raftStatus.FindMember(name); found {
		targets = append(targets, transport.Target{Address: member.Address, Role: identity.RoleController, Name: name})
	}
	for _, node := range g.controller.ListNodes() {
		if peer := node.Record.Peer; peer.Name == ids.Node(name) {
			targets = append(targets, transport.Target{Address: peer.Address, Role: identity.RoleNode, Name: name})
		}
	}
	targets = slices.DeleteFunc(targets, func(target transport.Target) bool { return role != "" && target.Role != role })
	switch len(targets) {
	case 0:
		return transport.Target{}, status.Errorf(codes.NotFound, "the pool has no %s %q", cmp.Or(role, "member"), name)
	case 1:
		return targets[0], nil
	default:
		return transport.Target{}, status.Errorf(codes.InvalidArgument, "a node and a controller are both named %q; choose one with --role", name)
	}
}

func (g *profileGateway) forwardProfile(target transport.Target, request *pb.ProfileRequest, output grpc.ServerStreamingServer[pb.ProfileChunk]) error {
	ctx, cancel := context.WithTimeout(output.Context(), time.Duration(request.Seconds)*time.Second+profileTransferTimeout)
	defer cancel()
	connection, err := g.controller.dialer.GetConnection(target)
	if err != nil {
		return err
	}
	input, err := pb.NewProfileServiceClient(connection).RecordProfile(ctx, request)
	if err != nil {
		return err
	}
	return transport.ForwardStream(input.Recv, output.Send)
}
