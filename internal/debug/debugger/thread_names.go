package debugger

import (
	"context"

	"google.golang.org/grpc"

	"allstop/internal/base/pb"
)

// FetchThreadNames returns the name of each thread in the build's trace, which includes those that have ended. A dump has no trace.
func (s *Stop) FetchThreadNames(ctx context.Context) (map[uint32]string, error) {
	names := map[uint32]string{}
	if s.dump != nil {
		return names, nil
	}
	return names, s.caller.CallBuild(ctx, s.snapshot.Build, func(ctx context.Context, connection grpc.ClientConnInterface) error {
		stream, err := pb.NewBuildServiceClient(connection).GetTrace(ctx, &pb.BuildRequest{Build: s.snapshot.Build})
		if err != nil {
			return err
		}
		return readStream(stream, func(segment *pb.TraceSegment) {
			for _, batch := range segment.Batches {
				for _, span := range batch.Spans {
					if span.Kind == pb.SpanKind_SPAN_KIND_THREAD && span.Name != "" {
						names[span.Thread] = span.Name
					}
				}
			}
		})
	})
}
