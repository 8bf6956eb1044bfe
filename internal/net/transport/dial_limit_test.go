package transport_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/net/identity"
	"allstop/internal/net/transport"
	"allstop/internal/net/transport/transporttest"
)

func TestPeerDialsArePaced(t *testing.T) {
	const dialCount = 64
	member := transporttest.NewPool(t).NewMember(identity.RoleNode, "node-0")
	// The kernel accepts connections to this listener, and nobody answers them.
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silent.Close()
	var startedCount atomic.Int32
	member.Dialer.WrapSockets(func(_ string, socket net.Conn) (net.Conn, error) {
		startedCount.Add(1)
		return socket, nil
	})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	startTime := time.Now()
	for range dialCount {
		go func() {
			_, _ = member.Dialer.DialLink(ctx, transport.Target{Address: silent.Addr().String(), Role: identity.RoleNode}, transport.LanePeer)
		}()
	}
	waitUntil(t, "every dial has started", func() bool { return startedCount.Load() == dialCount })
	// Four rounds of 16, and each permit is released after 500 ms.
	require.GreaterOrEqual(t, time.Since(startTime), 1500*time.Millisecond)
}
