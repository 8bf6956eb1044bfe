package transport

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/peer"

	"allstop/internal/base/monotonic"
)

// observedConnection records when it last received data.
type observedConnection struct {
	net.Conn
	receiveTimeNs atomic.Int64
}

func (c *observedConnection) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if size > 0 {
		c.receiveTimeNs.Store(monotonic.GetTimestampNs(time.Now()))
	}
	return size, err
}

// GetCallerSilence returns the time since the connection of a gRPC handler last received data, or 0 for any other ctx.
func GetCallerSilence(ctx context.Context) time.Duration {
	if remote, found := peer.FromContext(ctx); found {
		if caller, isCaller := remote.AuthInfo.(callerInfo); isCaller {
			return time.Duration(monotonic.GetTimestampNs(time.Now()) - caller.connection.receiveTimeNs.Load())
		}
	}
	return 0
}
