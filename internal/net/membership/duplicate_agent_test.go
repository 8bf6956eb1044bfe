package membership

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/net/transport"
)

// A router keeps one link for each node name, so a link of the duplicate would replace that of the original.
func TestRefusedAgentDoesNotConnectToRouter(t *testing.T) {
	pool, controller, _ := startSession(t)
	duplicate := newTestAgent(t, pool, buildRecord("node-0", 2), controller.proxy.GetAddress())
	var routerLinkCount atomic.Int32
	duplicate.config.ConnectRouter = func(context.Context, transport.Target) error {
		routerLinkCount.Add(1)
		return nil
	}
	runInBackground(t, duplicate.MaintainSessions)
	waitUntil(t, func() bool {
		err := duplicate.CheckHealth()
		return err != nil && strings.Contains(err.Error(), "another agent with the credentials of node node-0")
	})
	require.Zero(t, routerLinkCount.Load())
}
