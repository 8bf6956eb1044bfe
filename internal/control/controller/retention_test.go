package controller

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func TestBuildExpiresOnlyByAMajorityOfClocks(t *testing.T) {
	t.Parallel()
	pool := startPool(t, 3, Config{})
	node := pool.startNodes(1)[0]
	request := &pb.BuildRequest{Build: pool.submitBuild().Build}
	waitUntil(t, func() bool {
		return slices.ContainsFunc(pool.controllers, func(c *testController) bool {
			_, err := c.connectClient(pool.owner).KillBuild(t.Context(), request)
			return err == nil
		})
	})
	var leader, follower *testController
	waitUntil(t, func() bool {
		list, _ := pool.controllers[0].connectClient(pool.owner).ListControllers(t.Context(), &pb.Empty{})
		index := slices.IndexFunc(list.GetControllers(), (*pb.ControllerStatus).GetLeader)
		if index >= 0 {
			leader, follower = pool.splitByName(list.Controllers[index].Name)
		}
		return index >= 0
	})
	isExpired := func() bool { return node.IsPinExpired(request.Build) }

	leader.clockOffset.Store(int64(2 * DefaultRetention))
	require.Never(t, isExpired, 3*maintenanceInterval, 10*time.Millisecond)

	follower.clockOffset.Store(int64(2 * DefaultRetention))
	waitUntil(t, isExpired)
}
