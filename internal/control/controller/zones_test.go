package controller

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

func TestControllersCannotGatherInOneOfThreeZones(t *testing.T) {
	t.Parallel()
	pool, ctx := startPool(t, 1, Config{Zone: "a"}), t.Context()
	pool.nodeZones = map[ids.Node]string{"node-0": "a", "node-1": "b", "node-2": "c"}
	pool.startNodes(3)
	client := pool.controllers[0].connectClient(pool.administrator)
	// A stalled host can make a node count as dead, or a controller as not ready.
	waitUntilSettled := func() {
		pool.controllers[0].waitForNodeCount(3)
		waitUntil(t, func() bool {
			list, err := client.ListControllers(ctx, &pb.Empty{})
			return err == nil && !slices.ContainsFunc(list.Controllers, func(c *pb.ControllerStatus) bool { return !c.Ready || c.Zone == "" })
		})
	}
	repeatIfUnavailable := func(call func() (*pb.ControllerList, error)) (err error) {
		waitUntil(t, func() bool {
			waitUntilSettled()
			_, err = call()
			return status.Code(err) != codes.Unavailable
		})
		return err
	}
	removeController := func(name string) error {
		return repeatIfUnavailable(func() (*pb.ControllerList, error) {
			return client.RemoveController(ctx, &pb.RemoveControllerRequest{Name: name})
		})
	}
	addController := func(zone string) error {
		added := pool.addController()
		pool.config.Zone = zone
		added.startController()
		return repeatIfUnavailable(func() (*pb.ControllerList, error) {
			return client.AddController(ctx, &pb.AddControllerRequest{Name: added.name, Address: added.proxy.GetAddress()})
		})
	}
	require.NoError(t, addController("a"))
	err := addController("a")
	requireCode(t, codes.FailedPrecondition, err)
	require.ErrorContains(t, err, "3 of the 3 controllers (controller-0, controller-1, controller-2) would be in zone a")
	require.NoError(t, addController("b"))
	require.NoError(t, addController("c"))
	require.ErrorContains(t, removeController("controller-3"), "2 of the 3 controllers (controller-0, controller-1) would be in zone a")
	require.NoError(t, removeController("controller-1"))
}
