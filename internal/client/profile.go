package client

import (
	"context"

	"google.golang.org/grpc"

	"allstop/internal/base/pb"
)

// ProfileMember returns a profile of a node or controller. After a failover the recording starts again.
func (c *Client) ProfileMember(ctx context.Context, request *pb.MemberProfileRequest) (content []byte, err error) {
	err = c.CallPool(ctx, func(ctx context.Context, connection grpc.ClientConnInterface) error {
		content = nil
		stream, err := pb.NewProfileGatewayServiceClient(connection).ProfileMember(ctx, request)
		if err != nil {
			return err
		}
		for {
			chunk, err := stream.Recv()
			if err != nil {
				return classifyStreamEnd(err, false)
			}
			content = append(content, chunk.Content...)
		}
	})
	return content, err
}
