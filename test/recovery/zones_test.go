//go:build linux

package recovery_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// recreatePool starts the controllers of a pool without nodes on empty disks, each with its element of zones.
func recreatePool(t *testing.T, pool *harness.Pool, zones ...string) {
	for _, controller := range pool.Controllers {
		controller.KillProcess()
		require.NoError(t, os.RemoveAll(controller.DataDirectory))
	}
	for index, controller := range pool.Controllers {
		controller.StartProcess("--bootstrap", "--zone", zones[index])
	}
}

func waitForLogText(t *testing.T, pool *harness.Pool, daemon *harness.Daemon, text string) {
	harness.WaitUntil(t, daemon.Name+" logs "+text, func() bool {
		log, _ := os.ReadFile(filepath.Join(pool.Client.Directory, "logs", daemon.Name))
		return strings.Contains(string(log), text)
	})
}

func TestNewPoolNeedsAMajorityOfControllersOutsideEachZone(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	pool := harness.StartPool(t, nil, nil)
	recreatePool(t, pool, "a", "a", "b")
	for _, controller := range pool.Controllers {
		waitForLogText(t, pool, controller, "2 of the 3 controllers (controller-0, controller-1) would be in zone a")
	}
	pool.Controllers[1].KillProcess()
	pool.Controllers[1].StartProcess("--bootstrap", "--zone", "c")
	pool.WaitUntilHealthy()

	// A pool that exists runs with any placement, since a refusal would be the outage that the rule is to prevent.
	pool.Controllers[1].KillProcess()
	pool.Controllers[1].StartProcess("--bootstrap", "--zone", "a")
	pool.WaitUntilHealthy()
}

func TestSecondRouterOfAZoneWaitsForOneInAnotherZone(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	pool := harness.StartPool(t, nil, nil)
	recreatePool(t, pool, "a", "b", "c")
	pool.WaitUntilHealthy()
	type listing struct {
		Nodes     []struct{ Name string }
		Tolerance struct {
			ZoneProblem string `json:"zone_problem"`
		}
	}
	pool.AddNode("--router", "--label", "zone=a")
	pool.AddNode("--router", "--label", "zone=a")
	var listed listing
	harness.WaitUntil(t, "nodes says why a router waits", func() bool {
		listed = harness.DecodeJSON[listing](t, pool.Client.RunAllstop("nodes", "--json").RequireSuccess(t))
		return strings.Contains(listed.Tolerance.ZoneProblem, "joins only after one in another zone")
	})
	require.Len(t, listed.Nodes, 1)

	pool.AddNode("--router", "--label", "zone=b")
	pool.WaitUntilHealthy()
}

// Releases before the flag --zone allowed any labels on routers.
func TestRoutersMayShareAZoneWhileControllersHaveNone(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	harness.StartPool(t, nil, slices.Repeat([][]string{{"--router", "--label", "zone=a"}}, 2))
}
