package client

import (
	"context"
	"errors"
	"io"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/pb"
)

// Session is a shell, GDB or an export on the node of a command.
type Session struct {
	Start *pb.SessionStart
	// HandleStarted is called once the program runs. It returns the session's input, whose closing ends stdin.
	HandleStarted  func(ctx context.Context) <-chan *pb.SessionInput
	Stdout, Stderr io.Writer

	hasStarted bool
}

// RunSession returns the exit code of the session's program. A session that has started does not survive its controller.
func (c *Client) RunSession(ctx context.Context, session Session) (exitCode int, err error) {
	err = c.CallPool(ctx, func(ctx context.Context, connection grpc.ClientConnInterface) (err error) {
		if session.hasStarted {
			return status.Error(codes.Aborted, "the session has ended with the connection to its controller")
		}
		exitCode, err = session.RunOnConnection(ctx, connection)
		return err
	})
	return exitCode, err
}

// RunOnConnection returns the exit code of the session's program, which the pb.NativeService at connection runs.
func (s *Session) RunOnConnection(ctx context.Context, connection grpc.ClientConnInterface) (exitCode int, err error) {
	stream, err := pb.NewNativeServiceClient(connection).RunSession(ctx)
	if err != nil {
		return 0, err
	}
	// Recv reports the cause of a failed Send.
	_ = stream.Send(&pb.SessionInput{Start: s.Start})
	for {
		output, err := stream.Recv()
		if err != nil {
			return 0, err
		}
		if !s.hasStarted && s.HandleStarted != nil {
			go sendInputs(ctx, stream, s.HandleStarted(ctx))
		}
		s.hasStarted = true
		_, stdoutErr := s.Stdout.Write(output.Stdout)
		_, stderrErr := s.Stderr.Write(output.Stderr)
		if err := errors.Join(stdoutErr, stderrErr); err != nil || output.ExitCode != nil {
			return int(output.GetExitCode()), err
		}
	}
}

func sendInputs(ctx context.Context, stream grpc.BidiStreamingClient[pb.SessionInput, pb.SessionOutput], inputs <-chan *pb.SessionInput) {
	for {
		select {
		case input, isOpen := <-inputs:
			if !isOpen || stream.Send(input) != nil {
				_ = stream.CloseSend() // It never fails.
				return
			}
		case <-ctx.Done():
			return
		}
	}
}
