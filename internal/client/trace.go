package client

import (
	"context"

	"google.golang.org/grpc"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// GetTrace returns the records of the trace of build, in the order of their collection.
func (c *Client) GetTrace(ctx context.Context, build ids.Build) (batches []*pb.SpanBatch, err error) {
	err = c.CallBuild(ctx, build, func(ctx context.Context, connection grpc.ClientConnInterface) error {
		batches = nil
		stream, err := pb.NewBuildServiceClient(connection).GetTrace(ctx, &pb.BuildRequest{Build: build})
		if err != nil {
			return err
		}
		for {
			segment, err := stream.Recv()
			if err != nil {
				return classifyStreamEnd(err, false)
			}
			batches = append(batches, segment.Batches...)
		}
	})
	return batches, err
}
