package debugger

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/grpc"

	"allstop/internal/base/pb"
	"allstop/internal/net/transport"
)

// MayHaveCommand reports whether the stack of thread can continue in native code.
func (t *Thread) MayHaveCommand() bool {
	return t.IsStopped() && (t.Activity == pb.Activity_ACTIVITY_COMMAND || t.Activity == pb.Activity_ACTIVITY_FAILED)
}

// ListCommands returns the frozen and failed commands of those of threads that are stopped, sorted by thread.
// It asks their nodes, so no stop waits for it.
func (s *Stop) ListCommands(ctx context.Context, threads []*Thread, detail pb.NativeDetail) (commands []*pb.NativeCommand, err error) {
	request := &pb.InspectCommandsRequest{Build: s.snapshot.Build, Detail: detail}
	for _, thread := range threads {
		// A thread at a breakpoint may still have the command that has just failed.
		if thread.MayHaveCommand() || thread.Hit {
			request.Targets = append(request.Targets, &pb.CommandTarget{Thread: thread.ID, Node: thread.CommandNode})
		}
	}
	if len(request.Targets) == 0 {
		return nil, nil
	}
	if s.dump != nil {
		return s.selectDumpCommands(request.Targets), nil
	}
	err = s.callInEpoch(ctx, func(id revisionID) (err error) {
		request.Epoch = id.epoch
		commands, err = InspectCommands(ctx, s.caller, request)
		return err
	})
	return commands, err
}

// InspectCommands returns what the nodes have now, sorted by thread.
func InspectCommands(ctx context.Context, caller Caller, request *pb.InspectCommandsRequest) (commands []*pb.NativeCommand, err error) {
	err = caller.CallBuild(ctx, request.Build, func(ctx context.Context, connection grpc.ClientConnInterface) error {
		stream, err := pb.NewNativeServiceClient(connection).InspectCommands(ctx, request, transport.CompressCall)
		if err == nil {
			commands, err = transport.ReceiveAll(stream)
		}
		return err
	})
	slices.SortFunc(commands, func(a, b *pb.NativeCommand) int { return cmp.Compare(a.Thread, b.Thread) })
	return commands, err
}
