package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/net/identity"
	"allstop/internal/net/transport/transporttest"
)

func TestSilenceWithoutAQuorumIsDiscarded(t *testing.T) {
	member := transporttest.NewPool(t).NewMember(identity.RoleController, "controller-0")
	registry := NewRegistry(member.Server, RegistryConfig{HandleNodeChange: func() {}})
	getHealth := func() pb.NodeHealth { return registry.ListNodes()[0].Health }
	registry.SetPool(buildPool(1))
	registry.SetReady(true)

	// An isolated controller notices the nodes' silence before the loss of its quorum.
	registry.updateHealth(UnreachableTimeout)
	registry.SetReady(false)
	registry.updateHealth(DeadTimeout)
	registry.SetReady(true)
	require.Equal(t, alive, getHealth())
	registry.updateHealth(UnreachableTimeout)
	require.Equal(t, unreachable, getHealth())

	// A health state that was set with a quorum stays valid.
	registry.updateHealth(DeadTimeout)
	registry.SetReady(false)
	registry.SetReady(true)
	require.Equal(t, dead, getHealth())
}

func TestInstabilityOutlastsTheSilence(t *testing.T) {
	member := transporttest.NewPool(t).NewMember(identity.RoleController, "controller-0")
	registry := NewRegistry(member.Server, RegistryConfig{HandleNodeChange: func() {}})
	registry.SetPool(buildPool(1))
	require.Zero(t, registry.ListNodes()[0].Instability)

	registry.updateHealth(UnreachableTimeout)
	entry := registry.nodes[getNodeName(registry.ListNodes()[0])]
	for range instabilityFactor * UnreachableTimeout / heartbeatInterval {
		require.Positive(t, registry.ListNodes()[0].Instability)
		entry.silence.resetSilence()
		registry.updateHealth(heartbeatInterval)
		require.Equal(t, alive, registry.ListNodes()[0].Health)
	}
	require.Zero(t, registry.ListNodes()[0].Instability)
}
