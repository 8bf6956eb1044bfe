package client

import (
	"context"
	"errors"
	"io"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/pb"
)

// Session is a shell, GDB or an export on the node of a command.
type Session struct {
	Start *pb.SessionStart
	// HandleStarted is called once the program runs. It returns the session's input, whose closing ends stdin.
	HandleStarted  func(ctx context.Context) <-chan *pb.SessionInput
	Stdout, Stderr io.Writer
}

// RunSession returns the exit code of the session's program. A session that has started does not survive its controller.
func (c *Client) RunSession(ctx context.Context, session Session) (exitCode int, err error) {
	hasStarted := false
	err = c.CallPool(ctx, func(ctx context.Context, connection grpc.ClientConnInterface) error {
		if hasStarted {
			return status.Error(codes.Aborted, "the session has ended with the connection to its controller")
		}
		stream, err := pb.NewNativeServiceClient(connection).RunSession(ctx)
		if err != nil {
			return err
		}
		// Recv reports the cause of a failed Send.
		_ = stream.Send(&pb.SessionInput{Start: session.Start})
		for {
			output, err := stream.Recv()
			if err != nil {
				return err
			}
			if !hasStarted && session.HandleStarted != nil {
				go sendInputs(ctx, stream, session.HandleStarted(ctx))
			}
			hasStarted = true
			_, stdoutErr := session.Stdout.Write(output.Stdout)
			_, stderrErr := session.Stderr.Write(output.Stderr)
			if err := errors.Join(stdoutErr, stderrErr); err != nil || output.ExitCode != nil {
				exitCode = int(output.GetExitCode())
				return err
			}
		}
	})
	return exitCode, err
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
