package controller

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func TestWaitOutlastsCommandsIfTheCoordinatorFailsAfterRecordingTheEnd(t *testing.T) {
	t.Parallel()
	for name, restartsCoordinator := range map[string]bool{"stopped": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			pool, ctx := startPool(t, 3, Config{}), t.Context()
			nodes := pool.startNodes(2)
			for _, node := range nodes {
				node.ignoredEndCount.Store(1)
			}
			build := pool.submitBuild()
			waitForTerm(t, nodes, build.Build, 1)
			coordinator, other := pool.splitByName(build.Coordinator)
			// The call fails with its controller.
			go coordinator.connectClient(pool.owner).KillBuild(ctx, &pb.BuildRequest{Build: build.Build}) //nolint:errcheck
			ownerIndex := -1
			waitUntil(t, func() bool {
				ownerIndex = slices.IndexFunc(nodes, func(node *testNode) bool { return node.endCount.Load() > 0 })
				return ownerIndex >= 0
			})
			if coordinator.stop(); restartsCoordinator {
				coordinator.startController()
				pool.waitUntilReady()
				coordinator.waitForNodeCount(len(nodes))
			}

			// A request fails during an election.
			waitUntil(t, func() bool {
				stream, err := other.connectClient(pool.owner).WatchBuild(ctx, &pb.WatchBuildRequest{Build: build.Build, Follow: true})
				if err == nil {
					_, err = stream.Recv()
				}
				return err == nil
			})
			require.Greater(t, nodes[ownerIndex].endCount.Load(), int64(1), "the node of main has not confirmed the end")
		})
	}
}
