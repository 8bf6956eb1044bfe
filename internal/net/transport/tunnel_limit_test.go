package transport_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/net/identity"
	"allstop/internal/net/transport"
	"allstop/internal/net/transport/transporttest"
)

func TestControllerBoundsItsTunnels(t *testing.T) {
	const maxTunnelCount = 2
	pool := transporttest.NewPool(t)
	controller, callee := pool.NewMember(identity.RoleController, "controller-1"), pool.NewMember(identity.RoleNode, "node-1")
	callee.Server.HandleLinks(transport.LanePeer, nodeRoles, func(*transport.Link) {})
	controller.Server.HandleLimitedTunnels(func(node, token string) bool {
		if node == callee.Target.Name {
			go callee.Server.AcceptTunnel(t.Context(), callee.Dialer, controller.Target.Address, token)
		}
		return node == callee.Target.Name
	}, maxTunnelCount)
	controller.StartServer()
	callee.StartServer()
	caller := pool.NewDialer(identity.RoleNode, "node-2")
	dialTunnel := func(name string) (*transport.Link, error) {
		return caller.DialLink(t.Context(), transport.Target{Role: identity.RoleNode, Name: name, TunnelAddress: controller.Target.Address}, transport.LanePeer)
	}
	openTunnel := func(description string) (link *transport.Link) {
		waitUntil(t, description, func() bool { link, _ = dialTunnel(callee.Target.Name); return link != nil })
		return link
	}

	for range maxTunnelCount {
		_, err := dialTunnel("absent")
		require.ErrorContains(t, err, "no session")
	}
	first := openTunnel("the first tunnel after refused ones")
	openTunnel("the second tunnel")
	_, err := dialTunnel(callee.Target.Name)
	require.Error(t, err)
	require.NotContains(t, err.Error(), "no session")
	first.Close()
	openTunnel("a tunnel after the end of another")
}
