// Package goprofile records profiles of a daemon's Go runtime, for controllers that forward an administrator's request.
package goprofile

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"runtime"
	"runtime/pprof"
	"runtime/trace"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/net/identity"
	"allstop/internal/net/transport"
)

const (
	// MaxSeconds bounds a recording, and with it the size of an execution trace.
	MaxSeconds = 300
	chunkSize  = 64 << 10
	// mutexSampleInterval is the mean number of contentions for each one that is recorded.
	mutexSampleInterval = 5
)

// Kinds lists the kinds of profile. A trace is for go tool trace, and the others are for go tool pprof.
var Kinds = []string{"cpu", "heap", "goroutine", "mutex", "trace"}

// CheckRequest returns an INVALID_ARGUMENT error unless request is valid.
func CheckRequest(request *pb.ProfileRequest) error {
	if !slices.Contains(Kinds, request.GetKind()) {
		return status.Errorf(codes.InvalidArgument, "the kind of profile is %q, expected one of %v", request.GetKind(), Kinds)
	}
	if request.Seconds < 1 || request.Seconds > MaxSeconds {
		return status.Errorf(codes.InvalidArgument, "seconds is %d, expected 1 to %d", request.Seconds, MaxSeconds)
	}
	return nil
}

// RegisterService lets controllers profile this process through server.
func RegisterService(server *transport.Server) {
	pb.RegisterProfileServiceServer(server.GetRegistrar(), &service{})
}

type service struct {
	pb.UnsafeProfileServiceServer
	// activeKinds has a key for each kind that is being recorded. The runtime records one profile of a kind at a time.
	activeKinds sync.Map
}

func (s *service) RecordProfile(request *pb.ProfileRequest, stream grpc.ServerStreamingServer[pb.ProfileChunk]) error {
	ctx := stream.Context()
	if _, err := transport.RequireRole(ctx, identity.RoleController); err != nil {
		return err
	}
	if err := CheckRequest(request); err != nil {
		return err
	}
	if _, isActive := s.activeKinds.LoadOrStore(request.Kind, true); isActive {
		return status.Errorf(codes.FailedPrecondition, "another %s profile is being recorded", request.Kind)
	}
	defer s.activeKinds.Delete(request.Kind)
	output := bufio.NewWriterSize(chunkWriter{stream}, chunkSize)
	if err := writeProfile(ctx, output, request.Kind, time.Duration(request.Seconds)*time.Second); err != nil {
		return fmt.Errorf("record the %s profile: %w", request.Kind, err)
	}
	// The runtime ignores errors of output, which keeps the first one for Flush.
	return output.Flush()
}

func writeProfile(ctx context.Context, output io.Writer, kind string, duration time.Duration) error {
	switch kind {
	case "cpu":
		return recordInterval(ctx, output, duration, pprof.StartCPUProfile, pprof.StopCPUProfile)
	case "trace":
		return recordInterval(ctx, output, duration, trace.Start, trace.Stop)
	case "mutex":
		previous := runtime.SetMutexProfileFraction(mutexSampleInterval)
		wakeup.SleepFor(ctx, duration)
		runtime.SetMutexProfileFraction(previous)
	case "heap":
		runtime.GC() // The profile shows the heap as of the last collection.
	}
	return pprof.Lookup(kind).WriteTo(output, 0)
}

func recordInterval(ctx context.Context, output io.Writer, duration time.Duration, start func(io.Writer) error, stop func()) error {
	if err := start(output); err != nil {
		return err
	}
	defer stop()
	wakeup.SleepFor(ctx, duration)
	return ctx.Err()
}

type chunkWriter struct {
	stream grpc.ServerStreamingServer[pb.ProfileChunk]
}

func (w chunkWriter) Write(content []byte) (int, error) {
	for chunk := range slices.Chunk(content, chunkSize) {
		if err := w.stream.Send(&pb.ProfileChunk{Content: chunk}); err != nil {
			return 0, err
		}
	}
	return len(content), nil
}
