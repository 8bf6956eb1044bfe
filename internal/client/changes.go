package client

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"allstop/internal/base/pb"
	"allstop/internal/net/transport"
)

// CallChange is CallMethod for a method that changes the pool. All attempts have one stamp, so the request takes
// effect at most once, and not after a later one, however long a controller or the network delays an attempt.
func CallChange[Service, Request, Response any](ctx context.Context, c *Client, newService func(grpc.ClientConnInterface) Service,
	method func(Service, context.Context, Request, ...grpc.CallOption) (Response, error), request Request,
) (response Response, err error) {
	for {
		stamp, err := CallMethod(ctx, c, pb.NewPoolServiceClient, pb.PoolServiceClient.CreateRequestStamp, &pb.Empty{})
		if err != nil {
			return response, err
		}
		encoded, err := proto.Marshal(stamp)
		if err != nil {
			return response, err
		}
		stampedCtx := metadata.AppendToOutgoingContext(ctx, transport.RequestStampKey, string(encoded))
		if response, err = CallMethod(stampedCtx, c, newService, method, request); status.Code(err) != codes.Aborted {
			return response, err
		}
	}
}
