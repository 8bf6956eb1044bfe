package transport

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLookupOutlastsItsDialAndServesLaterOnes(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	_, port, err := net.SplitHostPort(listener.Addr().String())
	require.NoError(t, err)
	answers := make(chan []string)
	defer close(answers)
	r := &resolver{lookUpHost: func(ctx context.Context, _ string) ([]string, error) { return <-answers, ctx.Err() }}

	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = r.dialSocket(cancelled, "tcp", "member.test:"+port)
	require.ErrorContains(t, err, "lookup member.test")

	// The first address refuses connections, and the name server answers no further lookup.
	answers <- []string{"127.0.0.2", "127.0.0.1"}
	for range 2 {
		socket, err := r.dialSocket(t.Context(), "tcp", "member.test:"+port)
		require.NoError(t, err)
		require.Equal(t, listener.Addr().String(), socket.RemoteAddr().String())
		socket.Close()
	}
}
