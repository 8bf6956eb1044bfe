// Package debugger is the one debugger model that the debug adapter and the command line present.
//
// A Stop is one immutable revision of an epoch. It answers everything about threads and stacks
// locally, and fetches values from the frozen nodes at most once, so two inspections of one Stop
// are identical. A Session adds breakpoints, stepping and events to a build, and survives a
// coordinator failover. The functions of this file act on a build without a session.
//
// Errors from the coordinator keep their gRPC status.
package debugger

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/ids"
	"allstop/internal/base/pages"
	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/net/transport"
)

// Caller reaches the coordinator of a build. *client.Client implements it.
type Caller interface {
	CallBuild(ctx context.Context, build ids.Build, call func(context.Context, grpc.ClientConnInterface) error) error
}

// PauseBuild stops the build until a resume, and returns the stop once it is published.
func PauseBuild(ctx context.Context, caller Caller, build ids.Build) (*Stop, error) {
	return fetchStop(ctx, caller, build, pb.DebugServiceClient.Pause, &pb.SessionRequest{Build: build})
}

// GetStop returns the newest revision of a stopped build.
func GetStop(ctx context.Context, caller Caller, build ids.Build) (*Stop, error) {
	return fetchStop(ctx, caller, build, pb.DebugServiceClient.GetSnapshot, &pb.BuildRequest{Build: build})
}

// IsRevisionReplaced reports whether a request failed because its revision is no longer the newest.
func IsRevisionReplaced(err error) bool {
	_, isRevised := errors.AsType[revisedError](err)
	_, isReplaced := errors.AsType[replacedError](err)
	return isRevised || isReplaced || status.Code(err) == codes.Aborted
}

// InspectNewestRevision calls inspect with this revision, and again with the newest one whenever
// inspect fails because its revision was replaced. After a resume or a failover, that is of a later epoch.
func (s *Stop) InspectNewestRevision(ctx context.Context, inspect func(*Stop) error) error {
	for {
		err := inspect(s)
		if !IsRevisionReplaced(err) {
			return err
		}
		if s, err = GetStop(ctx, s.caller, s.snapshot.Build); err != nil {
			return err
		}
	}
}

// RefreshStop admits the threads that confirmed late, and returns the resulting revision.
func RefreshStop(ctx context.Context, caller Caller, build ids.Build) (*Stop, error) {
	return fetchStop(ctx, caller, build, pb.DebugServiceClient.Refresh, &pb.BuildRequest{Build: build})
}

// ResumeBuild ends the open epoch. It names that epoch, so a repetition after a failover cannot end a later one.
func ResumeBuild(ctx context.Context, caller Caller, build ids.Build) error {
	snapshot, err := fetchSnapshot(ctx, caller, build)
	if err != nil {
		return err
	}
	_, err = callMethod(ctx, caller, build, pb.DebugServiceClient.Resume, &pb.ResumeRequest{Build: build, Epoch: snapshot.Epoch})
	if status.Code(err) == codes.FailedPrecondition {
		// The build may run or have ended because of an earlier repetition.
		if _, stopErr := fetchSnapshot(ctx, caller, build); status.Code(stopErr) == codes.FailedPrecondition {
			return nil
		}
	}
	return err
}

// RestartThread restarts a thread from its checkpoint. In a stopped build it takes effect at the resume.
func RestartThread(ctx context.Context, caller Caller, build ids.Build, thread uint32) error {
	request := &pb.RestartThreadRequest{Build: build, Thread: thread}
	_, err := callMethod(ctx, caller, build, pb.DebugServiceClient.RestartThread, request)
	return err
}

// DetachSession removes a session, which may be that of a process that has died.
func DetachSession(ctx context.Context, caller Caller, request *pb.DetachRequest) error {
	_, err := callMethod(ctx, caller, request.Build, pb.DebugServiceClient.Detach, request)
	return err
}

// unaryMethod is a method expression of pb.DebugServiceClient.
type unaryMethod[Request, Response any] = func(pb.DebugServiceClient, context.Context, Request, ...grpc.CallOption) (Response, error)

func callMethod[Request, Response any](ctx context.Context, caller Caller, build ids.Build, method unaryMethod[Request, Response], request Request) (Response, error) {
	var response Response
	err := caller.CallBuild(ctx, build, func(ctx context.Context, connection grpc.ClientConnInterface) (err error) {
		response, err = method(pb.NewDebugServiceClient(connection), ctx, request, transport.CompressCall)
		return err
	})
	return response, err
}

// snapshotMethod is a method expression of pb.DebugServiceClient that streams the pages of a snapshot.
type snapshotMethod[Request any] = unaryMethod[Request, grpc.ServerStreamingClient[pb.Snapshot]]

func callSnapshotMethod[Request any](ctx context.Context, caller Caller, build ids.Build, method snapshotMethod[Request], request Request) (snapshot *pb.Snapshot, err error) {
	err = caller.CallBuild(ctx, build, func(ctx context.Context, connection grpc.ClientConnInterface) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stream, err := method(pb.NewDebugServiceClient(connection), ctx, request, transport.CompressCall)
		if err == nil {
			snapshot, err = pages.ReceiveSnapshot(stream.Recv)
		}
		return err
	})
	return snapshot, err
}

func fetchSnapshot(ctx context.Context, caller Caller, build ids.Build) (*pb.Snapshot, error) {
	return callSnapshotMethod(ctx, caller, build, pb.DebugServiceClient.GetSnapshot, &pb.BuildRequest{Build: build})
}

// The client of a Ninja or test build uploads the files for debuggers again once it sees that nodes are lost.
const (
	uploadTimeout      = 30 * time.Second
	uploadPollInterval = time.Second
)

func fetchProgram(ctx context.Context, caller Caller, build ids.Build) (*pb.Program, error) {
	for startTime := time.Now(); ; {
		program, err := callMethod(ctx, caller, build, pb.DebugServiceClient.GetProgram, &pb.BuildRequest{Build: build})
		if err != nil {
			return nil, err
		}
		if err = loadTargets(ctx, caller, build, program); status.Code(err) != codes.NotFound {
			return program, err
		}
		if time.Since(startTime) > uploadTimeout || !wakeup.SleepFor(ctx, uploadPollInterval) {
			return nil, status.Errorf(codes.Unavailable, "the client of the build has not uploaded its lost files again within %v: %v", uploadTimeout, err)
		}
	}
}

func fetchStop[Request any](ctx context.Context, caller Caller, build ids.Build, method snapshotMethod[Request], request Request) (*Stop, error) {
	snapshot, err := callSnapshotMethod(ctx, caller, build, method, request)
	if err != nil {
		return nil, err
	}
	program, err := fetchProgram(ctx, caller, build)
	if err != nil {
		return nil, err
	}
	return NewStop(caller, program, snapshot), nil
}
