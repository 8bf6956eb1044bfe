package controller

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/control/consensus"
	"allstop/internal/net/identity"
	"allstop/internal/net/proxytest"
	"allstop/internal/net/transport"
)

// After a failover, a debugger repeats its request on a controller that already knows the node to be silent.
// Waiting for the paths to that node ends with another error, some seconds later.
func TestInspectionDoesNotWaitForANodeThatNoControllerHears(t *testing.T) {
	t.Parallel()
	pool, ctx := startPool(t, 1, Config{}), t.Context()
	silentProxy := proxytest.New(t)
	silentProxy.SetTarget(pool.controllers[0].proxy.GetAddress())
	silentProxy.DropTraffic(true, true)
	pool.nodeAddresses = map[ids.Node]string{"node-0": silentProxy.GetAddress()}
	nodes := pool.startNodes(4)
	nodes[0].stop()
	waitUntil(t, func() bool {
		list, err := pool.controllers[0].connectClient(pool.owner).ListNodes(ctx, &pb.Empty{})
		return err == nil && !isAlive(list.Nodes[0])
	})
	connection, err := pool.owner.GetConnection(transport.Target{Address: pool.controllers[0].proxy.GetAddress(), Role: identity.RoleController})
	require.NoError(t, err)
	request := &pb.InspectCommandsRequest{Build: pool.submitBuild().Build, Targets: []*pb.CommandTarget{{Thread: 1, Node: "node-0"}}}
	// On a stalled host, the paths can fail before the controller has examined the node's health.
	waitUntil(t, func() bool {
		stream, err := pb.NewNativeServiceClient(connection).InspectCommands(ctx, request)
		if err != nil {
			return false
		}
		commands, _ := transport.ReceiveAll(stream)
		return slices.ContainsFunc(commands, func(command *pb.NativeCommand) bool { return strings.HasSuffix(command.Error, "it sends no heartbeat") })
	})
}

func TestNoTunnelToANodeLeadsThroughAFailedController(t *testing.T) {
	members := []consensus.Member{{Address: "a:1", Ready: true}, {Address: "b:1", Failed: true}, {Address: "c:1"}}
	require.Equal(t, []string{"a:1", "c:1"}, listTunnelAddresses(members))
}
