package client

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
)

const suspensionReportInterval = 2 * time.Second

// ReportSuspensions tells the coordinator of build, as long as isSuspended holds, that its client or debugger is only suspended.
// It runs in another process than that. It returns when ctx ends, or the build turns out to have ended.
func (c *Client) ReportSuspensions(ctx context.Context, build ids.Build, isSuspended func() bool) {
	for wakeup.SleepFor(ctx, suspensionReportInterval) {
		if !isSuspended() {
			continue
		}
		err := c.CallBuild(ctx, build, func(ctx context.Context, connection grpc.ClientConnInterface) error {
			_, err := pb.NewClientAgentServiceClient(connection).ReportSuspension(ctx, &pb.BuildRequest{Build: build})
			if ctx.Err() != nil {
				// gRPC would keep using a silent connection for at least 15 s.
				c.DropConnections()
			}
			return err
		})
		if status.Code(err) == codes.FailedPrecondition {
			return
		}
	}
}
