package commanddebug

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/exec/command"
	"allstop/internal/net/identity"
	"allstop/internal/net/transport"
)

// outputChunkSize bounds the content of one pb.SessionOutput.
const outputChunkSize = 256 << 10

// session is one call of RunSession.
type session struct {
	start   *pb.SessionStart
	subject *Subject
	stream  grpc.BidiStreamingServer[pb.SessionInput, pb.SessionOutput]
	// sendMutex serializes stream.Send.
	sendMutex sync.Mutex
}

// RunSession implements pb.NativeServiceServer.
func (s *Service) RunSession(stream grpc.BidiStreamingServer[pb.SessionInput, pb.SessionOutput]) error {
	if _, err := transport.RequireRole(stream.Context(), identity.RoleController); err != nil {
		return err
	}
	return s.ServeSession(stream)
}

// ServeSession is RunSession for a caller that is already authorized.
func (s *Service) ServeSession(stream grpc.BidiStreamingServer[pb.SessionInput, pb.SessionOutput]) error {
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	thread := first.Start.GetTarget().GetThread()
	current := &session{start: first.Start, subject: s.FindSubject(first.Start.GetBuild(), thread), stream: stream}
	if current.subject == nil {
		return convertError(thread, command.ErrKilled)
	}
	if first.Start.Kind == pb.SessionKind_SESSION_KIND_EXPORT && current.subject.WriteExport == nil {
		return status.Errorf(codes.FailedPrecondition, "the command of thread %d runs in the user's own files, so there is nothing to export", thread)
	}
	if !s.sessionPermits.TryAcquire(1) {
		return status.Errorf(codes.ResourceExhausted, "node %s has %d shells, GDB sessions and exports, which is the limit", s.NodeName, limits.CommandSessionCount)
	}
	defer s.sessionPermits.Release(1)
	var exitCode int
	if first.Start.Kind == pb.SessionKind_SESSION_KIND_EXPORT {
		err = current.sendExport(stream.Context(), s.TemporaryDirectory)
	} else {
		exitCode, err = current.runProgram(stream.Context())
	}
	if err != nil {
		return convertError(thread, err)
	}
	return current.sendOutput(&pb.SessionOutput{ExitCode: new(int32(exitCode))})
}

func convertError(thread uint32, err error) error {
	_, hasNoProcess := errors.AsType[command.NoProcessError](err)
	switch {
	case errors.Is(err, command.ErrKilled):
		return status.Errorf(codes.NotFound, "the command of thread %d is gone", thread)
	case errors.Is(err, command.ErrRunning):
		return status.Errorf(codes.FailedPrecondition, "thread %d: %v; pause the build first", thread, err)
	case errors.Is(err, command.ErrNotStarted) || hasNoProcess:
		return status.Errorf(codes.FailedPrecondition, "thread %d: %v", thread, err)
	}
	return err
}

func (s *session) sendOutput(output *pb.SessionOutput) error {
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	return s.stream.Send(output)
}

// outputWriter is the stdout or the stderr of a session.
type outputWriter struct {
	session  *session
	isStderr bool
}

func (w outputWriter) Write(content []byte) (int, error) {
	for chunk := range slices.Chunk(content, outputChunkSize) {
		output := &pb.SessionOutput{Stdout: chunk}
		if w.isStderr {
			output = &pb.SessionOutput{Stderr: chunk}
		}
		if err := w.session.sendOutput(output); err != nil {
			return 0, err
		}
	}
	return len(content), nil
}

// getDefaultShell can look at the node's files, because a command sees the node's programs.
func getDefaultShell() []string {
	if _, err := os.Stat("/bin/bash"); err != nil {
		return []string{"/bin/sh"}
	}
	return []string{"/bin/bash", "--norc"}
}

// runProgram runs a shell or GDB, and returns its exit code once all its output has been sent.
func (s *session) runProgram(ctx context.Context) (int, error) {
	start := s.start
	program := command.Session{Argv: start.Argv, IsDebugger: start.Kind == pb.SessionKind_SESSION_KIND_GDB, PID: int(start.Pid), Sources: start.Sources}
	if len(program.Argv) == 0 && !program.IsDebugger {
		program.Argv = getDefaultShell()
	}
	if start.TerminalSize != nil {
		program.Env = []string{"TERM=" + start.TerminalType, fmt.Sprintf("PS1=b-%d thread %d $ ", start.Build, start.Target.Thread)}
	}
	streams, err := openStreams(&program, start.TerminalSize)
	defer streams.close()
	if err != nil {
		return 0, err
	}
	var copies sync.WaitGroup
	exit, err := s.subject.Command.RunSession(ctx, program, func() {
		_ = s.sendOutput(&pb.SessionOutput{}) // A failure ends ctx.
		go streams.forwardInput(s.stream.Recv)
		for index, output := range streams.outputs {
			// The end of a terminal is an error.
			copies.Go(func() { _, _ = io.Copy(outputWriter{s, index > 0}, output) })
		}
	})
	streams.closeProgramEnds()
	copies.Wait()
	stderr := outputWriter{s, true}
	if failure, isProgramError := errors.AsType[command.ProgramError](err); isProgramError {
		_, err = fmt.Fprintf(stderr, "allstop: on node %s: %v\r\n", start.Target.Node, failure)
		return failure.ExitCode, err
	}
	if exit.IsOutOfMemory {
		_, err = fmt.Fprint(stderr, "allstop: the session was killed at the command's memory limit\r\n")
	}
	return exit.Code, err
}
