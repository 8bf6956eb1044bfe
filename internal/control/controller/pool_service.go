package controller

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"allstop/internal/base/limits"
	"allstop/internal/base/pages"
	"allstop/internal/base/pb"
	"allstop/internal/base/poolhistory"
	"allstop/internal/control/coordinator"
	"allstop/internal/control/poolstate"
	"allstop/internal/net/identity"
	"allstop/internal/net/membership"
	"allstop/internal/net/transport"
)

// poolService serves the requests of users that need no coordinator.
type poolService struct {
	pb.UnsafePoolServiceServer
	controller *controller
	lastCheck  nodeCheckResult
}

func (s *poolService) SubmitBuild(ctx context.Context, request *pb.SubmitBuildRequest) (*pb.BuildStatus, error) {
	c := s.controller
	user, err := c.synchronizeForUser(ctx)
	if err != nil {
		return nil, err
	}
	// The stamp refuses a delayed copy of this submission, even once its build has expired.
	stamped := poolstate.NewStampedRequest(c.state.NewRequestStamp(), "upload "+user.Name+" "+request.UploadId)
	if record := s.findSubmittedBuild(user, request.UploadId); record != nil {
		return c.describeBuild(record), nil
	}
	if err := s.checkSubmission(ctx, user, request); err != nil {
		return nil, s.releaseRefusedUpload(ctx, user, request, err)
	}
	request.Program.Owner = user.Name
	var maxTotalProgramSize uint64
	if proto.Size(request) > limits.SmallProgramSize {
		maxTotalProgramSize = limits.TotalProgramSize
	}
	raftStatus, _ := c.raft.GetStatus()
	auditRecord := newAuditRecord(user, "submit", 0, poolstate.FormatBuildName(request.Program))
	if names := request.Options.GetSharedWith(); len(names) > 0 {
		auditRecord.Detail += fmt.Sprint(", shared with ", names)
	}
	result, err := c.applyAuditedCommand(ctx, auditRecord, &pb.PoolCommand{Request: stamped, Kind: &pb.PoolCommand_SubmitBuild{SubmitBuild: &pb.BuildSubmission{
		Owner:               user.Name,
		Request:             request,
		Controllers:         c.listCoordinatorCandidates(raftStatus),
		MaxRunningBuilds:    uint32(c.config.MaxRunningBuilds),
		MaxTotalProgramSize: maxTotalProgramSize,
		HasFairAdmission:    true,
	}}})
	record := cmp.Or(result.Record, s.findSubmittedBuild(user, request.UploadId))
	if record == nil {
		return nil, s.releaseRefusedUpload(ctx, user, request, err)
	}
	buildStatus := c.describeBuild(record)
	buildStatus.UnknownNames = c.state.ListUnknownNames(record.SharedWith)
	return buildStatus, nil
}

// releaseRefusedUpload returns cause. If that is a refusal, which no client repeats, it first ends the reservation of request, and so its pins.
func (s *poolService) releaseRefusedUpload(ctx context.Context, user identity.Identity, request *pb.SubmitBuildRequest, cause error) error {
	build, isReserved := s.controller.state.FindReservation(user.Name, request.UploadId)
	if code := status.Code(cause); isReserved && (code == codes.ResourceExhausted || code == codes.InvalidArgument) {
		command := &pb.PoolCommand{Kind: &pb.PoolCommand_ExpireBuilds{ExpireBuilds: &pb.BuildExpiry{RefusedBuild: uint64(build)}}}
		_, _ = s.controller.applyClientCommand(context.WithoutCancel(ctx), command) // After a failure, reservationTimeout ends it.
	}
	return cause
}

func (s *poolService) findSubmittedBuild(user identity.Identity, uploadID string) *pb.BuildRecord {
	build, _ := s.controller.state.FindReservation(user.Name, uploadID)
	record, _ := s.controller.state.FindBuild(build)
	return record
}

func (s *poolService) checkSubmission(ctx context.Context, user identity.Identity, request *pb.SubmitBuildRequest) error {
	if err := checkUploadID(request.UploadId); err != nil {
		return err
	}
	if err := checkShareNames(request.Options.GetSharedWith()); err != nil {
		return err
	}
	if len(request.Program.GetModules()) == 0 {
		return status.Error(codes.InvalidArgument, "the program has no modules")
	}
	if size := proto.Size(request); size > limits.SubmissionSize {
		return status.Errorf(codes.InvalidArgument, "the program and its parameters have %d bytes, and the limit is %d", size, limits.SubmissionSize)
	}
	build, found := s.controller.state.FindReservation(user.Name, request.UploadId)
	switch {
	case request.Program.Workspace == nil && found:
		return nil
	case request.Program.Workspace == nil:
		return s.controller.checkNewBuild(ctx, user)
	case !found:
		return status.Errorf(codes.FailedPrecondition, "upload %q of the workspace is unknown or has expired; run the build again", request.UploadId)
	}
	return s.controller.artifacts.CheckWorkspace(ctx, build, request.Program.Workspace)
}

func (s *poolService) GetBuild(ctx context.Context, request *pb.BuildRequest) (*pb.BuildStatus, error) {
	access, err := s.controller.readBuild(ctx, request.Build)
	if err != nil {
		return nil, err
	}
	return s.controller.describeBuilds(ctx, access.record)[0], nil
}

