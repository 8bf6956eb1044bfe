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
	if commands, err = InspectCommands(ctx, s.caller, request); err != nil {
		return nil, err
	}
	// The nodes know no epochs. If a query of this stop still succeeds, they have answered during it.
	if index := slices.IndexFunc(commands, func(command *pb.NativeCommand) bool { return command.Error == "" }); index >= 0 {
		_, err = s.queryNode(ctx, &pb.Query{Thread: commands[index].Thread, Root: &pb.Query_Command{Command: true}})
	}
	return commands, err
}

// InspectCommands returns what the nodes have now, sorted by thread.
func InspectCommands(ctx context.Context, caller Caller, request *pb.InspectCommandsRequest) (commands []*pb.NativeCommand, err error) {
	err = caller.CallBuild(ctx, request.Build, func(ctx context.Context, connection grpc.ClientConnInterface) error {
		stream, err := pb.NewNativeServiceClient(connection).InspectCommands(ctx, request)
		if err == nil {
			commands, err = transport.ReceiveAll(stream)
		}
		return err
	})
	slices.SortFunc(commands, func(a, b *pb.NativeCommand) int { return cmp.Compare(a.Thread, b.Thread) })
	return commands, err
}
