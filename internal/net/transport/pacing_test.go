package transport_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"allstop/internal/net/identity"
	"allstop/internal/net/transport"
	"allstop/internal/net/transport/transporttest"
)

func TestLazyPacedAndCompressedFramesArriveInOrder(t *testing.T) {
	pool, accepted := transporttest.NewPool(t), make(chan *transport.Link, 1)
	server := pool.NewMember(identity.RoleNode, "server")
	server.Server.HandleLinks(transport.LaneBulk, nodeRoles, func(link *transport.Link) { accepted <- link; <-t.Context().Done() })
	server.StartServer()
	link, err := pool.NewDialer(identity.RoleNode, "client").DialLink(t.Context(), server.Target, transport.LaneBulk)
	require.NoError(t, err)
	defer link.Close()
	// A write for each frame would take over 8 minutes.
	link.SetPacketBudget(rate.NewLimiter(10, 1))
	const frameCount = 5000
	for size := range int64(frameCount) {
		if size%2 == 0 {
			link.SendMessage(transport.RawMessage(generatePattern(size)))
		} else {
			link.SendLazily(transport.RawMessage(generatePattern(size)))
		}
	}
	peer := <-accepted
	for size := range int64(frameCount) {
		frame, err := peer.ReceiveFrame()
		require.NoError(t, err)
		require.True(t, bytes.Equal(generatePattern(size), frame), "frame of %d bytes", size)
	}
	link.SendLazily(transport.RawMessage("alone"))
	frame, err := peer.ReceiveFrame()
	require.NoError(t, err)
	require.Equal(t, "alone", string(frame))

	exhausted := rate.NewLimiter(rate.Every(time.Hour), 1)
	exhausted.Reserve()
	link.SetPacketBudget(exhausted)
	link.SendMessage(transport.RawMessage("paced"))
	link.SendImmediately(transport.RawMessage("immediate"))
	for _, expected := range []string{"paced", "immediate"} {
		frame, err := peer.ReceiveFrame()
		require.NoError(t, err)
		require.Equal(t, expected, string(frame))
	}
}