func (s *poolService) LocateBuild(ctx context.Context, request *pb.BuildRequest) (*pb.BuildStatus, error) {
	c := s.controller
	user, err := authenticateUser(ctx)
	if err != nil {
		return nil, err
	}
	defer c.setPoolIDTrailer(ctx)
	access, err := c.authorizeBuildUnderLease(user, request.Build)
	if err != nil || !isRunning(access.record) || !c.hasMajorityContact() {
		if access, err = c.readBuild(ctx, request.Build); err != nil {
			return nil, err
		}
	}
	return c.addCoordinatorAddress(coordinator.DescribeBuild(access.record)), nil
}

// setPoolIDTrailer uses the trailer because an error response must carry the pool id too. The id is 0 before the first marker.
func (c *controller) setPoolIDTrailer(ctx context.Context) {
	poolID := poolhistory.GetPoolID(c.state.GetHistory())
	_ = grpc.SetTrailer(ctx, metadata.Pairs(transport.PoolIDKey, strconv.FormatUint(poolID, 16))) // It fails only if the call has ended.
}

func (s *poolService) ListBuilds(_ *pb.Empty, stream grpc.ServerStreamingServer[pb.BuildList]) error {
	c, ctx := s.controller, stream.Context()
	user, err := c.synchronizeForUser(ctx)
	if err != nil {
		return err
	}
	statuses := c.describeBuilds(ctx, c.state.ListBuilds()...)
	for _, buildStatus := range statuses {
		canRead := c.CanReadBuild(user, buildStatus.Build)
		if end := buildStatus.End; end != nil {
			buildStatus.End = &pb.BuildEnd{State: end.State, EndTimeUnixMs: end.EndTimeUnixMs, ThreadCount: end.ThreadCount, DroppedMessageCount: end.DroppedMessageCount}
			if canRead {
				buildStatus.End.Error = end.Error
			}
		}
	}
	for _, page := range pages.SplitList(statuses) {
		if err := stream.Send(&pb.BuildList{Builds: page}); err != nil {
			return err
		}
	}
	return nil
}

func (s *poolService) ListNodes(ctx context.Context, _ *pb.Empty) (*pb.NodeList, error) {
	if _, err := s.controller.synchronizeForUser(ctx); err != nil {
		return nil, err
	}
	nodes := s.controller.describeNodes(ctx)
	tolerance := membership.ComputeTolerance(nodes, s.controller.listControllers().Controllers)
	if err := s.controller.findWaitingRouter(); err != nil {
		tolerance.ZoneProblem = err.Error()
	}
	return &pb.NodeList{Nodes: nodes, Tolerance: tolerance}, nil
}

func (s *poolService) GetActivity(ctx context.Context, _ *pb.Empty) (*pb.PoolActivity, error) {
	c := s.controller
	if _, err := c.synchronizeForUser(ctx); err != nil {
		return nil, err
	}
	// A coordinator knows of the end of its build before Raft does, and that end has the result.
	builds := slices.DeleteFunc(c.describeBuilds(ctx, c.state.ListUnendedBuilds()...), func(build *pb.BuildStatus) bool { return build.End != nil })
	return &pb.PoolActivity{Builds: builds, Nodes: c.describeNodes(ctx)}, nil
}

func (s *poolService) ListControllers(ctx context.Context, _ *pb.Empty) (*pb.ControllerList, error) {
	if _, err := s.controller.synchronizeForUser(ctx); err != nil {
		return nil, err
	}
	return s.controller.listControllers(), nil
}

func (s *poolService) ListRevokedControllers(ctx context.Context, _ *pb.Empty) (*pb.RevocationList, error) {
	user, err := authenticateUser(ctx)
	if err != nil {
		return nil, err
	}
	list := &pb.RevocationList{ControllerAddresses: s.controller.listMemberAddresses(), HasNoState: s.controller.state.GetViewIndex() == 0}
	history := s.controller.state.GetHistory()
	list.PoolId, list.HistoryIndex = poolhistory.GetPoolID(history), history.GetIndex()
	for _, revocation := range s.controller.state.ListRevocations() {
		if revocation.Role == string(identity.RoleController) || revocation.Serial != "" || user.Role == identity.RoleAdministrator {
			list.Revocations = append(list.Revocations, revocation)
		}
	}
	return list, nil
}

func (c *controller) listControllers() *pb.ControllerList {
	buildCounts := map[string]uint32{}
	for _, record := range c.state.ListUnendedBuilds() {
		buildCounts[record.Coordinator]++
	}
	list := &pb.ControllerList{}
	raftStatus, _ := c.raft.GetStatus()
	for _, member := range raftStatus.Members {
		list.Controllers = append(list.Controllers, &pb.ControllerStatus{
			Name:       member.Name,
			Address:    member.Address,
			Leader:     member.Name == raftStatus.Leader,
			Ready:      member.Ready,
			Learner:    member.Learner,
			Zone:       member.Zone,
			BuildCount: buildCounts[member.Name],
		})
	}
	return list
}

func (s *poolService) ListAuditRecords(ctx context.Context, request *pb.BuildRequest) (*pb.AuditRecordList, error) {
	c := s.controller
	var err error
	if request.Build == 0 {
		_, err = c.synchronizeFor(ctx, identity.RoleAdministrator)
	} else {
		_, err = c.readBuild(ctx, request.Build)
	}
	if err != nil {
		return nil, err
	}
	if err := c.waitForAuditWrites(ctx); err != nil {
		return nil, err
	}
	return &pb.AuditRecordList{Records: c.state.ListAuditRecords(request.Build)}, nil
}

// checkSubject refuses a role or name that no credential can have.
func checkSubject(role identity.Role, name string) error {
	if err := identity.ValidateSubject(role, name); err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	return nil
}
