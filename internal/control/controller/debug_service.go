package controller

import (
	"context"
	"fmt"
	"strings"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/ids"
	"allstop/internal/base/pages"
	"allstop/internal/base/pb"
	"allstop/internal/control/debugserver"
)

// debugService authorizes and audits debug requests, and passes them to the build's debug server.
type debugService struct {
	pb.UnsafeDebugServiceServer
	controller *controller
}

// debugAccess is an authorized request on a build that runs on this controller.
type debugAccess struct {
	buildAccess
	server *debugserver.Server
}

// requireRunning refines the results of routeBuild.
func requireRunning(access buildAccess, err error) (debugAccess, error) {
	switch record := access.record; {
	case err != nil:
		return debugAccess{}, err
	case record.End != nil:
		state := strings.ToLower(strings.TrimPrefix(record.End.State.String(), "BUILD_STATE_"))
		return debugAccess{}, status.Errorf(codes.FailedPrecondition, "build b-%d has ended in the state %s", record.Id, state)
	case record.Queued:
		return debugAccess{}, status.Errorf(codes.FailedPrecondition, "build b-%d is queued and has not started", record.Id)
	}
	return debugAccess{buildAccess: access, server: access.coordinator.GetDebugServer()}, nil
}

func (s *debugService) routeRequest(ctx context.Context, build ids.Build) (debugAccess, error) {
	return requireRunning(s.controller.routeBuild(ctx, build))
}

// routeInspection is routeRequest for a call that may report an existing stop without asking any node.
// It confirms that the coordinator has not been replaced, so that the stop still holds.
func (s *debugService) routeInspection(ctx context.Context, build ids.Build) (debugAccess, error) {
	access, err := s.routeRequest(ctx, build)
	if err != nil || !access.coordinator.IsStopped() {
		return access, err
	}
	// A successor claims the register before it acts. The empty state replaces no other, so its write only checks the term.
	store := debugCopyStore{s.controller, build, access.record.Term}
	if err := runWithFallback(ctx, s.controller.SynchronizeState, func(ctx context.Context) error { return store.StoreCopy(ctx, &pb.DebugState{}) }); err != nil {
		return access, err
	}
	return s.routeRequest(ctx, build)
}

func (s *debugService) Attach(request *pb.AttachRequest, stream grpc.ServerStreamingServer[pb.DebugEvent]) error {
	ctx := stream.Context()
	if _, err := s.controller.routeAdmittedBuild(ctx, request.Build); err != nil {
		return err
	}
	access, err := s.routeInspection(ctx, request.Build)
	if err != nil {
		return err
	}
	// The session is saved at the same time. It gets no event before the record is durable.
	record := newAuditRecord(access.user, "attach", request.Build, "")
	saved := s.controller.startAuditWrite(newAuditCommand(record), nil)
	logAuditRecord(record)
	waitForRecord := sync.OnceValue(func() error { return s.controller.waitForAuditWrite(ctx, saved) })
	request.Role, request.Serial, request.Groups = string(access.user.Role), access.user.Serial, string(access.user.Groups)
	return access.server.Attach(ctx, access.user.Name, request, authorizeStream(s.controller, access.buildAccess, func(event *pb.DebugEvent) error {
		if err := waitForRecord(); err != nil {
			return err
		}
		return pages.SendEvent(event, stream.Send)
	}))
}

func (s *debugService) Detach(ctx context.Context, request *pb.DetachRequest) (*pb.Empty, error) {
	access, err := s.routeRequest(ctx, request.Build)
	if err != nil {
		return nil, err
	}
	return &pb.Empty{}, s.controller.auditCall(ctx, access.buildAccess, "detach", "", func() error {
		return access.server.Detach(ctx, access.user.Name, request)
	})
}

func (s *debugService) SetBreakpoints(ctx context.Context, request *pb.SetBreakpointsRequest) (*pb.SetBreakpointsResponse, error) {
	access, err := s.routeRequest(ctx, request.Build)
	if err != nil {
		return nil, err
	}
	var response *pb.SetBreakpointsResponse
	err = s.controller.auditExecutionControl(ctx, access.buildAccess, request.Session, "set breakpoints", fmt.Sprintf("count %d", len(request.Breakpoints)), func() (err error) {
		response, err = access.server.SetBreakpoints(ctx, access.user.Name, request)
		return err
	})
	return response, err
}

func (s *debugService) Start(ctx context.Context, request *pb.SessionRequest) (*pb.Empty, error) {
	access, err := s.routeRequest(ctx, request.Build)
	if err != nil {
		return nil, err
	}
	return &pb.Empty{}, access.server.Start(ctx, access.user.Name, request)
}

