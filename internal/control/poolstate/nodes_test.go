package poolstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/net/membership"
)

// Two controllers can each propose a router before either has seen the other.
func TestOnlyTheFirstOfTwoRoutersOfOneZoneIsRegistered(t *testing.T) {
	state := newTestState(t)
	registerRouter := func(name ids.Node, zone string, checksZone bool) error {
		command := buildRegistration(name, 1)
		command.ChecksRouterZone = checksZone
		command.GetRegisterNode().Router, command.GetRegisterNode().Labels = true, map[string]string{membership.ZoneLabel: zone}
		return state.applyCommand(command).Err
	}
	require.NoError(t, registerRouter("r1", "a", true))
	require.ErrorContains(t, registerRouter("r2", "a", true), "router r2 joins only after one in another zone")
	require.Len(t, state.GetView().Nodes, 1)
	require.NoError(t, registerRouter("r3", "a", false), "the commands of earlier releases are applied as they were")
	require.NoError(t, registerRouter("r4", "b", true))
	require.NoError(t, registerRouter("r2", "a", true))
}
