package controller

import (
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func TestBlockedLeaderLosesItsBuilds(t *testing.T) {
	if os.Getenv("ALLSTOP_LONG_TESTS") == "" {
		t.Skip("the detection takes 13 s; set ALLSTOP_LONG_TESTS=1")
	}
	t.Parallel()
	var controllers sync.Map
	pool := startPool(t, 3, Config{observeStart: func(c *controller) { controllers.Store(c.name, c) }})
	getController := func(name string) *controller {
		c, _ := controllers.Load(name)
		return c.(*controller)
	}
	nodes, submitted := pool.startNodes(3), pool.submitBuild()
	status, _ := getController(submitted.Coordinator).raft.GetStatus()
	for submitted.Coordinator != status.Leader {
		submitted = pool.submitBuild()
	}
	term := waitForTerm(t, nodes, submitted.Build, 1)

	blocked := getController(status.Leader)
	blocked.reconcileMu.Lock()
	unblock := sync.OnceFunc(blocked.reconcileMu.Unlock)
	defer unblock()
	waitForTerm(t, nodes, submitted.Build, term+1)
	require.ErrorContains(t, blocked.checkHealth(), "blocked")
	unblock()
	pool.waitUntilReady()
}

func TestQueuedBuildHasTheStateQueued(t *testing.T) {
	t.Parallel()
	pool := startPool(t, 1, Config{MaxRunningBuilds: 1})
	pool.startNodes(1)
	require.Equal(t, pb.BuildState_BUILD_STATE_RUNNING, pool.submitBuild().State)
	require.Equal(t, pb.BuildState_BUILD_STATE_QUEUED, pool.submitBuild().State)
}