func (s *debugService) ConfirmMessage(ctx context.Context, request *pb.ConfirmMessageRequest) (*pb.Empty, error) {
	access, err := s.routeRequest(ctx, request.Build)
	if err != nil {
		return nil, err
	}
	return &pb.Empty{}, access.server.ConfirmMessage(ctx, access.user.Name, request)
}

func (s *debugService) Pause(request *pb.SessionRequest, stream grpc.ServerStreamingServer[pb.Snapshot]) error {
	ctx := stream.Context()
	access, err := s.routeInspection(ctx, request.Build)
	if err != nil {
		return err
	}
	var snapshot *pb.Snapshot
	err = s.controller.auditExecutionControl(ctx, access.buildAccess, request.Session, pauseAction, "", func() (err error) {
		snapshot, err = access.server.Pause(ctx, access.user.Name, request)
		return err
	})
	if request.Session != "" {
		snapshot = &pb.Snapshot{} // The session gets the stop as an event.
	}
	if err != nil {
		return err
	}
	return pages.SendSnapshot(snapshot, stream.Send)
}

func (s *debugService) Resume(ctx context.Context, request *pb.ResumeRequest) (*pb.Empty, error) {
	access, err := s.routeRequest(ctx, request.Build)
	if err != nil {
		return nil, err
	}
	action, detail := "resume", ""
	if request.StepThread != 0 {
		action, detail = "step", fmt.Sprintf("thread %d", request.StepThread)
	}
	return &pb.Empty{}, s.controller.auditExecutionControl(ctx, access.buildAccess, request.Session, action, detail, func() error {
		return access.server.Resume(ctx, access.user.Name, request)
	})
}

func (s *debugService) GetSnapshot(request *pb.BuildRequest, stream grpc.ServerStreamingServer[pb.Snapshot]) error {
	return s.serveSnapshot(request, stream, (*debugserver.Server).GetSnapshot)
}

func (s *debugService) Refresh(request *pb.BuildRequest, stream grpc.ServerStreamingServer[pb.Snapshot]) error {
	return s.serveSnapshot(request, stream, (*debugserver.Server).Refresh)
}

func (s *debugService) serveSnapshot(request *pb.BuildRequest, stream grpc.ServerStreamingServer[pb.Snapshot],
	getSnapshot func(*debugserver.Server, context.Context) (*pb.Snapshot, error),
) error {
	access, err := s.routeInspection(stream.Context(), request.Build)
	if err != nil {
		return err
	}
	snapshot, err := getSnapshot(access.server, stream.Context())
	if err != nil {
		return err
	}
	return pages.SendSnapshot(snapshot, stream.Send)
}

func (s *debugService) ListMessages(request *pb.ListMessagesRequest, stream grpc.ServerStreamingServer[pb.MessageList]) error {
	access, err := s.routeRequest(stream.Context(), request.Build)
	if err != nil {
		return err
	}
	return access.server.ListMessages(stream.Context(), access.user.Name, request, authorizeStream(s.controller, access.buildAccess, stream.Send))
}

func (s *debugService) QueryThread(ctx context.Context, request *pb.QueryThreadRequest) (*pb.QueryResult, error) {
	access, err := s.routeRequest(ctx, request.Build)
	if err != nil {
		return nil, err
	}
	return access.server.QueryThread(ctx, access.user.Name, request)
}

func (s *debugService) RestartThread(ctx context.Context, request *pb.RestartThreadRequest) (*pb.Empty, error) {
	access, err := s.routeRequest(ctx, request.Build)
	if err != nil {
		return nil, err
	}
	return &pb.Empty{}, s.controller.auditCall(ctx, access.buildAccess, "restart", fmt.Sprintf("thread %d", request.Thread), func() error {
		return access.server.RestartThread(ctx, access.user.Name, request)
	})
}

func (s *debugService) ListThreads(ctx context.Context, request *pb.BuildRequest) (*pb.ThreadList, error) {
	access, err := s.routeRequest(ctx, request.Build)
	if err != nil {
		return nil, err
	}
	return access.coordinator.ListThreads(), nil
}

func (s *debugService) GetProgram(ctx context.Context, request *pb.BuildRequest) (*pb.Program, error) {
	access, err := s.controller.routeBuild(ctx, request.Build)
	if err != nil || access.record.End != nil {
		_, err = requireRunning(access, err)
		return nil, err
	}
	return access.record.Program, nil
}
