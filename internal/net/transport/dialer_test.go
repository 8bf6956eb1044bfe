package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/connectivity"

	"allstop/internal/net/identity"
)

func TestIdleConnectionToANodeIsReleased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dialer, target := NewDialer(nil), Target{Address: "unused:1", Role: identity.RoleNode, Name: "n1"}
		defer dialer.Close()
		first, err := dialer.GetConnection(target)
		require.NoError(t, err)
		for range 3 {
			time.Sleep(grpcIdleTimeout - time.Second)
			again, err := dialer.GetConnection(target)
			require.NoError(t, err)
			require.Same(t, first, again)
		}
		time.Sleep(2 * grpcIdleTimeout)
		require.Equal(t, connectivity.Shutdown, first.GetState())
		second, err := dialer.GetConnection(target)
		require.NoError(t, err)
		require.Equal(t, connectivity.Idle, second.GetState())
	})
}
